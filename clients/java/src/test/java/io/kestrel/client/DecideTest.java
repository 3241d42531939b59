package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Facts;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Declined;
import io.kestrel.client.decision.Outcome.Failed;
import io.kestrel.client.decision.Outcome.KeyReused;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    void aFactSeesTheTruePositionsOfARivalAndOfDecisionsQueuedBeforeIt() {
        Fact<Long> last = Fact.latestStored(Query.ofTypes("Link"))
                .map(newest -> newest.map(stored -> stored.position().value()).orElse(0L));
        Fact<List<StoredEvent>> all = Fact.storedEvents(Query.ofTypes("Link"));
        Decision<String> link = Decision.given(last, all)
                .then(facts -> Verdict.append(Event.of("Link")
                        .withData(facts.get(last) + "/" + facts.get(all).size())));
        beforeNextAppend(() -> cluster.log.add(Event.of("Link").withData("0/0")));

        start(client, Collections.nCopies(20, link)).forEach(CompletableFuture::join);

        assertThat(client.read(Read.of(Selection.events(Query.ALL))).first().events())
                .map(stored -> stored.event().data().asText())
                .isEqualTo(IntStream.rangeClosed(0, 20)
                        .mapToObj(before -> before + "/" + before)
                        .toList());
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
    void aKeyThatCommittedOtherEventsIsNoSuccessWhetherTheDecisionSaysYesOrNo() {
        client.decide(buy("A1", "fan:ada").withKey("order-17"));
        var adas = new KeyReused<String>(
                List.of(new StoredEvent(Position.of(1), 0, Event.of("Sold", "seat:A1", "fan:ada"))), 0);

        assertThat(client.decide(buy("B2", "fan:bo").withKey("order-17"))).isEqualTo(adas);
        assertThat(client.decide(buy("A1", "fan:bo").withKey("order-17"))).isEqualTo(adas);
        assertThat(client.decide(use(CODE, 1).withKey("order-17"))).isEqualTo(adas);
        assertThat(cluster.log.head()).isEqualTo(1);
    }

    @Test
    void aNoStopsAnEarlierAttemptThatIsStillOnItsWay() {
        // The withdrawal was decided behind a deposit in one group, so the later "no" breaks none of its conditions.
        CompletableFuture<Group> delayed = new CompletableFuture<>();
        cluster.onAppend = group -> {
            if (group.members().size() > 1) {
                delayed.complete(group);
                return null;
            }
            start(client, List.of(move(100), move(-100).withKey("withdrawal")));
            return cluster.log.append(group);
        };
        client.decide(move(0));
        Group onItsWay = delayed.orTimeout(30, TimeUnit.SECONDS).join();

        assertThat(cluster.connect(0).decide(move(-100).withKey("withdrawal"))).isInstanceOf(Declined.class);

        assertThat(cluster.log.append(onItsWay).get(1)).isInstanceOf(AppendResult.Declined.class);
    }

    @Test
    void aNoUsesUpTheCallersKey() {
        cluster.log.add(Event.of("Sold", "seat:A1"));
        client.decide(buy("A1").withKey("order-17"));
        cluster.log.add(Event.of("Freed", "seat:A1"));

        assertThat(((Failed<String>) client.decide(buy("A1").withKey("order-17"))).answer())
                .isInstanceOf(AppendResult.Declined.class);
        assertThat(client.decide(buy("A1").withKey("order-17").whenDeclined(declined -> "closed")))
                .isEqualTo(new Declined<>("closed", Position.of(1), 0));
    }

    @Test
    void onlyTheFirstSendingOfALoneAppendWithItsOwnKeyIsMarkedAsNeverSent() {
        cluster.onAppend = group -> {
            beforeNextAppend(() -> cluster.log.add(invoice(1)));
            return group.answerAll(new AppendResult.Unknown("lost the lead"));
        };

        client.decide(nextInvoice());
        client.decide(nextInvoice().withKey("order-17"));

        assertThat(cluster.received(Wire.Request::hasAppend))
                .map(sent -> sent.getAppend().getNeverSent())
                .as("first, resent, decided again, and with the caller's key")
                .containsExactly(true, false, false, false);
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
    void needNotAbandonAKeyOfItsOwn() {
        cluster.log.add(Event.of("Sold", "seat:A1"));

        assertThat(client.decide(buy("A1"))).isInstanceOf(Declined.class);
        assertThat(cluster.received(request -> request.hasLookUp() || request.hasAbandon()))
                .isEmpty();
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
    void aLimitIsLeftToTheStoreAndNeedsNoRead() {
        cluster.log.add(used(), used(), used(), Event.of("Returned"));
        beforeNextAppend(() -> cluster.log.add(used(), used(), used(), used(), used(), used()));

        assertThat(client.decide(use(CODE, 2))).isInstanceOf(Accepted.class);
        assertThat(client.decide(use(CODE, 1))).isEqualTo(new Declined<>("used up", Position.of(12), 0));
        assertThat(client.stats().reads()).isZero();
    }

    @Test
    void aSwapAtTheLimitPasses() {
        client.decide(use(CODE, 10));

        assertThat(client.decide(
                        Decision.<String>toAppend(Event.of("Returned"), used()).within(CODE, "used up")))
                .isInstanceOf(Accepted.class);
    }

    @Test
    void aLimitsSizeMayComeFromAFactWhichIsGuarded() {
        Fact<Long> seats = Fact.count(Query.ofTypes("SeatAdded"));
        Function<Facts, Limit> capacity = facts -> Limit.atMost(facts.get(seats), Query.ofTypes("Used"));
        Decision<String> entry = Decision.given(seats)
                .<String>then(facts -> Verdict.append(used()))
                .within(CODE, "used up")
                .within(capacity, "full");

        assertThat(client.decide(entry)).isEqualTo(new Declined<>("full", Position.START, 0));
        beforeNextAppend(() -> cluster.log.add(Event.of("SeatAdded")));
        assertThat(client.decide(entry)).isInstanceOf(Accepted.class);
    }

    @Test
    void aRuleOfTheStoreDeclinesADecisionThatKnowsNothingOfIt() {
        cluster.log.rules = List.of(Rule.onTag("one-holder", "seat:A1", 1, "Sold"));
        Decision<String> bare = Decision.toAppend(Event.of("Sold", "seat:A1"));
        client.decide(bare);

        assertThat(((Failed<String>) client.decide(bare)).answer()).isInstanceOf(AppendResult.Declined.class);
        assertThat(client.decide(bare.whenDeclined(declined -> "taken")))
                .isEqualTo(new Declined<>("taken", Position.of(1), 0));
    }

    @Test
    void aKeyOfItsOwnIsNotShownWithADeclinedThatTheStoreNeedNotRecord() {
        cluster.log.rules = List.of(Rule.onTag("one-holder", "seat:A1", 1, "Sold"));
        Decision<String> bare = Decision.toAppend(Event.of("Sold", "seat:A1"));
        client.decide(bare);

        assertThat(((Failed<String>) client.decide(bare)).key()).isEmpty();
        assertThat(((Failed<String>) client.decide(bare.withKey("order-17"))).key())
                .isEqualTo("order-17");
    }

    @Test
    void aDecisionDoesNotWaitForAHotOneWithWhichItOnlySharesAFactThatNeitherChanges() {
        cluster.onAppend = group ->
                group.members().get(0).events().get(0).tags().contains("page:hot") ? null : cluster.log.append(group);
        var hot = start(client, Collections.nCopies(100, edit("page:hot")));
        FakeCluster.await(() -> cluster.nodes.get(0).appends.get() == 1);

        assertThat(together(client, List.of(edit("page:1"), edit("page:2")))).allMatch(Accepted.class::isInstance);
        assertThat(hot).noneMatch(CompletableFuture::isDone);
        assertThat(cluster.nodes.get(0).appends).hasValue(3);
    }

    @Test
    void decisionsThatWaitedForAFactToBeChangedGoTheirOwnWaysAfterwards() {
        Fact<Long> flag = Fact.count(Query.tagged("flag"));
        List<Decision<String>> decisions = new ArrayList<>();
        decisions.add(Decision.given(flag).then(facts -> Verdict.append(Event.of("Flipped", "flag"))));
        for (int page = 0; page < 30; page++) decisions.add(edit("page:" + page));

        assertThat(together(client, decisions)).allMatch(Accepted.class::isInstance);
        assertThat(cluster.received(Wire.Request::hasGroup)).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void decisionsOnOneQueryShareAReadAndAGroupAndSeeEachOther() {
        beforeNextAppend(() -> cluster.log.add(invoice(1)));

        assertThat(together(client, Collections.nCopies(50, nextInvoice()))).allMatch(Accepted.class::isInstance);
        assertThat(cluster.log.events())
                .isEqualTo(LongStream.rangeClosed(1, 51)
                        .mapToObj(DecideTest::invoice)
                        .toList());
        // Each decision that starts before the first answer reads for itself, and how many do depends on the clock.
        ClientStats stats = client.stats();
        assertThat(stats)
                .as("one lost attempt, and groups of 6, 1, 36 and 7")
                .isEqualTo(new ClientStats(5, stats.reads(), 0, 1, 1));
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
        // The second takes the last use, on a fresh read, but loses its seat. The third must then get that use.
        cluster.log.add(Event.of("Sold", "seat:A1"), Event.of("Sold", "seat:A2"));
        cluster.log.add(Event.of("Freed", "seat:A1"), Event.of("Freed", "seat:A2"));
        cluster.onAppend = group -> {
            if (group.members().get(0).events().get(0).tags().contains("seat:A1")) {
                cluster.onAppend = cluster.log::append;
                cluster.log.add(Event.of("Sold", "seat:A1", "fan:rival"));
            }
            return cluster.log.append(group);
        };

        var outcomes = together(
                        client,
                        List.of(
                                buyCounting("A0", "fan:ada", Query.tagged("fan:ada"), 2),
                                buyCounting("A1", "fan:ada", Query.tagged("fan:ada"), 2),
                                buyCounting("A2", "fan:ada", Query.tagged("fan:ada"), 2)))
                .subList(1, 3);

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
    void aCrowdOnALimitSendsOneAppendEachAndUnitsThatComeBackHoldNobodyUp() {
        Limit hundred = Limit.atMost(100, Query.ofTypes("Used")).less(Query.ofTypes("Returned"));
        AtomicInteger appends = new AtomicInteger();
        cluster.onAppend = group -> {
            if (appends.incrementAndGet() % 100 == 50 && appends.get() > 100) cluster.log.add(Event.of("Returned"));
            return cluster.log.append(group);
        };

        var outcomes = together(client, Collections.nCopies(2000, use(hundred, 1)));

        assertThat(outcomes).filteredOn(Accepted.class::isInstance).hasSize(119);
        assertThat(outcomes).filteredOn(Declined.class::isInstance).hasSize(1881);
        assertThat(client.stats()).isEqualTo(new ClientStats(2000, 0, 0, 0, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdBeginsWithFewAppendsAndIsAnsweredWhenItsClientCloses(boolean serial) {
        AtomicInteger members = new AtomicInteger();
        CompletableFuture<Group> sent = new CompletableFuture<>();
        cluster.onAppend = group -> {
            members.addAndGet(group.members().size());
            sent.complete(group);
            return null;
        };
        KestrelClient own = cluster.connect(0);

        var crowd = start(own, Collections.nCopies(500, serial ? nextInvoice() : use(CODE, 1)));
        assertThat(sent.join().members()).hasSize(1);
        own.close();

        assertThat(crowd).map(CompletableFuture::join).allMatch(Failed.class::isInstance);
        assertThat(members.get()).isLessThan(50);
    }

    @Test
    void aDecisionsAppendDoesNotWaitBehindDecisionsThatHaveNotBegun() {
        together(
                client,
                IntStream.range(0, 200).mapToObj(page -> edit("page:" + page)).toList());

        assertThat(cluster.received(request -> true).subList(0, 50)).anyMatch(Wire.Request::hasAppend);
    }

    @Test
    void aDecisionWaitingBehindACrowdIsRefusedAtItsOwnDeadline() {
        cluster.onAppend = group -> null;
        start(client, Collections.nCopies(10_000, use(CODE, 1)));

        Outcome<String> waiting = client.withTimeout(Duration.ofMillis(100)).decide(use(CODE, 1));

        assertThat(((Failed<String>) waiting).answer()).isInstanceOf(AppendResult.Refused.class);
    }

    /** Buyers share seats and fans as well as the code, so members of one group depend on each other in every way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdGetsExactlyTheLimitAndBreaksNoRule(boolean plain) {
        Random random = new Random(7);
        List<CompletableFuture<Outcome<String>>> outcomes = new ArrayList<>();
        for (int server = 0; server < 6; server++) {
            List<Decision<String>> buyers = new ArrayList<>();
            for (int i = 0; i < 50; i++) {
                String fan = "fan:" + random.nextInt(40);
                String seat = "S" + random.nextInt(120);
                Decision<String> buyer = plain
                        ? buyCounting(seat, fan, Query.ofTypes("Sold"), 60)
                        : buy(seat, fan).within(Limit.atMost(60, Query.ofTypes("Sold")), "used up");
                buyers.add(buyer.within(Limit.atMost(2, Query.tagged(fan)), "greedy"));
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
        Fact<Boolean> taken = taken(seat);
        return Decision.given(taken)
                .then(facts ->
                        facts.get(taken) ? Verdict.no("taken") : Verdict.append(Event.of("Sold", "seat:" + seat, fan)));
    }

    /** With plain conditions only. */
    private static Decision<String> buyCounting(String seat, String fan, Query limited, int most) {
        Fact<Boolean> taken = taken(seat);
        Fact<Long> used = Fact.count(limited);
        return Decision.given(taken, used).then(facts -> {
            if (facts.get(taken)) return Verdict.no("taken");
            return facts.get(used) >= most
                    ? Verdict.no("used up")
                    : Verdict.append(Event.of("Sold", "seat:" + seat, fan));
        });
    }

    private static Fact<Boolean> taken(String seat) {
        return Fact.latest(Query.tagged("seat:" + seat))
                .map(last -> last.isPresent() && last.get().type().equals("Sold"));
    }

    private static Decision<String> move(long amount) {
        Fact<Long> balance = Fact.fold(
                Query.tagged("account"),
                0L,
                (sum, event) -> sum + Long.parseLong(event.data().asText()));
        return Decision.given(balance)
                .then(facts -> facts.get(balance) + amount < 0
                        ? Verdict.no("insufficient funds")
                        : Verdict.append(Event.of("Moved", "account").withData(Long.toString(amount))));
    }

    private static Decision<String> edit(String page) {
        return Decision.given(Fact.count(Query.tagged("flag")), Fact.latest(Query.tagged(page)))
                .then(facts -> Verdict.append(Event.of("Edited", page)));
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
