package io.kestrel.node.copy;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Work that its owner may start beside its own, once. It does not outlive {@link #close}. */
final class SideTask implements AutoCloseable {
    private final String name;
    private final Consumer<BooleanSupplier> work;
    private CompletableFuture<Void> ended = CompletableFuture.completedFuture(null);
    private boolean started;
    private volatile boolean closed;

    /** @param work is given what says that it must end */
    SideTask(String name, Consumer<BooleanSupplier> work) {
        this.name = name;
        this.work = work;
    }

    void start() {
        if (started) return;
        started = true;
        ended = CompletableFuture.runAsync(
                () -> work.accept(() -> closed), Thread.ofPlatform().name(name).daemon()::start);
    }

    boolean isRunning() {
        return !ended.isDone();
    }

    @Override
    public void close() {
        closed = true;
        ended.join();
    }
}
