// Processor time and latency of one write and sync, for several ways to write a log.
//   cc -O2 sync-cost.c && ./a.out WAY BYTES FILE
// WAY has any of: z zeros ahead (256 KiB), Z the same written directly (1 MiB), f fallocate, d direct writes, s O_DSYNC,
// p zeros written a page at a time, so that the cache holds them in small folios
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { WRITES = 1500, PERIOD_US = 1000, BLOCK = 4096 };

static _Alignas(BLOCK) char data[1 << 20], zeros[1 << 20];

static long micros(int clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

static long up(long offset) { return (offset + BLOCK - 1) / BLOCK * BLOCK; }

static int ascending(const void *a, const void *b) { return *(long *)a > *(long *)b ? 1 : -1; }

int main(int count, char **words) {
    static long took[WRITES];
    char *way = words[1];
    long bytes = atol(words[2]), prepared = 0;
    int file = open(words[3], O_CREAT | O_RDWR | (strchr(way, 's') ? O_DSYNC : 0), 0644);
    int direct = open(words[3], O_RDWR | O_DIRECT | (strchr(way, 's') ? O_DSYNC : 0));
    memset(data, 7, sizeof data);
    memset(zeros, 0, sizeof zeros);
    if (strchr(way, 'f')) fallocate(file, 0, 0, WRITES * bytes);
    long worked = micros(CLOCK_THREAD_CPUTIME_ID);
    for (long i = 0; i < WRITES; i++) {
        long began = micros(CLOCK_MONOTONIC), from = i * bytes, to = from + bytes;
        if (strchr(way, 'd')) pwrite(direct, data, up(to) - from / BLOCK * BLOCK, from / BLOCK * BLOCK);
        else pwrite(file, data, bytes, from);
        if (to > prepared && strchr(way, 'z')) prepared = to + pwrite(file, zeros, 256 << 10, to);
        if (to > prepared && strchr(way, 'Z')) prepared = up(to) + pwrite(direct, zeros, 1 << 20, up(to));
        if (to > prepared && strchr(way, 'p'))
            for (prepared = up(to); prepared < to + (256 << 10);) prepared += pwrite(file, zeros, BLOCK, prepared);
        if (!strchr(way, 's')) fdatasync(file);
        took[i] = micros(CLOCK_MONOTONIC) - began;
        if (took[i] < PERIOD_US) usleep(PERIOD_US - took[i]);
    }
    worked = micros(CLOCK_THREAD_CPUTIME_ID) - worked;
    struct rusage used;
    getrusage(RUSAGE_SELF, &used);
    qsort(took, WRITES, sizeof(long), ascending);
    printf("%-4s %6ld B: %4ld us of processor, %.1f switches, p50 %ld, p99 %ld us\n", way, bytes, worked / WRITES,
           (double)used.ru_nvcsw / WRITES, took[WRITES / 2], took[WRITES * 99 / 100]);
    unlink(words[3]);
}
