package io.kestrel.archive;

import io.kestrel.log.io.Disk;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Deletes on other threads, so that a store whose deletes are slow, hang or fail holds no upload back. Thread-safe. */
public final class BackgroundDeletions implements Deletions, AutoCloseable {
    private static final int MOST_RUNNING = 4;
    private static final int MOST_WAITING = 1_024;
    private static final Executor AFTER_A_REST = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

    private final Runnable onSuccess;
    private final Consumer<Throwable> onFailure;
    private final SequencedMap<String, Disk.Action> waiting = new LinkedHashMap<>();
    private final Set<String> running = new HashSet<>();
    private boolean resting;
    private boolean closed;

    public BackgroundDeletions(Runnable onSuccess, Consumer<Throwable> onFailure) {
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    @Override
    public synchronized void submit(String name, Disk.Action deletion) {
        if (closed || running.contains(name) || waiting.size() >= MOST_WAITING) return;
        waiting.put(name, deletion);
        startNext();
    }

    /** Those that have begun are not waited for. */
    @Override
    public synchronized void close() {
        closed = true;
        waiting.clear();
    }

    private synchronized void resume() {
        resting = false;
        startNext();
    }

    private synchronized void startNext() {
        if (resting || waiting.isEmpty() || running.size() >= MOST_RUNNING) return;
        Map.Entry<String, Disk.Action> next = waiting.pollFirstEntry();
        running.add(next.getKey());
        var _ = ArchiveThreads.start(() -> {
                    next.getValue().run();
                    return true;
                })
                .whenComplete((_, failure) -> onEnded(next.getKey(), next.getValue(), failure));
        startNext();
    }

    private synchronized void onEnded(String name, Disk.Action deletion, @Nullable Throwable failure) {
        running.remove(name);
        if (closed) return;
        if (failure == null) {
            onSuccess.run();
            startNext();
        } else {
            // Again even if this voter never uploads again, or its warning would stay for ever.
            waiting.putLast(name, deletion);
            if (!resting) AFTER_A_REST.execute(this::resume);
            resting = true;
            onFailure.accept(failure);
        }
    }
}
