package io.kestrel.lab.bench.peers;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Gathers the replies to one gRPC call. */
final class Replies<T> implements StreamObserver<T> {
    private final List<T> replies = new ArrayList<>(1);
    private final CompletableFuture<List<T>> all = new CompletableFuture<>();

    private Replies() {}

    static <T> CompletableFuture<List<T>> to(Consumer<StreamObserver<T>> call) {
        var replies = new Replies<T>();
        call.accept(replies);
        return replies.all;
    }

    @Override
    public void onNext(T reply) {
        replies.add(reply);
    }

    @Override
    public void onError(Throwable failure) {
        all.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {
        all.complete(replies);
    }
}
