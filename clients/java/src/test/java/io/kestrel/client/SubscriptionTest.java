package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

/** What a subscriber is told when there is nothing to deliver, and whom a slow one delays. */
class SubscriptionTest {
    private final FakeCluster cluster = new FakeCluster(1);
    private final FakeNode node = cluster.nodes.get(0);
    private final KestrelClient client = cluster.connectAndSettle();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void oneThatBeginsBeyondTheHeadFailsAndLeavesReadsAlone() {
        cluster.log.add(Event.of("E"));

        CompletableFuture<Void> done =
                client.subscribe(Query.ALL, Position.of(2)).forEach(delivery -> {});

        assertThat(done)
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .havingCause()
                .isInstanceOfSatisfying(
                        InvalidRequestException.class,
                        invalid -> assertThat(invalid.answer().kind()).isEqualTo(Invalid.Kind.BEYOND_HEAD));
        assertThat(client.lastSeen()).isEqualTo(Position.of(1));
    }

    @Test
    void aHeadThatWasFoundEarlierAndANodeThatLagsAreNoReasonToFail() {
        Subscription idle = client.subscribe(Query.ALL, Position.START);
        FakeCluster.await(() -> node.reads.get() > 0);
        client.count(Query.ALL);
        idle.close();
        node.headAtMost = 0;
        cluster.log.add(Event.of("E"));

        Subscription resumed = client.subscribe(Query.ALL, Position.of(1));
        FakeCluster.await(() -> client.lastSeen().value() == 1);
        node.headAtMost = Long.MAX_VALUE;
        cluster.log.add(Event.of("E"));

        FakeCluster.await(() -> !resumed.next(PATIENCE).events().isEmpty());
    }

    @Test
    @ResourceLock(Resources.SYSTEM_ERR)
    void oneToADeadAddressSaysSoToItsCallerAndInTheLog() {
        PrintStream original = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try (KestrelClient lost = KestrelClient.connect("127.0.0.1:1")) {
            Subscription subscription = lost.subscribe(Query.ALL, Position.START);

            FakeCluster.await(() -> log.toString(StandardCharsets.UTF_8).contains("No node is serving a subscription"));

            assertThat(subscription.problem().orElseThrow()).contains("127.0.0.1:1");
            assertThatThrownBy(() -> subscription.next(Duration.ofMillis(10)))
                    .isInstanceOf(UnavailableException.class)
                    .hasMessageContainingAll("within 10 ms", "127.0.0.1:1");
        } finally {
            System.setErr(original);
        }
    }

    @Test
    void aWaitThatWasGivenUpLosesNoEvent() {
        node.frozen = true;
        cluster.log.add(Event.of("E"));
        Subscription subscription = client.subscribe(Query.ALL, Position.START);
        assertThatThrownBy(() -> subscription.next(Duration.ofMillis(10))).isInstanceOf(UnavailableException.class);
        subscription.nextAsync().cancel(false);
        FakeCluster.await(() -> subscription.problem().isPresent());

        node.frozen = false;
        FakeCluster.await(() -> subscription.problem().isEmpty());

        assertThat(subscription.next(PATIENCE).events()).hasSize(1);
    }

    @Test
    void aConsumerThatBlocksDelaysNoDecision() {
        CompletableFuture<Delivery> entered = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        client.subscribe(Query.ALL, Position.START).forEach(delivery -> {
            entered.complete(delivery);
            release.join();
        });
        try {
            assertThat(entered).succeedsWithin(PATIENCE);

            assertThat(client.decide(Decision.toAppend(Event.of("E")))).isInstanceOf(Outcome.Accepted.class);
        } finally {
            release.complete(null);
        }
    }

    @Test
    void anExecutorThatRefusesEndsTheSubscription() {
        CompletableFuture<Void> done = client.subscribe(Query.ALL, Position.START)
                .forEach(delivery -> {}, task -> {
                    throw new RejectedExecutionException();
                });

        assertThat(done)
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withCauseInstanceOf(RejectedExecutionException.class);
    }

    @Test
    void aConsumerThatThrowsACancellationHasFailedAndOnlyACloseIsClean() {
        CompletableFuture<Void> failed = client.subscribe(Query.ALL, Position.START)
                .forEach(delivery -> {
                    throw new CancellationException("the mail was not sent");
                });
        Subscription sound = client.subscribe(Query.ALL, Position.START);
        CompletableFuture<Void> closed = sound.forEach(delivery -> sound.close());

        assertThat(failed).failsWithin(PATIENCE).withThrowableThat().withMessageContaining("the mail was not sent");
        assertThat(closed).succeedsWithin(PATIENCE);
    }

    @Test
    void aVisitorThatThrowsACancellationHasFailed() {
        cluster.log.add(Event.of("E"));
        var visitor = (EventVisitor) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventVisitor.class}, (proxy, method, arguments) -> {
                    throw new CancellationException("the mail was not sent");
                });

        assertThat(client.async().follow(Query.ALL, Position.START, visitor))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withMessageContaining("the mail was not sent");
    }

    @Test
    void aVisitorThatThrowsACheckedExceptionHasFailedAndIsNotPassedOver() {
        cluster.log.add(Event.of("E"));
        AtomicBoolean failed = new AtomicBoolean();
        EventVisitor visitor = new EventVisitor() {
            @Override
            public void through(Position position) {
                if (position.isAfter(Position.START) && !failed.getAndSet(true))
                    throw Undeclared.thrown(new SQLException("the row was not written"));
            }

            @Override
            public void begin(long position, long timestampMillis) {}

            @Override
            public void type(byte[] bytes, int offset, int length) {}

            @Override
            public void tag(byte[] bytes, int offset, int length) {}

            @Override
            public void data(byte[] bytes, int offset, int length) {}

            @Override
            public void id(UUID id) {}

            @Override
            public void metadata(String name, String value) {}

            @Override
            public void end() {}
        };

        assertThat(client.async().follow(Query.ALL, Position.START, visitor))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withCauseInstanceOf(SQLException.class);
    }

    @Test
    void moreThanOneConnectionCanCarryAreAllServedAndSoAreOtherCalls() {
        cluster.mostStreams = 8;
        cluster.nodes.set(0, new FakeNode(cluster, 0));
        node.kill();
        KestrelClient busy = cluster.connectAndSettle();

        List<CompletableFuture<Delivery>> first = Stream.generate(
                        () -> busy.subscribe(Query.ALL, Position.START).nextAsync())
                .limit(20)
                .toList();

        assertThat(CompletableFuture.allOf(first.toArray(CompletableFuture[]::new)))
                .succeedsWithin(PATIENCE);
        assertThat(busy.status().ready()).isTrue();
    }
}
