package io.kestrel.lab.cli.simulation;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.TimeUnit;

/** With one thread its tasks keep their order. With more they may run in any. */
final class SeededExecutor extends AbstractExecutorService {
    private final SeededProcess process;
    private final String thread;
    private final boolean keepsOrder;
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    SeededExecutor(SeededProcess process, String thread, int threads) {
        this.process = process;
        this.thread = thread;
        this.keepsOrder = threads == 1;
    }

    @Override
    public void execute(Runnable task) {
        if (!keepsOrder) {
            process.run(thread, 0, task);
            return;
        }
        tasks.add(task);
        if (tasks.size() == 1) process.run(thread, 0, this::runOldest);
    }

    private void runOldest() {
        try {
            tasks.element().run();
        } finally {
            tasks.remove();
            if (!tasks.isEmpty()) process.run(thread, 0, this::runOldest);
        }
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
        return List.of();
    }

    @Override
    public boolean isShutdown() {
        return false;
    }

    @Override
    public boolean isTerminated() {
        return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return false;
    }
}
