package io.kestrel.gateway.crowd;

import static io.kestrel.gateway.crowd.TagLine.FIRST_WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Pick;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.protocol.CallOrder;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The test is the node, and its clock. Each append is known by its caller's number. */
class CrowdGateTest implements CrowdGate.Host {
    private static final long MILLI = 1_000_000;
    private static final String VIP = "promo:VIP";
    private static final Query USES = Query.typeAndTags("Sold", VIP);
    private static final List<AppendResult> COMMITTED =
            List.of(new AppendResult.Committed(Position.of(1), Position.of(1), false));

    /** A tag is found to be hot within this many appends. */
    private static final int UNTIL_FOUND = 400;

    private record Sent(CompletableFuture<List<AppendResult>> answer) {}

    private final List<Sent> inFlight = new ArrayList<>();
    private final List<Long> reached = new ArrayList<>();
    private final Queue<Runnable> loop = new ArrayDeque<>();
    private final List<Runnable> timers = new ArrayList<>();
    private final CrowdGate gate = new CrowdGate(this);
    private RuleSet rules = RuleSet.EMPTY;
    private UUID history = UUID.randomUUID();
    private boolean loopHasClosed;
    private long nowNanos;
    private long calls;
    private long unanswered;

    @Test
    void aCrowdOnALimitIsLetInAWindowAtATimeInItsOrder() {
        crowd(10_000, CrowdGateTest::withinLimit);
        assertThat(inFlight.size()).isBetween(FIRST_WINDOW, FIRST_WINDOW + UNTIL_FOUND);

        while (!inFlight.isEmpty()) {
            answerAll();
            assertThat(inFlight).hasSizeLessThanOrEqualTo(FIRST_WINDOW);
        }

        assertThat(reached).isEqualTo(LongStream.range(0, 10_000).boxed().toList());
        assertThat(unanswered).isZero();
    }

    @Test
    void theWindowGrowsWhileAnswersAreQuickAndShrinksOnceTheyAreSlow() {
        crowd(30_000, CrowdGateTest::withinLimit);

        answerEvery(10, 5);
        assertThat(inFlight).hasSizeGreaterThan(4 * FIRST_WINDOW);

        pass(100);
        answerAll();
        assertThat(inFlight).hasSize(FIRST_WINDOW);
    }

    @Test
    void slowAnswersEarnNoLargerWindow() {
        crowd(30_000, CrowdGateTest::withinLimit);
        answerEvery(50, 3);

        assertThat(inFlight.size()).isBetween(FIRST_WINDOW, FIRST_WINDOW + UNTIL_FOUND);
    }

    @Test
    void nobodyElseWaits() {
        crowd(10_000, CrowdGateTest::withinLimit);

        send(sale("promo:other"), caller());

        assertThat(reached).endsWith(10_000L);
    }

    @Test
    void aTagUnderARuleIsHotToo() {
        rules = rules.with(Rule.onPrefix("uses", "promo:", 10, "Sold"));

        crowd(10_000, append -> append);

        assertThat(inFlight).hasSizeLessThan(FIRST_WINDOW + UNTIL_FOUND);
    }

    @Test
    void soIsAPool() {
        crowd(
                10_000,
                append -> Append.of(append.events().getFirst().forEachPicked())
                        .withKey(append.key())
                        .picking(Pick.of(2, "gig")));

        assertThat(inFlight).hasSizeLessThan(FIRST_WINDOW + UNTIL_FOUND);
    }

    @Test
    void aTagThatIsMerelyPopularIsNot() {
        rules = rules.with(Rule.onPrefix("tickets", "fan:", 6, "Sold"));

        crowd(10_000, append -> append.within(Limit.atMost(6, Query.typeAndTags("Sold", VIP, "fan:" + calls))));

        assertThat(inFlight).hasSize(10_000);
        assertThat(timers).isEmpty();
    }

    @Test
    void rivalsUnderAPlainConditionAreLeftToTheirTurns() {
        crowd(10_000, append -> append.onlyIf(Condition.of(Clause.noneAfter(USES, Position.START))));

        assertThat(inFlight).hasSize(10_000);
    }

    @Test
    void aCrowdMayHaveAsManyInFlightAsAllOthers() {
        unanswered += 3_000;

        crowd(10_000, CrowdGateTest::withinLimit);

        assertThat(inFlight.size()).isBetween(3_000, 3_000 + 2 * UNTIL_FOUND);
    }

    @Test
    void aLastingDemandSoonWaitsNoMore() {
        for (int round = 0; round < 200; round++) {
            crowd(2_000, CrowdGateTest::withinLimit);
            pass(10);
            answerAll();
        }
        long heldSoFar = gate.held();

        crowd(2_000, CrowdGateTest::withinLimit);

        assertThat(gate.held()).isEqualTo(heldSoFar);
    }

