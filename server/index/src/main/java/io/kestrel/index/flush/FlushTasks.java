package io.kestrel.index.flush;

import io.kestrel.index.rocks.RocksErrors;
import io.kestrel.log.io.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.rocksdb.RocksDBException;

/** Parts of a flush that may run side by side. Closing waits for all, so none still runs when the flush is tried again. */
final class FlushTasks<T> implements AutoCloseable {
    interface Task<T> {
        T run() throws RocksDBException;
    }

    private final Executor executor;
    private final List<CompletableFuture<T>> started = new ArrayList<>();

    FlushTasks(Executor executor) {
        this.executor = executor;
    }

    /** Unless one has failed already. */
    void start(Task<T> task) {
        if (started.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) return;
        started.add(CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return task.run();
                    } catch (RocksDBException e) {
                        throw new CompletionException(e);
                    }
                },
                executor));
    }

    /** In the order of their starts. Of several failures it throws one that must stop the node, if there is one. */
    List<T> results() throws RocksDBException {
        close();
        List<Throwable> failures = started.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(CompletableFuture::exceptionNow)
                .toList();
        if (failures.isEmpty())
            return started.stream().map(CompletableFuture::join).toList();
        Throwable worst =
                failures.stream().filter(FlushTasks::isFailedDisk).findFirst().orElse(failures.getFirst());
        if (worst instanceof RocksDBException failure) throw failure;
        throw worst instanceof RuntimeException failure ? failure : new CompletionException(worst);
    }

    private static boolean isFailedDisk(Throwable failure) {
        return Disk.hasFailed(failure instanceof RocksDBException e ? RocksErrors.asIoFailure(e) : failure);
    }

    @Override
    public void close() {
        for (var task : started) task.handle((_, _) -> true).join();
    }
}
