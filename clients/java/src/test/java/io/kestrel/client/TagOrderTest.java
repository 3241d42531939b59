package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Query;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An append waits for its predecessor's judgement, and for no more than that. */
class TagOrderTest {
    private final FakeCluster cluster = new FakeCluster(1);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRefusedAppendDoesNotWaitForAnAnswerThatIsHeldBack() {
        assertThat(secondOfTwo(null, new AppendResult.Refused("out of order", Duration.ZERO)))
                .isInstanceOf(AppendResult.Committed.class);
    }

    @Test
    void anAppendIsSentAgainIfItsPredecessorWillNeverBeJudged() {
        assertThat(secondOfTwo(
                        InvalidRequestException.malformed("after", "is wrong").answer(), null))
                .isInstanceOf(AppendResult.Committed.class);
    }

    @Test
    void anAppendWhoseTimeIsUpIsNotSentAheadOfOthersAndTheyWaitForNoTurnAmongTheRetries() {
        Route route = cluster.connect(0).route;
        var order = new TagOrder(route);
        List<TagOrder.Place> places = new ArrayList<>();
        for (Duration left : List.of(Duration.ZERO, Duration.ofHours(1), Duration.ZERO)) {
            var call = new AppendCall(
                    route, Group.of(Append.of(Event.of("Sold", "show:7"))), false, Route.deadline(left), answers -> {});
            order.enter(call.with(AppendCall.Options.of(TagOrder.Mode.IN_ORDER)));
            places.add(Objects.requireNonNull(call.place));
        }

        assertThat(places).map(TagOrder.Place::isTooLateToLead).containsExactly(true, false, false);
        assertThat(places).map(TagOrder.Place::onAttemptFailed).containsExactly(false, true, true);
    }

    @Test
    void aCallFromTheLoopPassesNoneThatAnotherThreadHasMade() {
        AsyncClient async = cluster.connectAndSettle().async();
        var onTheLoop = new CompletableFuture<Void>();
        var called = new CompletableFuture<Void>();
        var release = CompletableFuture.supplyAsync(
                () -> {
                    onTheLoop.complete(null);
                    called.join();
                    return async.append(Append.of(Event.of("Released", "seat:A1")));
                },
                async.executor());
        onTheLoop.join();
        var hold = async.append(Append.of(Event.of("Held", "seat:A1")));
        called.complete(null);

        assertThat(positionOf(hold.join())).isLessThan(positionOf(release.join().join()));
    }

    @Test
    void aBlockingAppendIsNotPassedEvenAfterTheClientHasTurnedOneAway() {
        KestrelClient client = cluster.connectAndSettle();
        client.async()
                .onlyIn(UUID.randomUUID())
                .append(Append.of(Event.of("Paid")))
                .join();
        var tried = new CompletableFuture<Void>();
        cluster.onAppend = group -> {
            if (!group.members().get(0).key().equals("hold")) return cluster.log.append(group);
            tried.complete(null);
            return group.answerAll(new AppendResult.Refused("busy", Duration.ZERO));
        };
        var hold = CompletableFuture.supplyAsync(
                () -> client.append(Append.of(Event.of("Held", "seat:A1")).withKey("hold")));
        tried.join();
        var release = client.async().append(Append.of(Event.of("Released", "seat:A1")));
        client.append(Append.of(Event.of("Held", "seat:A2")));
        cluster.onAppend = cluster.log::append;

        assertThat(positionOf(hold.join())).isLessThan(positionOf(release.join()));
    }

    @Test
    void norIsADecisionWithNoFactsWhetherOrNotItWaitsToStart() {
        AsyncClient async = cluster.connectAndSettle().async();
        var isFirst = new AtomicBoolean(true);
        cluster.onAppend = group -> isFirst.getAndSet(false)
                ? group.answerAll(new AppendResult.Refused("busy", Duration.ZERO))
                : cluster.log.append(group);
        List<CompletableFuture<Long>> positions = new ArrayList<>();
        CompletableFuture.runAsync(
                        () -> {
                            for (int i = 0; i < 100; i++) {
                                positions.add(async.decide(Decision.<String>toAppend(Event.of("Held", "seat:A1")))
                                        .thenApply(outcome ->
                                                positionOf(((Outcome.Accepted<String>) outcome).committed())));
                                positions.add(async.append(Append.of(Event.of("Released", "seat:A1")))
                                        .thenApply(TagOrderTest::positionOf));
                            }
                        },
                        async.executor())
                .join();

        assertThat(positions).map(CompletableFuture::join).isSorted();
    }

    @Test
    void aClientsFirstAppendsTravelTogetherAndNameTheirPredecessors() {
        AsyncClient async = cluster.connect(0).async();
        cluster.onAppend = group -> null;
        for (int i = 0; i < 2; i++) {
            var unused = async.append(Append.of(Event.of("Sold", "show:7")));
        }

        FakeCluster.await(() -> cluster.received(Wire.Request::hasAppend).size() >= 2);
        List<Wire.Request> sent = cluster.received(Wire.Request::hasAppend);
        assertThat(new CallOrder(sent.get(1).getOrder()).predecessor(0))
                .isEqualTo(new CallOrder(sent.get(0).getOrder()).number());
    }

    private static long positionOf(AppendResult answer) {
        return ((AppendResult.Committed) answer).last().value();
    }

    /** A null answer is never sent. A resend of the second commits. */
    private AppendResult secondOfTwo(@Nullable AppendResult toFirst, @Nullable AppendResult toSecond) {
        KestrelClient client = cluster.connect(0);
        client.count(Query.ALL);
        cluster.keepsOrder = false;
        var tried = new AtomicBoolean();
        cluster.onAppend = group -> {
            boolean isFirst = group.members().get(0).key().equals("first");
            if (!isFirst && tried.getAndSet(true)) return cluster.log.append(group);
            AppendResult answer = isFirst ? toFirst : toSecond;
            return answer == null ? null : List.of(answer);
        };
        AsyncClient async = client.async();
        Append sale = Append.of(Event.of("Sold", "show:7"));
        return CompletableFuture.supplyAsync(
                        () -> {
                            var unused = async.withTimeout(Duration.ofHours(1)).append(sale.withKey("first"));
                            return async.append(sale.withKey("second"));
                        },
                        async.executor())
                .join()
                .join();
    }
}
