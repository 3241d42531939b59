// Appends 130 kB every 2 ms and syncs it, while another thread may bring the file's next pages into the cache.
//   cc -O2 fresh-pages.c -lpthread && ./a.out MODE FILE     MODE 0: nobody does; 1: by reading; 2: by advice
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WRITES = 4000, WRITE_BYTES = 130001, AHEAD = 8 << 20, STEP = 256 << 10, PERIOD_US = 2000 };

static char data[WRITE_BYTES], scratch[STEP];
static int mode, reader;
static volatile long cached, length;
static sem_t grown;

static long micros(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

static void *bring_in(void *unused) {
    for (;;) {
        for (sem_wait(&grown); cached < length; cached += STEP) {
            if (mode == 1) pread(reader, scratch, STEP, cached);
            else posix_fadvise(reader, cached, STEP, POSIX_FADV_WILLNEED);
        }
    }
}

static int ascending(const void *a, const void *b) { return *(long *)a > *(long *)b ? 1 : -1; }

int main(int count, char **words) {
    static long took[WRITES];
    pthread_t thread;
    mode = atoi(words[1]);
    int file = open(words[2], O_CREAT | O_RDWR, 0644);
    reader = open(words[2], O_RDONLY);
    memset(data, 7, sizeof data);
    sem_init(&grown, 0, 0);
    pthread_create(&thread, 0, bring_in, 0);
    for (long i = 0; i < WRITES; i++) {
        long began = micros();
        pwrite(file, data, WRITE_BYTES, i * WRITE_BYTES);
        int grows = mode && length - (i + 1) * WRITE_BYTES < AHEAD;
        if (grows) pwrite(file, "", 1, length + AHEAD - 1);
        fdatasync(file);
        if (grows) {
            length += AHEAD;
            sem_post(&grown);
        }
        took[i] = micros() - began;
        if (took[i] < PERIOD_US) usleep(PERIOD_US - took[i]);
    }
    qsort(took, WRITES, sizeof(long), ascending);
    printf("p50 %ld, p99 %ld us\n", took[WRITES / 2], took[WRITES * 99 / 100]);
}
