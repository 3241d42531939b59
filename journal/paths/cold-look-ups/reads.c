// Random 4 KiB reads of a cold file, in four ways. Prints reads a second, and processor time for each.
//   gcc -O2 -pthread reads.c -o reads && ./reads FILE threads|hint|nowait|aio IN_FLIGHT SECONDS
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, MOST = 512 };
static int fd, depth;
static long pages, done;
static double end;

static double seconds(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

// No page comes twice.
static long next(void) { return __sync_fetch_and_add(&done, 1) * 324503 % pages * PAGE; }
static int more(void) { return seconds(CLOCK_MONOTONIC) < end; }

static void *one_by_one(void *unused) {
    char page[PAGE];
    while (more()) if (pread(fd, page, PAGE, next()) != PAGE) abort();
    return unused;
}

static void hinted(int nowait) {
    char page[PAGE];
    struct iovec into = {page, PAGE};
    long at[MOST];
    while (more()) {
        for (int i = 0; i < depth; i++) {
            at[i] = next();
            if (nowait) preadv2(fd, &into, 1, at[i], RWF_NOWAIT);
            else posix_fadvise(fd, at[i], PAGE, POSIX_FADV_WILLNEED);
        }
        for (int i = 0; i < depth; i++) if (pread(fd, page, PAGE, at[i]) != PAGE) abort();
    }
}

static void direct(void) {
    aio_context_t context = 0;
    static struct iocb requests[MOST], *list[MOST];
    static struct io_event events[MOST];
    char *buffer = aligned_alloc(PAGE, PAGE * MOST);
    if (syscall(SYS_io_setup, MOST, &context)) abort();
    while (more()) {
        for (int i = 0; i < depth; i++) {
            requests[i] = (struct iocb){.aio_fildes = fd, .aio_buf = (long) (buffer + i * PAGE), .aio_nbytes = PAGE, .aio_offset = next()};
            list[i] = &requests[i];
        }
        if (syscall(SYS_io_submit, context, depth, list) != depth) abort();
        if (syscall(SYS_io_getevents, context, depth, depth, events, 0) != depth) abort();
    }
}

int main(int count, char **words) {
    if (count != 5) return 2;
    int aio = !strcmp(words[2], "aio");
    fd = open(words[1], O_RDONLY | (aio ? O_DIRECT : 0));
    depth = atoi(words[3]);
    pages = lseek(fd, 0, SEEK_END) / PAGE;
    posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    double start = seconds(CLOCK_MONOTONIC), cpu = seconds(CLOCK_PROCESS_CPUTIME_ID);
    end = start + atof(words[4]);
    if (aio) direct();
    else if (strcmp(words[2], "threads")) hinted(!strcmp(words[2], "nowait"));
    else {
        pthread_t threads[MOST];
        for (int i = 0; i < depth; i++) pthread_create(&threads[i], 0, one_by_one, 0);
        for (int i = 0; i < depth; i++) pthread_join(threads[i], 0);
    }
    struct rusage use;
    getrusage(RUSAGE_SELF, &use);
    printf("%s %d: %.0f/s %.1f us %.2f pages\n", words[2], depth, done / (seconds(CLOCK_MONOTONIC) - start),
           (seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu) * 1e6 / done, use.ru_inblock / 8.0 / done);
}
