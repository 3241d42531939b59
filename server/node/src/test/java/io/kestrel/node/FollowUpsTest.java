package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Caller;
import io.kestrel.node.state.AppliedBatches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follow-ups on three whole nodes. */
class FollowUpsTest {
    private static final Duration SOON = Duration.ofMillis(200);

    /** No test waits for this. It lets the time pass at once. */
    private static final Duration AN_HOUR = Duration.ofHours(1);

    @TempDir
    Path directory;

    private WholeNodes nodes;

    @BeforeEach
    void found(TestInfo test) {
        nodes = new WholeNodes(directory, test);
        nodes.found();
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aHoldReleasesItselfOnAnIdleLogThroughAnyNodeAndNeverEarly() {
        for (String id : WholeNodes.VOTERS) append(id, hold("seat:" + id, SOON));

        awaitTotals(0, 3, 0, 0);
        for (String id : WholeNodes.VOTERS) {
            List<StoredEvent> events = events("seat:" + id);
            assertThat(events).extracting(stored -> stored.event().type()).containsExactly("Held", "Released");
            assertThat(events.get(1).timestampMillis() - events.get(0).timestampMillis())
                    .isGreaterThanOrEqualTo(SOON.toMillis());
        }
    }

    @Test
    void aPaymentDropsItAndARuleDeclinesIt() {
        append(hold("seat:A1", AN_HOUR));
        append(Append.of(Event.of("Paid", "seat:A1")));
        append(Append.of(Event.of("Held", "fan:ada")).followedBy(FollowUp.after(AN_HOUR, Event.of("Held", "fan:ada"))));
        var change = RuleChange.set(new Rule("one-a-fan", "fan:", true, List.of("Held"), List.of(), 1));
        await(() -> succeeds(leader().administration().changeRule(change.forced(), caller())));
        awaitTotals(2, 0, 0, 0);

        letAnHourPass();

        awaitTotals(0, 0, 1, 1);
        assertThat(Objects.requireNonNull(totals("n2").get("lastDeclined")).toString())
                .contains("position 3", "one-a-fan", "fan:ada");
        assertThat(nodes.status(nodes.leader()).head().value()).isEqualTo(3);
    }

    @Test
    void itIsPartOfItsKeysContent() {
        Append hold = hold("seat:A1", AN_HOUR);
        Append plain = Append.of(Event.of("Held", "seat:A1"));
        append(hold);
        append(plain);

        assertThat(append(hold)).isEqualTo(new AppendResult.Committed(Position.of(1), Position.of(1), true));
        assertThat(append(plain)).isEqualTo(new AppendResult.Committed(Position.of(2), Position.of(2), true));
        assertThat(List.of(
                        hold("seat:A1", SOON).withKey(hold.key()),
                        plain.withKey(hold.key()),
                        hold.withKey(plain.key())))
                .allSatisfy(other -> assertThat(append(other)).isInstanceOf(AppendResult.Invalid.class));
        awaitTotals(1, 0, 0, 0);
    }

    @Test
    void thousandsThatFallDueTogetherEndOnceThroughRebuiltIndexesAndChangesOfLeader() {
        int holds = 6000;
        for (int first = 0; first < holds; first += 200) {
            var group = new Group(
                    Condition.NONE,
                    IntStream.range(first, first + 200)
                            .mapToObj(
                                    seat -> hold("seat:" + seat, AN_HOUR.minusMillis(seat % 1000 < 100 ? seat % 7 : 0)))
                            .toList());
            send(nodes.leader(), group);
        }
        append(Append.of(Event.of("Paid", "seat:17")));
        for (String id : WholeNodes.VOTERS) {
            nodes.stop(id);
            EventIndex.destroy(nodes.disk(id).resolve("index"));
            nodes.start(id);
            await(() -> nodes.status(id).ready());
        }
        awaitTotals(holds, 0, 0, 0);

        letAnHourPass();
        await(() -> nodes.status("n1").head().value() > holds + 1);
        for (int i = 0; i < 4; i++)
            await(() -> succeeds(leader().administration().transferLeadership(null)));

        awaitTotals(0, holds - 1, 1, 0);
        assertThat(events("released"))
                .extracting(stored -> stored.event().tags().getFirst())
                .hasSize(holds - 1)
                .doesNotHaveDuplicates()
                .doesNotContain("seat:17");
    }

    @Test
    void aCostlyOneLetsThoseBehindItPass() {
        var wide = new Query(IntStream.range(0, 900)
                .mapToObj(i -> new Query.Item(List.of(), List.of("other:" + i)))
                .toList());
        Append costly = Append.of(Event.of("Held"))
                .followedBy(FollowUp.after(SOON, Event.of("Costly", "released")).unless(wide));

        send(nodes.leader(), new Group(Condition.NONE, List.of(costly, hold("seat:A1", SOON))));

        awaitTotals(0, 2, 0, 0);
        assertThat(events("released"))
                .extracting(stored -> stored.event().type())
                .containsExactly("Released", "Costly");
    }

    @Test
    void aRestoredClusterFiresWhatWasPendingAndNothingElse() throws IOException {
        append(hold("seat:A1", SOON));
        append(hold("seat:A2", AN_HOUR));
        awaitTotals(1, 1, 0, 0);
        List<Batch> backup = new ArrayList<>();
        var batches = new AppliedBatches(leader().state().applied(), ChainHead.EMPTY);
        while (batches.next() instanceof Batch batch) backup.add(batch);
        WholeNodes.VOTERS.forEach(nodes::stop);

        nodes.restoreAll(backup);
        awaitTotals(1, 1, 0, 0);
        letAnHourPass();

        awaitTotals(0, 2, 0, 0);
        assertThat(events("released")).hasSize(2);
    }

    @Test
    void aStepOfAllClocksIsHeldBackThroughARollingRestartUntilItIsConfirmed() {
        append(hold("seat:A1", AN_HOUR));
        stepTheClocks();
        for (String id : WholeNodes.VOTERS) {
            nodes.stop(id);
            nodes.start(id);
            await(() -> nodes.status(id).ready() && warnings(id).contains("confirm-clock"));
        }

        append(Append.of(Event.of("Viewed", "page")));
        assertThat(events("page").getFirst().timestamp()).isBefore(Instant.now().plusSeconds(60));
        awaitTotals(1, 0, 0, 0);

        await(() -> succeeds(nodes.node("n2").administration().confirmClock()));

        await(() -> WholeNodes.VOTERS.stream().noneMatch(id -> warnings(id).contains("clock")));
        append(hold("seat:A2", SOON));
        assertThat(events("seat:A2").getFirst().timestamp())
                .isAfter(Instant.now().plusSeconds(60));
        awaitTotals(1, 1, 0, 0);
        letAnHourPass();
        awaitTotals(0, 2, 0, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 40})
    void alsoIfTheClocksHadDriftedApart(int seconds) {
        append(hold("seat:A1", Duration.ofMinutes(30)));
        nodes.clockErrors.put("n1", Duration.ofSeconds(-seconds));
        nodes.clockErrors.put("n2", Duration.ofSeconds(-2L * seconds));
        await(() ->
                warnings("n2").contains("behind the other") && warnings("n3").contains("ahead of the other"));
        letTheClocksBeCompared();

        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.merge(id, AN_HOUR, Duration::plus));
        letTheClocksBeCompared();

        append(Append.of(Event.of("Viewed", "page")));
        assertThat(events("page").getFirst().timestamp()).isBefore(Instant.now().plusSeconds(60));
        awaitTotals(1, 0, 0, 0);
    }