    @Test
    void nobodyWaitsForOverASecondOrHalfOfItsTime() {
        crowd(20_000, CrowdGateTest::withinLimit);
        send(withinLimit(sale(VIP)), new Caller(calls, nowNanos + 100 * MILLI));

        pass(50);
        assertThat(reached).endsWith(20_000L);

        pass(950);
        assertThat(reached).hasSize(20_001);
    }

    @Test
    void anAppendThatIsToFollowAWaitingOneWaitsBehindIt() {
        crowd(2_000, CrowdGateTest::withinLimit);
        send(withinLimit(sale(VIP)), ordered(CallOrder.of(7, List.of())));
        send(sale("promo:other"), ordered(CallOrder.of(8, List.of(7L))));
        send(sale("promo:other"), ordered(CallOrder.of(9, List.of(8L))));

        while (!inFlight.isEmpty()) answerAll();

        assertThat(reached).endsWith(2_000L, 2_001L, 2_002L);
    }

    @Test
    void aWaitingAppendStaysChargedThoughItsCallerHasLeft() {
        var memory = new MemoryAccount(1 << 20, 0);
        Charge charge = Objects.requireNonNull(memory.newGroup(true).newShare().tryCharge(100_000));
        crowd(2_000, CrowdGateTest::withinLimit);
        send(withinLimit(sale(VIP)), caller().holding(charge));

        charge.release();
        assertThat(charge.bytes()).isEqualTo(100_000);

        while (!inFlight.isEmpty()) answerAll();
        assertThat(charge.bytes()).isZero();
    }

    @Test
    void noneIsSentOnIntoAnotherHistory() {
        expectTheWaitingToBeRefusedAfter(() -> history = UUID.randomUUID());
    }

    @Test
    void thoseWhoseLoopHasClosedAreRefused() {
        expectTheWaitingToBeRefusedAfter(() -> loopHasClosed = true);
    }

    @Test
    void aTagThatHasCooledDownIsForgotten() {
        crowd(2_000, CrowdGateTest::withinLimit);
        for (int round = 0; round < 60; round++) {
            answerAll();
            crowd(1, CrowdGateTest::withinLimit);
            pass(10);
        }

        assertThat(timers).isEmpty();
    }

    private void expectTheWaitingToBeRefusedAfter(Runnable change) {
        crowd(2_000, CrowdGateTest::withinLimit);
        var last = send(withinLimit(sale(VIP)), caller());
        int sent = reached.size();

        change.run();
        answerAll();
        pass(100);

        assertThat(last.getNow(List.of())).singleElement().isInstanceOf(AppendResult.Refused.class);
        assertThat(reached).hasSize(sent);
        assertThat(unanswered).isZero();
    }

    private void crowd(int buyers, UnaryOperator<Append> guard) {
        for (int i = 0; i < buyers; i++) send(guard.apply(sale(VIP)), caller());
    }

    private static Append withinLimit(Append append) {
        return append.within(Limit.atMost(10, USES));
    }

    private Append sale(String promo) {
        return Append.of(Event.of("Sold", "fan:" + calls, promo)).withKey("order-" + calls);
    }

    private Caller caller() {
        return new Caller(calls, nowNanos + 30_000 * MILLI);
    }

    private Caller ordered(CallOrder order) {
        return new Caller(calls, nowNanos + 30_000 * MILLI, Charge.NONE, "", order);
    }

    private CompletableFuture<List<AppendResult>> send(Append append, Caller caller) {
        calls++;
        unanswered++;
        return gate.append(FlatGroup.of(Group.of(append)), caller).whenComplete((_, _) -> unanswered--);
    }

    private void answerEvery(int millis, int times) {
        for (int i = 0; i < times; i++) {
            answerAll();
            pass(millis);
        }
    }

    private void answerAll() {
        List<Sent> answered = List.copyOf(inFlight);
        inFlight.clear();
        answered.forEach(sent -> sent.answer.complete(COMMITTED));
        runLoop();
    }

    private void pass(int millis) {
        for (int passed = 0; passed < millis; passed += 10) {
            nowNanos += 10 * MILLI;
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            due.forEach(Runnable::run);
            runLoop();
        }
    }

    private void runLoop() {
        while (loop.poll() instanceof Runnable task) task.run();
    }

    @Override
    public CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller) {
        reached.add(caller.client());
        inFlight.add(new Sent(new CompletableFuture<>()));
        return inFlight.getLast().answer;
    }

    @Override
    public RuleSet rules() {
        return rules;
    }

    @Override
    public UUID history() {
        return history;
    }

    @Override
    public long unansweredCalls() {
        return unanswered;
    }

    @Override
    public Executor executorOfThisCall() {
        return task -> {
            if (loopHasClosed) throw new RejectedExecutionException();
            loop.add(task);
        };
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        timers.add(task);
    }
}
