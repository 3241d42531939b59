package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Limit;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Declined;
import io.kestrel.client.decision.Outcome.Failed;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecideTest {
    private static final Limit CODE = Limit.atMost(10, Query.ofTypes("Used")).less(Query.ofTypes("Returned"));

    private final FakeCluster cluster = new FakeCluster(1);
    private final KestrelClient client = cluster.connectAndSettle();

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRivalBetweenTheReadAndTheAppendTurnsYesIntoNo() {
        beforeNextAppend(() -> cluster.log.add(Event.of("Sold", "seat:A1", "fan:rival")));

        assertThat(client.decide(buy("A1"))).isEqualTo(new Declined<>("taken", Position.of(1), 1));
    }

    @Test
    void aNoFromALaggingNodeIsCheckedAgainstAFreshRead() {
        cluster.log.add(Event.of("Sold", "seat:A1"));
        cluster.log.add(Event.of("Freed", "seat:A1"));
        cluster.nodes.get(0).headAtMost = 1;

        assertThat(client.decide(buy("A1"))).isInstanceOf(Accepted.class);
    }

    @Test
    void findsItsOwnEarlierSuccessBeforeSayingNo() {
        client.decide(buy("A1").withKey("order-17"));

        assertThat(cluster.connect(0).decide(buy("A1").withKey("order-17"))).isEqualTo(earlierSuccessAt(1));
        assertThat(client.decide(buy("A1").withKey("order-18"))).isInstanceOf(Declined.class);
    }

    @Test
    void findsItsOwnEarlierSuccessEvenIfItWouldNowAppendOtherEvents() {
        client.decide(nextInvoice().withKey("order-17"));

        assertThat(client.decide(nextInvoice().withKey("order-17"))).isEqualTo(earlierSuccessAt(1));
    }

    @Test
    void aDecisionThatIsNeverBegunKeepsItsKey() {
        ClientRuntime runtime = ClientRuntime.start(1);
        KestrelClient closed =
                KestrelClient.builder(List.of("127.0.0.1:1")).runtime(runtime).build();
        runtime.close();
        runtime.nextLoop().eventLoop.terminationFuture().syncUninterruptibly();

        assertThat(closed.decide(buy("A1").withKey("order-17")))
                .isInstanceOfSatisfying(
                        Outcome.Failed.class, failed -> assertThat(failed.key()).isEqualTo("order-17"));
    }

    @Test
    void doesNotLookUpAKeyOfItsOwn() {
        cluster.log.add(Event.of("Sold", "seat:A1"));

        assertThat(client.decide(buy("A1"))).isInstanceOf(Declined.class);
        assertThat(cluster.received(Wire.Request::hasLookUp)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void retriesFromTheMissedEventsUnlessSomeAreLeftOut(int mostMissed) {
        cluster.log.mostMissed = mostMissed;
        beforeNextAppend(() -> cluster.log.add(invoice(1), invoice(2)));

        assertThat(client.decide(nextInvoice()).conflicts()).isEqualTo(1);
        assertThat(cluster.log.events()).containsExactly(invoice(1), invoice(2), invoice(3));
        assertThat(client.stats().reads()).isEqualTo(mostMissed == 1 ? 2 : 1);
    }

    @Test
    void aLimitToleratesExactlyTheRivalsThatLeaveRoom() {
        cluster.log.add(used(), used(), used(), Event.of("Returned"));
        beforeNextAppend(() -> cluster.log.add(used(), used(), used(), used(), used(), used()));
        assertThat(client.decide(use(CODE, 2)).conflicts()).isZero();

        cluster.log.add(Event.of("Returned"), Event.of("Returned"));
        beforeNextAppend(() -> cluster.log.add(used()));
        assertThat(client.decide(use(CODE, 2))).isEqualTo(new Declined<>("used up", Position.of(15), 1));
    }

    @Test
    void decisionsOnOneQueryShareAReadAndAGroupAndSeeEachOther() {
        beforeNextAppend(() -> cluster.log.add(invoice(1)));

        assertThat(together(client, Collections.nCopies(50, nextInvoice()))).allMatch(Accepted.class::isInstance);
        assertThat(cluster.log.events())
                .isEqualTo(LongStream.rangeClosed(1, 51)
                        .mapToObj(DecideTest::invoice)
                        .toList());
        assertThat(client.stats()).as("three waves, and one lost attempt").isEqualTo(new ClientStats(4, 3, 0, 1, 1));
    }

    @Test
    void aFactThatAnEarlierMemberChangesWithoutReadingIsStillGuarded() {
        Fact<Boolean> closed = Fact.exists(Query.ofTypes("Closed"));
        Fact<Long> issued = Fact.count(Query.ofTypes("Invoice"));
        Decision<String> blind = Decision.given(closed).then(facts -> Verdict.append(invoice(0)));
        Decision<String> counting =
                Decision.given(closed, issued).then(facts -> Verdict.append(invoice(facts.get(issued))));
        beforeNextAppend(() -> cluster.log.add(invoice(0)));

        together(client, List.of(blind, counting));

        assertThat(cluster.log.events()).containsExactly(invoice(0), invoice(0), invoice(2));
    }

    @Test
    void membersOfAGroupFillALimitWithoutConflictingWithEachOther() {
        Decision<String> buyer = nextInvoice().within(Limit.atMost(5, Query.ofTypes("Invoice")), "enough");

        var outcomes = together(client, Collections.nCopies(8, buyer));

        assertThat(outcomes)
                .allMatch(outcome -> outcome.conflicts() == 0)
                .filteredOn(Accepted.class::isInstance)
                .hasSize(5);
    }

    @Test
    void aNoThatRestsOnAnEarlierMemberWaitsToSeeWhetherThatOneCommits() {
        // The first takes the last use, on a fresh read, but loses its seat. The second must then get that use.
        Limit lastOne = Limit.atMost(1, Query.typeAndTags("Sold", "fan:ada")).withPlainCondition();
        cluster.log.add(Event.of("Sold", "seat:A1"), Event.of("Sold", "seat:A2"));
        cluster.log.add(Event.of("Freed", "seat:A1"), Event.of("Freed", "seat:A2"));
        cluster.nodes.get(0).headAtMost = 2;
        beforeNextAppend(() -> cluster.log.add(Event.of("Sold", "seat:A1", "fan:rival")));

        var outcomes = together(
                client, List.of(buy("A1").within(lastOne, "used up"), buy("A2").within(lastOne, "used up")));

        assertThat(outcomes.get(0)).isInstanceOf(Declined.class);
        assertThat(outcomes.get(1)).isInstanceOf(Accepted.class);
    }

    @Test
    void aMemberThatThrowsOrIsInvalidHarmsNoOther() {
        Fact<Long> count = Fact.count(Query.ofTypes("Invoice"));
        Decision<String> throwing = Decision.given(count).then(facts -> {
            throw new ArithmeticException();
        });
        Decision<String> invalid = Decision.given(count).then(facts -> Verdict.append(Event.of("")));

        var outcomes = start(client, List.of(nextInvoice(), throwing, invalid, nextInvoice()));

        assertThatThrownBy(outcomes.get(1)::join).hasCauseInstanceOf(ArithmeticException.class);
        assertThat(outcomes.get(2).join()).isInstanceOf(Failed.class);
        assertThat(List.of(outcomes.get(0).join(), outcomes.get(3).join())).allMatch(Accepted.class::isInstance);
        assertThat(cluster.log.events()).containsExactly(invoice(1), invoice(2));
    }

    @Test
    void anUnansweredAppendIsUnknownAndItsKeySettlesIt() {
        cluster.onAppend = group -> {
            cluster.log.append(group);
            return null;
        };
        var pending = client.async().decide(buy("A1"));
        FakeCluster.await(() -> cluster.log.head() == 1);
        client.close();
        Failed<String> failed = (Failed<String>) pending.join();

        assertThat(failed.answer()).isInstanceOf(AppendResult.Unknown.class);
        assertThat(cluster.connect(0).decide(buy("A1").withKey(failed.key()))).isEqualTo(earlierSuccessAt(1));
    }

    @Test
    void aDecisionQueuedBehindAStuckOneIsRefusedAtItsOwnDeadline() {
        cluster.onAppend = group -> null;
        var stuck = client.async().decide(nextInvoice());
        FakeCluster.await(() -> cluster.nodes.get(0).appends.get() == 1);

        Outcome<String> queued = client.withTimeout(Duration.ofMillis(100)).decide(nextInvoice());

        assertThat(((Failed<String>) queued).answer()).isInstanceOf(AppendResult.Refused.class);
        assertThat(stuck).isNotDone();
    }

    @Test
    void aCrowdOnALargeLimitWastesFewAppendsAndSharesItsRefusalsReads() {
        Limit hundred = Limit.atMost(100, Query.ofTypes("Used")).less(Query.ofTypes("Returned"));

        var outcomes = together(client, Collections.nCopies(2000, use(hundred, 1)));

        assertThat(outcomes)
                .filteredOn(Accepted.class::isInstance)
                .hasSize(100)
                .allMatch(sale -> sale.conflicts() == 0);
        assertThat(outcomes).filteredOn(Declined.class::isInstance).hasSize(1900);
        assertThat(client.stats().appends()).isLessThanOrEqualTo(204);
        assertThat(client.stats().reads()).isLessThan(400);

        cluster.log.add(Event.of("Returned"));
        assertThat(client.decide(use(hundred, 1))).isInstanceOf(Accepted.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdBeginsWithASmallWaveAndIsAnsweredWhenItsClientCloses(boolean plain) {
        Limit uses = Limit.atMost(1000, Query.ofTypes("Used"));
        AtomicInteger members = new AtomicInteger();
        CompletableFuture<Void> sent = new CompletableFuture<>();
        cluster.onAppend = group -> {
            members.addAndGet(group.members().size());
            sent.complete(null);
            return null;
        };
        KestrelClient own = cluster.connect(0);
        var crowd = start(own, Collections.nCopies(500, use(plain ? uses.withPlainCondition() : uses, 1)));
        sent.join();

        own.close();

        assertThat(crowd).map(CompletableFuture::join).allMatch(Failed.class::isInstance);
        assertThat(members.get()).isLessThan(50);
    }

    @Test
    void aDecisionWaitingAtALargeLimitIsRefusedAtItsOwnDeadline() {
        cluster.onAppend = group -> null;
        Decision<String> buyer = use(Limit.atMost(100, Query.ofTypes("Used")), 1);
        start(client, Collections.nCopies(10, buyer));

        Outcome<String> waiting = client.withTimeout(Duration.ofMillis(100)).decide(buyer);

        assertThat(((Failed<String>) waiting).answer()).isInstanceOf(AppendResult.Refused.class);
    }

    /** Buyers share seats and fans as well as the code, so members of one group depend on each other in every way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdGetsExactlyTheLimitAndBreaksNoRule(boolean plain) {
        Limit uses = Limit.atMost(60, Query.ofTypes("Sold"));
        Limit code = plain ? uses.withPlainCondition() : uses;
        Random random = new Random(7);
        List<CompletableFuture<Outcome<String>>> outcomes = new ArrayList<>();
        for (int server = 0; server < 6; server++) {
            List<Decision<String>> buyers = new ArrayList<>();
            for (int i = 0; i < 50; i++) {
                String fan = "fan:" + random.nextInt(40);
                buyers.add(buy("S" + random.nextInt(120), fan)
                        .within(Limit.atMost(2, Query.tagged(fan)), "greedy")
                        .within(code, "used up"));
            }
            outcomes.addAll(start(cluster.connect(0), buyers));
        }

        assertThat(outcomes)
                .map(CompletableFuture::join)
                .noneMatch(Failed.class::isInstance)
                .filteredOn(Accepted.class::isInstance)
                .hasSize(60);
        List<Event> log = cluster.log.events();
        assertThat(log).hasSize(60).map(event -> event.tags().get(0)).doesNotHaveDuplicates();
        assertThat(log.stream()
                        .collect(Collectors.groupingBy(event -> event.tags().get(1), Collectors.counting()))
                        .values())
                .allMatch(tickets -> tickets <= 2);
    }

    private static Decision<String> buy(String seat) {
        return buy(seat, "fan:ada");
    }

    private static Decision<String> buy(String seat, String fan) {
        Fact<Boolean> taken = Fact.latest(Query.tagged("seat:" + seat))
                .map(last -> last.isPresent() && last.get().type().equals("Sold"));
        return Decision.given(taken)
                .then(facts ->
                        facts.get(taken) ? Verdict.no("taken") : Verdict.append(Event.of("Sold", "seat:" + seat, fan)));
    }

    private static Decision<String> nextInvoice() {
        Fact<Long> issued = Fact.fold(Query.ofTypes("Invoice"), 0L, (count, event) -> count + 1);
        return Decision.given(issued).then(facts -> Verdict.append(invoice(facts.get(issued) + 1)));
    }

    private static Decision<String> use(Limit limit, int units) {
        return Decision.<String>toAppend(Collections.nCopies(units, used()).toArray(Event[]::new))
                .within(limit, "used up");
    }

    private static Event invoice(long number) {
        return Event.of("Invoice", "number:" + number);
    }

    private static Event used() {
        return Event.of("Used");
    }

    private static Outcome<String> earlierSuccessAt(long position) {
        return new Accepted<>(new AppendResult.Committed(Position.of(position), Position.of(position), true), 0);
    }

    private void beforeNextAppend(Runnable rival) {
        cluster.onAppend = group -> {
            cluster.onAppend = cluster.log::append;
            rival.run();
            return cluster.log.append(group);
        };
    }

    private static List<Outcome<String>> together(KestrelClient client, List<Decision<String>> decisions) {
        return start(client, decisions).stream().map(CompletableFuture::join).toList();
    }

    /** All in one turn of the event loop. */
    private static List<CompletableFuture<Outcome<String>>> start(
            KestrelClient client, List<Decision<String>> decisions) {
        AsyncClient async = client.async();
        return CompletableFuture.supplyAsync(
                        () -> decisions.stream().map(async::decide).toList(), async.executor())
                .join();
    }
}