    /** The log's time stands still meanwhile, and then leaps. */
    @ParameterizedTest
    @ValueSource(strings = {"never", "before the hold", "around the correction"})
    @Tag(WholeNodes.BY_TIMESTAMP)
    void undoingAStepBackReleasesNoHoldEarly(String restarts) {
        Duration time = Duration.ofSeconds(5);
        stepBackFor(time.plusSeconds(1));
        if (restarts.equals("before the hold")) {
            WholeNodes.VOTERS.forEach(nodes::stop);
            WholeNodes.VOTERS.forEach(nodes::start);
            append(Append.of(Event.of("Viewed", "page")));
        }
        long heldNanos = System.nanoTime();
        append(hold("seat:A1", time));

        if (restarts.equals("around the correction")) WholeNodes.VOTERS.forEach(nodes::stop);
        nodes.clockErrors.clear();
        if (restarts.equals("around the correction")) WholeNodes.VOTERS.forEach(nodes::start);

        awaitTotals(0, 1, 0, 0);
        assertThat(Duration.ofNanos(System.nanoTime() - heldNanos)).isGreaterThan(time.minusSeconds(1));
    }

    /** Only n1 can know of it, since n2 has lost its note. */
    @Test
    @Tag(WholeNodes.BY_TIMESTAMP)
    void alsoBeforeARestartedVoterHasHeardTheOthers() throws IOException {
        Duration time = Duration.ofSeconds(8);
        stepBackFor(time.plusSeconds(1));
        long heldNanos = System.nanoTime();
        append(hold("seat:A1", time));
        WholeNodes.VOTERS.forEach(nodes::stop);
        Files.delete(nodes.disk("n2").resolve("clock"));
        Files.delete(nodes.disk("n3").resolve("clock"));

        nodes.start("n1");
        nodes.clockErrors.clear();
        await(() -> ClockNote.in(nodes.disk("n1")).heldBackMillis() > -60_000);
        letTheClocksBeCompared();
        nodes.start("n2");
        letTheClocksBeCompared();
        nodes.start("n3");

        awaitTotals(0, 1, 0, 0);
        assertThat(Duration.ofNanos(System.nanoTime() - heldNanos)).isGreaterThan(time.minusSeconds(1));
    }

