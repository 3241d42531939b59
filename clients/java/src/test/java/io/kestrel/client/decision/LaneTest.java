package io.kestrel.client.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.flow.Receiver;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a failure of the lane itself does to the decisions in it. */
class LaneTest implements Store {
    private final Decider decider = new Decider(this, Runnable::run, Runnable::run);
    private final CompletableFuture<List<AppendResult>> answers = new CompletableFuture<>();

    @Test
    void itAnswersEveryDecisionByWhatWasSentAndLeavesTheFactToOthers() {
        PendingDecision<String> sent = start();
        PendingDecision<String> waiting = start();

        answers.complete(List.of());

        assertThat(answerOf(sent)).isInstanceOf(AppendResult.Unknown.class);
        assertThat(answerOf(waiting)).isInstanceOf(AppendResult.Refused.class);
        assertThat(decider.writers).isEmpty();
    }

    private PendingDecision<String> start() {
        Decision<String> invoice =
                Decision.given(Fact.count(Query.ofTypes("Invoice"))).then(facts -> Verdict.append(Event.of("Invoice")));
        var call = new PendingDecision<>(decider, invoice, append -> append, Long.MAX_VALUE);
        call.start();
        return call;
    }

    private static AppendResult answerOf(PendingDecision<String> call) {
        assertThat(call.outcome).isDone();
        return ((Outcome.Failed<String>) call.outcome.join()).answer();
    }

    @Override
    public void append(Group group, boolean abandons, long deadlineNanos, Receiver<List<AppendResult>> receiver) {
        answers.thenAccept(receiver::onAnswer);
    }

    @Override
    public void read(Read read, long deadlineNanos, Receiver<ReadResult> receiver) {
        receiver.onAnswer(new ReadResult(Position.START, List.of(Matches.counted(0))));
    }

    @Override
    public void lookUp(String key, long deadlineNanos, Receiver<KeyLookup> receiver) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void admit(Task task) {
        throw new UnsupportedOperationException();
    }
}
