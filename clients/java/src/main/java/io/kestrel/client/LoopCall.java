package io.kestrel.client;

import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Work that must begin on the loop, and whose caller has an answer by its deadline even if the loop is held up. */
final class LoopCall<T> extends Task {
    private static final String TIMED_OUT = "no answer came in time";

    private final Supplier<CompletableFuture<T>> work;
    private final Consumer<T> onLateAnswer;
    private final CompletableFuture<T> answer = new CompletableFuture<>();

    private LoopCall(long deadlineNanos, Supplier<CompletableFuture<T>> work, Consumer<T> onLateAnswer) {
        super(Task::start, deadlineNanos);
        this.work = work;
        this.onLateAnswer = onLateAnswer;
    }

    /** Work whose caller has given up does not begin. */
    static <T> CompletableFuture<T> submit(Loop loop, long deadlineNanos, Supplier<CompletableFuture<T>> work) {
        return submit(loop, deadlineNanos, work, late -> {});
    }

    /** @param onLateAnswer gets, on the loop, an answer that the caller will not */
    static <T> CompletableFuture<T> submit(
            Loop loop, long deadlineNanos, Supplier<CompletableFuture<T>> work, Consumer<T> onLateAnswer) {
        LoopCall<T> call = new LoopCall<>(deadlineNanos, work, onLateAnswer);
        return loop.submit(call, call.answer);
    }

    @Override
    public void start() {
        CompletableFuture.completedFuture(work).thenCompose(Supplier::get).whenComplete((value, failure) -> {
            if (failure != null) answer.completeExceptionally(failure);
            else if (!answer.complete(value)) onLateAnswer.accept(value);
        });
    }

    @Override
    public void giveUp(@Nullable Refused why) {
        answer.completeExceptionally(Failures.unavailable(why == null ? TIMED_OUT : why.reason()));
    }

    @Override
    protected void answerInDoubt(Unknown why) {
        answer.completeExceptionally(Failures.unavailable(TIMED_OUT));
    }
}