    private void stepBackFor(Duration time) {
        append(Append.of(Event.of("Viewed", "page")));
        // To a voter whose log is still empty the step is a correction, of which it keeps no note.
        for (String id : WholeNodes.VOTERS) await(() -> nodes.status(id).head().value() > 0);
        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.put(id, AN_HOUR.negated()));
        letPass(time);
        for (String id : WholeNodes.VOTERS)
            await(() -> ClockNote.in(nodes.disk(id)).agreed()
                    && ClockNote.in(nodes.disk(id)).heldBackMillis() < -60_000);
    }

    /** Nothing shows that a round has changed nothing. */
    private static void letTheClocksBeCompared() {
        letPass(Duration.ofMillis(1200));
    }

    private static void letPass(Duration time) {
        long untilNanos = System.nanoTime() + time.toNanos();
        await(() -> System.nanoTime() - untilNanos > 0);
    }

    private static Append hold(String seat, Duration time) {
        return Append.of(Event.of("Held", seat))
                .followedBy(FollowUp.after(time, Event.of("Released", seat, "released"))
                        .unless(Query.tagged(seat)));
    }

    private void stepTheClocks() {
        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.put(id, AN_HOUR));
    }

    private void letAnHourPass() {
        nodes.letPass(AN_HOUR);
    }

    private void awaitTotals(long pending, long committed, long dropped, long declined) {
        var expected = Map.of("pending", pending, "committed", committed, "dropped", dropped, "declined", declined);
        await(() ->
                WholeNodes.VOTERS.stream().allMatch(id -> totals(id).entrySet().containsAll(expected.entrySet())));
    }

    private Map<?, ?> totals(String id) {
        return (Map<?, ?>) Objects.requireNonNull(nodes.status(id).details().get("followUps"));
    }

    private String warnings(String id) {
        return String.valueOf(nodes.status(id).details().get("warnings"));
    }

    private AppendResult append(Append append) {
        return append(nodes.leader(), append);
    }

    private AppendResult append(String id, Append append) {
        return send(id, Group.of(append));
    }

    private AppendResult send(String id, Group group) {
        var answer = new AtomicReference<AppendResult>();
        await(() -> {
            answer.set(nodes.node(id).store().append(group, caller()).join().getFirst());
            return !(answer.get() instanceof AppendResult.Refused || answer.get() instanceof AppendResult.Unknown);
        });
        return Objects.requireNonNull(answer.get());
    }

    private List<StoredEvent> events(String tag) {
        var result = new AtomicReference<ReadResult>();
        await(() -> succeeds(leader().store()
                .read(Read.of(Selection.events(Query.tagged(tag))), caller())
                .thenAccept(result::set)));
        return Objects.requireNonNull(result.get()).first().events();
    }

    private KestrelNode leader() {
        return nodes.node(nodes.leader());
    }

    private static boolean succeeds(CompletableFuture<?> call) {
        return call.handle((_, failure) -> failure == null).join();
    }

    private static Caller caller() {
        return Caller.within(1, Duration.ofSeconds(5));
    }
}
