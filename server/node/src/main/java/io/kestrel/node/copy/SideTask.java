package io.kestrel.node.copy;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Work that its owner may start beside its own, once. It does not outlive {@link #close}. */
final class SideTask implements AutoCloseable {
    private final String name;
    private final Consumer<BooleanSupplier> work;
    private final BooleanSupplier losesNothingByEnding;
    private CompletableFuture<Void> ended = CompletableFuture.completedFuture(null);
    private boolean started;
    private volatile boolean closed;

    /** @param work is given what says that it must end */
    SideTask(String name, Consumer<BooleanSupplier> work, BooleanSupplier losesNothingByEnding) {
        this.name = name;
        this.work = work;
        this.losesNothingByEnding = losesNothingByEnding;
    }

    void start() {
        if (started) return;
        started = true;
        ended = CompletableFuture.runAsync(
                () -> work.accept(() -> closed), Thread.ofPlatform().name(name).daemon()::start);
    }

    boolean needsItsOwner() {
        return !ended.isDone() && !losesNothingByEnding.getAsBoolean();
    }

    @Override
    public void close() {
        closed = true;
        ended.join();
    }
}
