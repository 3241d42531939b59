// How long short tasks wait for a core beside background threads, for each way of making those yield.
//     cc -O2 -pthread yielding.c -lm && taskset -c 0-4 ./a.out LOAD_IN_CORES BACKGROUND_THREADS
// Each call passes three threads in turn, of four such chains. Calls arrive at random, whatever the answers do.
#define _GNU_SOURCE
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { CHAINS = 4, STAGES = 3, WORK_US = 150, MOST = 1 << 16 };
struct attr { uint32_t size, policy; uint64_t flags; int32_t nice; uint32_t priority; uint64_t slice, deadline, period; };
static const struct way { const char *name; int threads, policy, nice, slice_ms, late_us, rest_ms; } WAYS[] = {
    {"none", 0}, {"as others", 1}, {"batch", 1, 3}, {"batch, 100 ms", 1, 3, 0, 100}, {"nice 10", 1, 0, 10}, {"idle", 1, 5},
    {"rests 200/5", 1, 0, 0, 0, 200, 5}, {"b rests 200/5", 1, 3, 0, 0, 200, 5}, {"b rests 200/20", 1, 3, 0, 0, 200, 20},
    {"b rests 500/20", 1, 3, 0, 0, 500, 20}};
static sem_t ready[CHAINS][STAGES];
static long due[CHAINS][MOST], waits[MOST * CHAINS], calls, background_ns;
static volatile int stopping;

static long now(clockid_t clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static void work(long us) { for (long end = now(CLOCK_THREAD_CPUTIME_ID) + us * 1000; now(CLOCK_THREAD_CPUTIME_ID) < end;) for (volatile int i = 0; i < 2000; i++); }
static int ascending(const void *a, const void *b) { return (*(long *)a > *(long *)b) - (*(long *)a < *(long *)b); }

static void *stage(void *which) {
    long chain = (long)which / STAGES, step = (long)which % STAGES;
    for (long n = 0;; n++) {
        sem_wait(&ready[chain][step]);
        work(WORK_US);
        if (step + 1 < STAGES) sem_post(&ready[chain][step + 1]);
        else waits[__sync_fetch_and_add(&calls, 1)] = now(CLOCK_MONOTONIC) - due[chain][n % MOST];
    }
}

static void *background(void *how) {
    const struct way *way = how;
    struct attr attr = {sizeof attr, way->policy, 0, way->nice, 0, way->slice_ms * 1000000L};
    if (syscall(SYS_sched_setattr, 0, &attr, 0)) perror("sched_setattr");
    while (!stopping) {
        work(1000);
        // A nap that ends late has found no idle core.
        for (long nap_us = 50; way->late_us && !stopping; nap_us = way->rest_ms * 1000) {
            long end = now(CLOCK_MONOTONIC) + nap_us * 1000;
            usleep(nap_us);
            if (now(CLOCK_MONOTONIC) - end < way->late_us * 1000L) break;
        }
    }
    __sync_fetch_and_add(&background_ns, now(CLOCK_THREAD_CPUTIME_ID));
    return 0;
}

int main(int argc, char **argv) {
    double gap_ns = STAGES * WORK_US * 1000 / atof(argv[1]);
    long sent[CHAINS] = {0};
    pthread_t threads[16];
    for (long i = 0; i < CHAINS * STAGES; i++) pthread_create(threads, 0, stage, (void *)i);
    for (int round = 0; round < 3; round++)
        for (const struct way *way = WAYS; way < WAYS + sizeof WAYS / sizeof *WAYS; way++) {
            int count = way->threads * atoi(argv[2]);
            long all = 0, start = now(CLOCK_MONOTONIC);
            stopping = calls = background_ns = 0;
            for (int i = 0; i < count; i++) pthread_create(threads + i, 0, background, (void *)way);
            for (long at = start; at < start + 1000000000L; at -= gap_ns * log(1 - drand48()), all++) {
                clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){at / 1000000000L, at % 1000000000L}, 0);
                due[all % CHAINS][sent[all % CHAINS]++ % MOST] = at;
                sem_post(&ready[all % CHAINS][0]);
            }
            stopping = 1;
            for (int i = 0; i < count; i++) pthread_join(threads[i], 0);
            while (*(volatile long *)&calls < all) usleep(1000);
            qsort(waits, all, sizeof *waits, ascending);
            printf("%-16s p50 %6.2f  p99 %6.2f ms  background %.2f cores\n", way->name, waits[all / 2] / 1e6, waits[all * 99 / 100] / 1e6, background_ns / 1e9);
        }
}
