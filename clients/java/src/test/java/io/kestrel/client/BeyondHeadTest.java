package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.protocol.direct.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An ordered append is sent again when its predecessor proves Invalid, so two copies of it can be out at once. */
class BeyondHeadTest {
    private static final Invalid BEYOND_HEAD = new Invalid(Invalid.Kind.BEYOND_HEAD, "after", "is too far");
    private static final Refused BUSY = new Refused("busy", Duration.ZERO);

    private final FakeCluster cluster = new FakeCluster(1);
    private final KestrelClient client = cluster.connectAndSettle();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void itIsInvalidOnceNoCopyCanCommit() {
        assertThat(answerAfter(2, BEYOND_HEAD, BEYOND_HEAD)).isEqualTo(BEYOND_HEAD);
        assertThat(answerAfter(2, BEYOND_HEAD, BUSY)).isEqualTo(BEYOND_HEAD);
        assertThat(answerAfter(3, BEYOND_HEAD, BUSY, BEYOND_HEAD)).isEqualTo(BEYOND_HEAD);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORBIDDEN", "UNAUTHENTICATED", "OTHER_HISTORY"})
    void soItIsForEveryOtherObjectionToOneCopy(Invalid.Kind kind) {
        var objection = new Invalid(kind, "", "no");

        assertThat(answerAfter(2, objection, objection)).isEqualTo(objection);
        assertThat(answerAfter(3, objection, BUSY, BEYOND_HEAD)).isEqualTo(objection);
        assertThat(answerAfter(2, objection)).isInstanceOf(Unknown.class);
    }

    @Test
    void itStopsWaitingOnceACopyIsLost() {
        var answer = new AppendCall.OnlyAnswer();
        onTheLoop(() -> {
            AppendCall call = sent(2, answer);
            call.settle(new Answer.ToAnyCall(BEYOND_HEAD), 2);
            call.onAttemptLost();
        });

        assertThat(answer).isCompletedWithValueMatching(Unknown.class::isInstance);
    }

    @Test
    void itIsUnknownIfOneMay() {
        assertThat(answerAfter(2, BEYOND_HEAD)).isInstanceOf(Unknown.class);
        assertThat(answerAfter(3, BEYOND_HEAD, BEYOND_HEAD)).isInstanceOf(Unknown.class);
        assertThat(answerAfter(2, BEYOND_HEAD, new Unknown("the leader has changed")))
                .isInstanceOf(Unknown.class);
    }

    @Test
    void aCommitThatMayHavePassedLaterAppendsIsNotReportedAsInOrder() {
        assertThat(answerAfter(2, BEYOND_HEAD, new Committed(Position.of(1), Position.of(1), false)))
                .isInstanceOf(Unknown.class);
    }

    @Test
    void meanwhileItIsNotSentAgainAndHoldsNoOtherUp() {
        var answer = new AppendCall.OnlyAnswer();
        onTheLoop(() -> {
            AppendCall call = sent(2, answer);
            call.settle(new Answer.ToAnyCall(BEYOND_HEAD), 1);
            assertThat(call.place).isNull();
            client.route.dispatch(call);
        });
        client.count(Query.ALL);

        assertThat(cluster.nodes.get(0).appends).hasValue(0);
        assertThat(answer).isNotDone();
    }

    @Test
    void itDoesNotWaitForACopyThatWasLost() {
        var answer = new AppendCall.OnlyAnswer();
        onTheLoop(() -> {
            AppendCall call = sent(2, answer);
            call.onAttemptLost();
            call.settle(new Answer.ToAnyCall(BEYOND_HEAD), 2);
        });

        assertThat(answer).isCompletedWithValueMatching(Unknown.class::isInstance);
    }

    /** The deadline passes after the last reply. */
    private AppendResult answerAfter(int copies, AppendResult... replies) {
        var answer = new AppendCall.OnlyAnswer();
        onTheLoop(() -> {
            AppendCall call = sent(copies, answer);
            for (int i = 0; i < replies.length; i++) call.settle(new Answer.ToAnyCall(replies[i]), i + 1);
            call.giveUp(null);
        });
        return answer.join();
    }

    private AppendCall sent(int copies, AppendCall.OnlyAnswer answer) {
        Group sale = Group.of(Append.of(Event.of("Sold", "show:7")));
        var call = new AppendCall(client.route, sale, false, Route.deadline(FakeCluster.PATIENCE), answer);
        var order = new TagOrder(client.route);
        order.enter(call.with(AppendCall.Options.of(TagOrder.Mode.IN_ORDER)));
        assertThat(order.holds(call)).isFalse();
        for (; call.attempts < copies; call.attempts++) call.countAsSent();
        return call;
    }

    private void onTheLoop(Runnable steps) {
        CompletableFuture.runAsync(steps, client.async().executor()).join();
    }
}
