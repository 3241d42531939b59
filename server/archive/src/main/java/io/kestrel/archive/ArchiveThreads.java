package io.kestrel.archive;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs calls to an archive in the background. A call to a share may never return, and on a virtual thread it would keep the
 * carrier, which all else in the process needs. So these are platform threads, and only so many may be lost.
 */
public final class ArchiveThreads {
    private static final int MOST_THREADS = 128;
    private static final Executor POOL = new ThreadPoolExecutor(
            0,
            MOST_THREADS,
            5,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("kestrel-archive-read-", 1).daemon().factory());

    private ArchiveThreads() {}

    public static <T> CompletableFuture<T> start(Callable<T> call) {
        var answer = new CompletableFuture<T>();
        try {
            POOL.execute(() -> {
                try {
                    answer.complete(call.call());
                } catch (Exception | Error failure) {
                    answer.completeExceptionally(failure);
                }
            });
        } catch (RejectedExecutionException _) {
            answer.completeExceptionally(new IOException("too many earlier calls to it have not returned"));
        }
        return answer;
    }
}
