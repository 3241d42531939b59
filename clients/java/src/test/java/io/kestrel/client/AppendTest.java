package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Answer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AppendTest {
    private static final Append SALE =
            Append.of(Event.of("SeatSold", "seat:A1")).onlyIf(Clause.noneEver(Query.tagged("seat:A1")));
    private static final Refused BUSY = new Refused("busy", Duration.ofMillis(20));

    private final FakeCluster cluster = new FakeCluster(3);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void whereTheLeaderKeepsNoOrderAnAppendWaitsForTheOneBeforeItOnItsTag() {
        KestrelClient client = cluster.connectAndSettle();
        var refused = List.<AppendResult>of(new AppendResult.Refused("busy", Duration.ZERO));
        cluster.onAppend = group -> group.members().get(0).key().equals("hold") ? refused : cluster.log.append(group);

        var hold = client.async().append(Append.of(Event.of("Held", "seat:A1")).withKey("hold"));
        var release = client.async().append(Append.of(Event.of("Released", "seat:A1")));
        client.append(Append.of(Event.of("Held", "seat:A2")));
        client.async()
                .inAnyOrder()
                .append(Append.of(Event.of("Seen", "seat:A1")))
                .join();
        cluster.onAppend = cluster.log::append;

        assertThat(((AppendResult.Committed) hold.join()).last()).isEqualTo(Position.of(3));
        assertThat(((AppendResult.Committed) release.join()).last()).isEqualTo(Position.of(4));
    }

    @Test
    void findsTheLeaderFromAFollowersAddress() {
        KestrelClient client = cluster.connect(2);
        FakeCluster.await(() -> client.stats().leaderChanges() == 1);

        assertThat(client.append(SALE)).isEqualTo(new Committed(Position.of(1), Position.of(1), false));
        assertThat(cluster.nodes.get(0).pings).hasPositiveValue();
    }

    @Test
    void goesStraightToTheSuccessorThatItsLeaderNames() {
        KestrelClient client = cluster.connectAt(0);
        cluster.nodes.get(0).heir = cluster.nodes.get(2);
        cluster.nodes.get(2).standing = true;

        for (int i = 0; i < 3; i++) client.append(Append.of(Event.of("Viewed")));

        assertThat(cluster.nodes.get(1).appends).hasValue(0);
        assertThat(cluster.nodes.get(2).appends).hasValueGreaterThanOrEqualTo(2);
    }

    @Test
    void settlesUnknownBySendingTheVerySameRequest() {
        cluster.onAppend = group -> {
            cluster.onAppend = cluster.log::append;
            cluster.log.append(group);
            return group.answerAll(new Unknown("lost the lead"));
        };

        assertThat(cluster.connectAndSettle().append(SALE))
                .isEqualTo(new Committed(Position.of(1), Position.of(1), true));
        assertThat(cluster.received(Wire.Request::hasAppend))
                .map(Wire.Request::getAppend)
                .containsExactly(ToWire.append(SALE), ToWire.append(SALE));
    }

    @Test
    void deadlinesAreKeptWhileTheClientsOwnThreadIsHeldUp() {
        CompletableFuture<Void> released = new CompletableFuture<>();
        Duration timeout = Duration.ofMillis(50);
        String address = cluster.nodes.get(0).address;
        try (var runtime = ClientRuntime.start(1)) {
            KestrelClient client = KestrelClient.builder(List.of(address))
                    .runtime(runtime)
                    .build()
                    .withTimeout(timeout);
            NodeHandle node = NodeHandle.open(runtime, address);
            client.async().executor().execute(released.orTimeout(60, TimeUnit.SECONDS)::join);

            assertThat(client.append(SALE)).isInstanceOf(Unknown.class);
            assertThat(client.async().append(SALE).join()).isInstanceOf(Unknown.class);
            assertThat(node.append(SALE, timeout).join()).isInstanceOf(Unknown.class);
            assertThat(client.abandon("order-17")).isInstanceOf(Unknown.class);
            assertThat(client.decide(Decision.toAppend(SALE.events())))
                    .isInstanceOfSatisfying(
                            Outcome.Failed.class,
                            failed -> assertThat(failed.answer()).isInstanceOf(Unknown.class));
            assertThatThrownBy(() -> client.count(Query.ALL)).isInstanceOf(UnavailableException.class);

            assertThat(released.complete(null)).as("it was still held up").isTrue();
        }
    }

    @Test
    void aCallIsRefusedOnlyIfEveryAttemptWas() {
        Wire.Reply refused =
                Wire.Reply.newBuilder().setRefused(ToWire.refused(BUSY)).build();
        Wire.Reply unknown = Wire.Reply.newBuilder()
                .setAppend(ToWire.appendResult(new Unknown("lost the lead")))
                .build();

        assertThat(giveUpAfter(2, refused, refused)).isEqualTo(BUSY);
        assertThat(giveUpAfter(2, unknown, refused)).isInstanceOf(Unknown.class);
        assertThat(giveUpAfter(2, refused)).isInstanceOf(Unknown.class);
    }

    @Test
    void aDeclinedThatWasNotRecordedIsIgnoredOnceThereIsAnotherAttempt() {
        Route route = new SingleRoute(cluster.runtime.nextLoop(), "unused:1", Credentials.none());
        AppendCall call = new AppendCall(route, Group.of(SALE.withNeverSent(true)), false, 0, answers -> {});
        Answer declined = new Answer.ToAppend(
                List.of(new AppendResult.Declined(new AppendResult.BrokenLimit(0, "", 1, 1), Position.of(1), false)));
        call.attempts = 2;
        call.countAsSent();
        call.countAsSent();

        assertThat(call.interpret(declined, 1)).isNull();
        assertThat(call.interpret(declined, 2)).isNotNull();
    }

    @Test
    void aCallersKeyIsNeverMarkedAsNeverSent() {
        cluster.connectAndSettle().append(SALE.withNeverSent(true));

        assertThat(cluster.received(Wire.Request::hasAppend))
                .singleElement()
                .matches(sent -> !sent.getAppend().getNeverSent());
    }

    @Test
    void abandoningClosesAKeyOrReportsItsCommit() {
        KestrelClient client = cluster.connectAndSettle();
        client.append(SALE);

        assertThat(client.abandon(SALE.key())).isEqualTo(new Committed(Position.of(1), Position.of(1), true));
        assertThat(client.abandon("order-18")).isInstanceOf(AppendResult.Declined.class);
        assertThat(client.append(Append.of(Event.of("E")).withKey("order-18")))
                .isInstanceOf(AppendResult.Declined.class);
        assertThat(client.abandon("")).isInstanceOf(Invalid.class);
    }

    @Test
    void aLaterRefusalDoesNotUndoUnknown() {
        cluster.onAppend = group -> {
            cluster.onAppend = again -> again.answerAll(BUSY);
            return group.answerAll(new Unknown("lost the lead"));
        };
        KestrelClient client = cluster.connectAndSettle();
        var answer = client.async().append(SALE);
        FakeCluster.await(() -> client.stats().resends() >= 3);
        client.close();

        assertThat(answer.join()).isInstanceOf(Unknown.class);
    }

    @Test
    void staysRefusedIfEveryAttemptWasAndWaitsAsLongAsItIsTold() {
        Refused later = new Refused("busy", Duration.ofMinutes(1));
        cluster.onAppend = group -> group.answerAll(later);

        assertThat(cluster.connectAndSettle().withTimeout(Duration.ofSeconds(2)).append(SALE))
                .isEqualTo(later);
        assertThat(cluster.received(Wire.Request::hasAppend)).hasSize(1);
    }

    @Test
    void isRefusedIfNoNodeCouldBeReached() {
        cluster.nodes.get(0).kill();

        assertThat(cluster.connect(0).withTimeout(Duration.ofMillis(300)).append(SALE))
                .isInstanceOf(Refused.class);
    }

    @Test
    void aBacklogProbesAClusterThatIsDownAndDrainsWhenItIsBack() {
        cluster.onAppend = group -> group.answerAll(new Refused("no majority", Duration.ZERO));
        KestrelClient client = cluster.connectAndSettle();
        long startNanos = System.nanoTime();
        var answers = IntStream.range(0, 2000)
                .mapToObj(i -> client.async().append(Append.of(Event.of("E"))))
                .toList();
        FakeCluster.await(() -> client.stats().resends() >= 30);

        assertThat(client.stats().resends())
                .isLessThan(30 + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 10);
        cluster.onAppend = cluster.log::append;
        assertThat(answers).map(CompletableFuture::join).allMatch(Committed.class::isInstance);
        assertThat(cluster.log.head()).isEqualTo(2000);
    }

    @Test
    void commitsOnceWhenTheLeaderDiesBeforeAnswering() {
        KestrelClient client = cluster.connectAt(0);
        cluster.onAppend = group -> {
            cluster.onAppend = cluster.log::append;
            cluster.log.append(group);
            cluster.nodes.get(0).kill();
            cluster.elect(1);
            return null;
        };

        assertThat(client.append(SALE)).isEqualTo(new Committed(Position.of(1), Position.of(1), true));
    }

    @Test
    void leavesAFrozenLeader() {
        KestrelClient client = cluster.connectAt(0);
        cluster.nodes.get(0).frozen = true;
        cluster.elect(2);

        assertThat(client.append(SALE)).isInstanceOf(Committed.class);
    }

    @Test
    void leavesACutOffLeaderThatStillClaimsToLead() {
        KestrelClient client = cluster.connectAt(0);
        cluster.nodes.get(0).cutOff();
        cluster.elect(2);

        assertThat(client.append(SALE)).isInstanceOf(Committed.class);
        assertThat(cluster.nodes.get(0).appends).hasValueLessThan(2);
        assertThat(cluster.homeOf(client)).isNotZero();
    }

    @Test
    void goesThroughAFollowerIfOnlyTheWayToTheLeaderIsBroken() {
        KestrelClient client = cluster.connectAt(0);
        cluster.nodes.get(0).frozen = true;

        assertThat(client.append(SALE)).isInstanceOf(Committed.class);
    }

    @Test
    void doesNotResendWhatALiveLeaderIsHolding() {
        try (FakeCluster lone = new FakeCluster(1)) {
            lone.onAppend = group -> null;
            KestrelClient client = lone.connectAndSettle();

            assertThat(client.withTimeout(Duration.ofMillis(1500)).append(SALE)).isInstanceOf(Unknown.class);
            assertThat(client.stats().resends()).isZero();
        }
    }

    @Test
    void turnsAwayWhatCouldNotBeSentFaithfully() {
        Append brokenText = Append.of(Event.of("E", "tag:" + Character.MIN_SURROGATE));

        assertThat(cluster.connectAndSettle().append(brokenText)).isInstanceOf(Invalid.class);
        assertThat(cluster.requests).isEmpty();
    }

    @Test
    void staysPinnedToTheFirstHistory() {
        KestrelClient client = cluster.connectAndSettle();
        assertThat(client.history()).contains(cluster.history);
        cluster.history = UUID.randomUUID();

        assertThat(client.append(SALE)).isNotInstanceOf(Committed.class);
        assertThat(cluster.log.head()).isZero();
    }

    @Test
    void refusesCallsBeyondItsBound() {
        cluster.onAppend = group -> null;
        AsyncClient client = KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                .runtime(cluster.runtime)
                .mostCalls(1)
                .build()
                .async();
        client.append(SALE);

        assertThat(client.append(SALE).join()).isInstanceOf(Refused.class);
    }

    @Test
    void aCallThatAnotherThreadHadToAnswerNoLongerCountsTowardsTheBound() {
        cluster.onAppend = group -> null;
        KestrelClient client = KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                .runtime(cluster.runtime)
                .mostCalls(1)
                .build();
        client.status();
        var answer = client.async().withTimeout(Duration.ofSeconds(2)).append(SALE);
        FakeCluster.await(() -> !cluster.received(Wire.Request::hasAppend).isEmpty());

        client.async().executor().execute(answer::join);

        assertThat(answer).succeedsWithin(FakeCluster.PATIENCE).isInstanceOf(Unknown.class);
        cluster.onAppend = cluster.log::append;
        FakeCluster.await(() -> client.append(SALE) instanceof Committed);
    }

    @Test
    void closingAClientLeavesTheCallsOfOthersOnItsLoopAlone() {
        cluster.onAppend = group -> group.answerAll(BUSY);
        try (var runtime = ClientRuntime.start(1)) {
            var builder = KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                    .runtime(runtime)
                    .timeout(FakeCluster.PATIENCE);
            KestrelClient closing = builder.build();
            var staying = builder.build().async().append(SALE);
            var ended = closing.async().append(Append.of(Event.of("Viewed")));

            closing.close();

            assertThat(ended.join()).isInstanceOfAny(Refused.class, Unknown.class);
            cluster.onAppend = cluster.log::append;
            assertThat(staying.join()).isInstanceOf(Committed.class);
        }
    }

    @Test
    void anAppendWithNoEventsIsInvalidAndClosesNoKey() {
        assertThat(cluster.connectAndSettle().append(Append.of().withKey("order-17")))
                .isInstanceOf(Invalid.class);
        assertThat(cluster.requests).isEmpty();
    }

    @Test
    void aBlockingCallOnTheEventLoopFailsInsteadOfHanging() {
        KestrelClient client = cluster.connectAndSettle();

        assertThatThrownBy(() -> client.async()
                        .executor()
                        .submit(() -> client.append(SALE))
                        .get())
                .hasCauseInstanceOf(IllegalStateException.class);
    }

    @Test
    void aNodeHandleMakesOneAttemptAndTellsUnsentFromUnanswered() {
        NodeHandle handle = NodeHandle.open(cluster.runtime, cluster.nodes.get(1).address);
        cluster.onAppend = group -> group.answerAll(BUSY);
        assertThat(handle.append(SALE, FakeCluster.PATIENCE).join()).isEqualTo(BUSY);

        cluster.onAppend = group -> {
            cluster.nodes.get(1).kill();
            return null;
        };
        assertThat(handle.append(SALE, FakeCluster.PATIENCE).join()).isInstanceOf(Unknown.class);
        assertThat(handle.append(SALE, FakeCluster.PATIENCE).join()).isInstanceOf(Refused.class);
        assertThat(cluster.requests).hasSize(2);
    }

    private AppendResult giveUpAfter(int attempts, Wire.Reply... replies) {
        var answer = new AppendCall.OnlyAnswer();
        AppendCall call = new AppendCall(
                new SingleRoute(cluster.runtime.nextLoop(), "unused:1", Credentials.none()),
                Group.of(SALE),
                false,
                0,
                answer);
        for (int i = 0; i < attempts; i++) call.countAsSent();
        for (Wire.Reply reply : replies)
            assertThat(call.interpret(Answer.of(reply), 1)).isNull();
        call.giveUp(null);
        return answer.join();
    }
}
