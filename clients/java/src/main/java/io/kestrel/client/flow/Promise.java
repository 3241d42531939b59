package io.kestrel.client.flow;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The future of a call. Its callbacks see a failure wrapped, as those of any dependent stage do. */
public final class Promise<T> extends CompletableFuture<T> implements Receiver<T> {
    @Override
    public void onAnswer(T answer) {
        complete(answer);
    }

    @Override
    public void onFailure(Throwable why) {
        completeExceptionally(why instanceof CompletionException ? why : new CompletionException(why));
    }
}
