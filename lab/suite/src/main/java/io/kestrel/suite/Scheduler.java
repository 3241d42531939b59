package io.kestrel.suite;

import io.kestrel.suite.RunningJob.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Runs jobs side by side, longest first, while there are cores to spare. Isolated ones run one at a time on cores that
 * no other job may use, or, where there are too few for that, before all others.
 *
 * @param seals a folder in memory, if the machine has one
 */
record Scheduler(Cores cores, Path output, Optional<Path> seals, Duration patience) {
    /** The rest is for bursts, as when a cluster's JVMs start. Fault tests have time limits, and must not starve. */
    private static final double SHARE_OF_CORES = 0.85;

    private static final int LEAST_ISOLATED_CORES = 4;
    private static final int LEAST_SHARED_CORES = 2;

    interface Listener {
        void ended(Outcome outcome) throws IOException;
    }

    void run(List<Job> jobs, Listener listener) throws IOException, InterruptedException {
        Deque<Job> isolated = new ArrayDeque<>();
        Deque<Job> others = new ArrayDeque<>();
        jobs.stream()
                .sorted(Comparator.comparingLong(Job::seconds).reversed())
                .forEach(job -> (job.isIsolated() ? isolated : others).add(job));
        int apart = Math.max(LEAST_ISOLATED_CORES, cores.count() / 4);
        boolean canSplit = cores.ids().size() >= apart + LEAST_SHARED_CORES;
        Cores own = canSplit ? cores.slice(0, apart) : cores;
        Cores rest = canSplit ? cores.slice(apart, cores.count()) : new Cores(0, List.of());

        List<RunningJob> running = new ArrayList<>();
        while (!isolated.isEmpty() || !others.isEmpty() || !running.isEmpty()) {
            boolean isolating = running.stream().anyMatch(one -> one.job.isIsolated());
            Cores shared = isolating ? rest : cores;
            double busy = running.stream()
                    .filter(one -> !one.job.isIsolated())
                    .mapToDouble(one -> one.job.cores())
                    .sum();
            if (!isolating && !isolated.isEmpty()) running.add(start(isolated.remove(), own));
            else if (!others.isEmpty() && busy < SHARE_OF_CORES * shared.count())
                running.add(start(others.remove(), shared));
            else Thread.sleep(50);

            for (RunningJob one : List.copyOf(running)) {
                Optional<Outcome> outcome = one.poll(patience);
                if (outcome.isEmpty()) continue;
                running.remove(one);
                listener.ended(outcome.get());
            }
        }
    }

    private RunningJob start(Job job, Cores on) throws IOException {
        return new RunningJob(job, on, output, seals.map(folder -> folder.resolve(job.name())));
    }
}
