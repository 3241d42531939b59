package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.Condition;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Selection;
import io.kestrel.model.Settlement;
import io.kestrel.model.Settlement.Outcome;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.FollowUps;
import io.kestrel.node.declined.RuleForecasts;
import io.kestrel.node.state.AppliedBatches;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rules that decline follow-ups, on three whole nodes. */
class DeclinedFollowUpsTest {
    private static final Duration AT_ONCE = Duration.ofMillis(1);
    private static final Duration A_DAY = Duration.ofDays(1);

    /** No release here has the amount. */
    private static final Rule SPENDING =
            Rule.onPrefix("spending", "fan:", 1000, "Charged").less("Released").summing();

    @TempDir
    Path directory;

    private WholeNodes nodes;

    @BeforeEach
    void found() {
        nodes = new WholeNodes(directory);
        nodes.found();
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void aRuleThatWouldDeclinePendingOnesNamesThemThroughAnyNodeAndNeedsForce() {
        append(hold("A1", A_DAY), hold("A2", A_DAY), Append.of(Event.of("Paid", "hold:A1")));
        var change = RuleChange.set(SPENDING);

        for (String id : WholeNodes.VOTERS)
            assertThatThrownBy(() -> change(id, change))
                    .hasMessageContainingAll("force", "position 2 (it has no amount for fan:A2)")
                    .hasMessageNotContaining("position 1");
        assertThat(atRisk(SPENDING)).containsExactly(2L);

        change("n2", change.forced());
        // An application sets its rules at each start.
        change("n3", RuleChange.set(SPENDING));
        change("n1", RuleChange.remove(SPENDING.name()));
        // A late copy is answered as the first was.
        change("n1", change);
    }

    @Test
    void eachIsJudgedAfterThoseThatFallDueBeforeIt() {
        append(hold("A1", A_DAY.plusHours(2)), hold("A2", A_DAY), hold("A3", A_DAY.plusHours(1)));
        append(Append.of(Event.of("Returned", "show")));
        Rule quota = Rule.onTag("quota", "show", 10, "Held").less("Released");

        assertThat(atRisk(quota)).isEmpty();
        change("n1", RuleChange.set(quota));
        assertThatThrownBy(() -> change("n1", RuleChange.set(quota.less("Returned"))))
                .hasMessageContaining("of position 1 (it would take the balance of show to -1).");
    }

    @Test
    void aCheckGoesOnAtAnyNode() {
        append(IntStream.range(0, 700).mapToObj(seat -> hold("S" + seat, A_DAY)).toArray(Append[]::new));
        Rule fewReleases = Rule.onTag("few", "show", 100, "Released");

        assertThat(atRisk(fewReleases))
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(101, 700).boxed().toList());
        assertThatThrownBy(() -> change("n1", RuleChange.set(fewReleases))).hasMessageContaining("and more");
    }

    @Test
    void oneThatFiresDuringACheckCountsAgainstTheRest() {
        // They fill the first page, which so ends before any balance is judged.
        append(IntStream.range(0, 200).mapToObj(seat -> hold("S" + seat, A_DAY)).toArray(Append[]::new));
        Event spent = Event.of("Released", "fan:Ada").withAmount("fan:Ada", 5);
        Position late = append(Append.of(Event.of("Charged", "fan:Ada").withAmount("fan:Ada", 5))
                .followedBy(FollowUp.after(A_DAY.plusHours(1), spent)));
        append(Append.of(Event.of("Other")).followedBy(FollowUp.after(Duration.ofMillis(500), spent)));

        List<Long> named = pages((number, after) -> {
            if (number > 0) await(() -> releases() == 1);
            return followUps("n1").check(SPENDING, after, caller());
        });

        assertThat(named).hasSize(201).contains(late.value());
    }

    @Test
    void tagsThatDoNotFitInMemoryAreFollowedInSeveralPasses() {
        // Each seat has two releases that fall due far apart, and every tenth has only one hold.
        for (int round = 0; round < 2; round++) {
            String held = round == 0 ? "Held" : "Other";
            append(IntStream.range(0, 500)
                    .mapToObj(seat -> Append.of(Event.of(seat % 10 == 0 ? held : "Held", "seat:" + seat))
                            .followedBy(FollowUp.after(A_DAY, Event.of("Released", "seat:" + seat))))
                    .toArray(Append[]::new));
        }
        Rule rule = Rule.onPrefix("seats", "seat:", 2, "Held").less("Released");
        List<Long> expected =
                LongStream.range(0, 50).mapToObj(n -> 501 + 10 * n).toList();
        assertThat(atRisk(rule)).isEqualTo(expected);

        try (var small =
                new RuleForecasts(nodes.node("n1").state(), nodes.node("n1").workers(), 1024)) {
            assertThat(pages((_, after) -> small.page(rule, after, caller())))
                    .containsExactlyInAnyOrderElementsOf(expected)
                    .isNotEqualTo(expected);
        }
    }

    @Test
    void thoseThatAnEarlierReleaseDeclinedAreFoundInTheLog() throws IOException {
        change("n1", RuleChange.set(SPENDING));
        append(hold("A1", AT_ONCE), hold("A2", AT_ONCE));
        awaitUnsettled(2);
        List<Batch> backup = new ArrayList<>();
        for (Batch batch : stopAndBackUp()) {
            List<ControlRecord> withoutTheirRows = batch.controlRecords().stream()
                    .filter(record -> !(record instanceof ControlRecord.RowSet row
                            && row.key()[0] == 'f'
                            && row.key()[1] >= 3
                            && row.key()[1] <= 5))
                    .toList();
            backup.add(
                    batch.lastPosition() == 2 && batch.eventCount() == 0
                            ? Batch.seal(
                                    backup.getLast().head(),
                                    batch.term(),
                                    batch.timestampMillis(),
                                    List.of(),
                                    withoutTheirRows)
                            : batch);
        }

        nodes.restoreAll(backup);

        awaitUnsettled(2);
        await(() -> declined().unlisted() == 0);
        assertThat(declined().followUps()).hasSize(2);
        change("n1", RuleChange.remove(SPENDING.name()));
        assertThat(retry("n1", 2, false).outcome()).isEqualTo(Outcome.COMMITTED);
        dismiss(1);
        awaitUnsettled(0);
    }

    @Test
    void noHoldThatLacksAnAmountSlipsInBetweenTheCheckAndTheRule() {
        for (int round = 0; round < 40; round++) {
            Rule rule =
                    Rule.onTag("r" + round, "fan:R" + round, 1000, "Released").summing();
            KestrelNode leader = nodes.node(nodes.leader());
            var set = leader.administration()
                    .changeRule(RuleChange.set(rule), caller())
                    .exceptionally(_ -> Position.END);
            long held = append(hold("R" + round, A_DAY)).value();

            if (!set.join().equals(Position.END)) assertThat(set.join().value()).isLessThan(held);
        }
    }

    @Test
    void aDeclinedOneIsListedUntilOneOfManyRetriesCommitsIt() {
        declineReleasesOf("A1");
        DeclinedFollowUps.Entry listed = declined().followUps().getFirst();
        assertThat(listed.position().value()).isEqualTo(1);
        assertThat(listed.reason()).contains("spending", "no amount for fan:A1");
        assertThat(listed.tags()).contains("seat:A1");
        assertThat(retry("n1", 1, true).outcome()).isEqualTo(Outcome.DECLINED);

        change("n1", RuleChange.remove(SPENDING.name()));
        until(() -> nodes.node(nodes.leader()).administration().transferLeadership(null));
        List<CompletableFuture<Settlement>> rivals = IntStream.range(0, 9)
                .mapToObj(n -> CompletableFuture.supplyAsync(
                        () -> retry(WholeNodes.VOTERS.get(n % 3), 1, n % 2 == 0), Thread::startVirtualThread))
                .toList();

        assertThat(rivals.stream().map(CompletableFuture::join))
                .allMatch(answer -> answer.outcome() == Outcome.COMMITTED)
                .filteredOn(answer -> !answer.duplicate())
                .hasSizeLessThan(2);
        assertThat(releases()).isEqualTo(1);
        assertThat(dismiss(1).outcome()).isEqualTo(Outcome.COMMITTED);
        awaitUnsettled(0);
        assertThat(declined().followUps()).isEmpty();
    }

    @Test
    void aRetryJudgesItsUnlessAnewEvenIfItIsForced() {
        declineReleasesOf("A1");
        change("n1", RuleChange.remove(SPENDING.name()));
        append(Append.of(Event.of("Paid", "hold:A1")));

        assertThat(retry("n2", 1, true).outcome()).isEqualTo(Outcome.DROPPED);

        assertThat(releases()).isZero();
        awaitUnsettled(0);
    }

    @Test
    void laterEventsWithItsTagsAreListedAndNeedForce() {
        declineReleasesOf("A1");
        change("n1", RuleChange.remove(SPENDING.name()));
        for (int i = 0; i < 7; i++) append(Append.of(Event.of("Viewed", "show")));
        Position resold = append(Append.of(Event.of("Sold", "seat:A1")));

        Settlement refused = retry("n3", 1, false);

        assertThat(refused.outcome()).isEqualTo(Outcome.OVERTAKEN);
        assertThat(refused.later()).extracting(Settlement.LaterEvents::tag).containsExactly("seat:A1", "show");
        assertThat(refused.later().getFirst().latest()).containsExactly(new Settlement.LaterEvent(resold, "Sold"));
        assertThat(refused.later().getLast().count()).isEqualTo(7);
        assertThat(releases()).isZero();
        assertThat(retry("n3", 1, true).outcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aRestoredClusterKnowsWhichAreSettled() throws IOException {
        declineReleasesOf("A1", "A2", "A3");
        change("n1", RuleChange.remove(SPENDING.name()));
        retry("n1", 1, true);
        assertThat(dismiss(2)).returns(Outcome.DISMISSED, Settlement::outcome);
        awaitUnsettled(1);

        nodes.restoreAll(stopAndBackUp());

        awaitUnsettled(1);
        assertThat(retry("n1", 1, true).duplicate()).isTrue();
        assertThat(retry("n1", 2, true).outcome()).isEqualTo(Outcome.DISMISSED);
        assertThat(retry("n1", 3, true).outcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(releases()).isEqualTo(2);
        awaitUnsettled(0);
    }

    @Test
    void aPendingOneCanBeNeitherRetriedNorDismissed() {
        append(hold("A1", A_DAY));

        for (long position : new long[] {0, 1, Long.MAX_VALUE}) {
            assertThatThrownBy(() -> retry("n1", position, true)).isInstanceOf(InvalidRequestException.class);
            assertThatThrownBy(() -> dismiss(position)).hasMessageContaining("has no declined follow-up");
        }
    }

    private List<Batch> stopAndBackUp() {
        List<Batch> backup = new ArrayList<>();
        var batches = new AppliedBatches(nodes.node(nodes.leader()).state().applied(), ChainHead.EMPTY);
        while (batches.next() instanceof Batch batch) backup.add(batch);
        WholeNodes.VOTERS.forEach(nodes::stop);
        return backup;
    }

    private void declineReleasesOf(String... seats) {
        change("n1", RuleChange.set(SPENDING));
        for (String seat : seats) append(hold(seat, AT_ONCE));
        awaitUnsettled(seats.length);
    }

    private static Append hold(String seat, Duration time) {
        String[] tags = {"seat:" + seat, "hold:" + seat, "fan:" + seat, "show"};
        return Append.of(Event.of("Held", tags))
                .followedBy(
                        FollowUp.after(time, Event.of("Released", tags)).unless(Query.typeAndTags("Paid", tags[1])));
    }

    /** Each page is asked of the next node. */
    private List<Long> atRisk(Rule rule) {
        return pages(
                (number, after) -> followUps(WholeNodes.VOTERS.get(number % 3)).check(rule, after, caller()));
    }

    private static List<Long> pages(BiFunction<Integer, String, CompletableFuture<RuleViolations>> ask) {
        List<Long> positions = new ArrayList<>();
        String after = "";
        for (int pages = 0; pages == 0 || !after.isEmpty(); pages++) {
            String from = after;
            int number = pages;
            RuleViolations page = until(() -> ask.apply(number, from));
            page.followUps().forEach(found -> positions.add(found.position().value()));
            after = page.resumeAfter();
        }
        return positions;
    }

    private void awaitUnsettled(long count) {
        await(() -> WholeNodes.VOTERS.stream()
                .allMatch(id -> nodes.status(id).details().get("followUps") instanceof Map<?, ?> totals
                        && Objects.equals(totals.get("unsettled"), count)));
    }

    private DeclinedFollowUps declined() {
        return until(() -> followUps("n2").declined(Position.START, caller()));
    }

    private Settlement retry(String id, long position, boolean force) {
        return until(() -> followUps(id).retry(Position.of(position), force, null, caller()));
    }

    private Settlement dismiss(long position) {
        return until(() -> followUps("n2").dismiss(Position.of(position), null, caller()));
    }

    private void change(String id, RuleChange change) {
        until(() -> nodes.node(id).administration().changeRule(change, caller()));
    }

    private int releases() {
        Read read = Read.of(Selection.events(Query.ofTypes("Released")));
        return until(() -> nodes.node("n1").store().read(read, caller()))
                .first()
                .events()
                .size();
    }

    private Position append(Append... members) {
        var group = new Group(Condition.NONE, List.of(members));
        var answer = new AtomicReference<AppendResult>();
        await(() -> {
            answer.set(nodes.node(nodes.leader())
                    .store()
                    .append(group, caller())
                    .join()
                    .getLast());
            return answer.get() instanceof AppendResult.Committed;
        });
        return ((AppendResult.Committed) Objects.requireNonNull(answer.get())).last();
    }

    private FollowUps followUps(String id) {
        return nodes.node(id).administration().followUps();
    }

    /** Until it is answered, or is invalid. */
    private static <T> T until(Supplier<CompletableFuture<T>> call) {
        List<T> answer = new ArrayList<>();
        await(() -> {
            try {
                return answer.add(call.get().join());
            } catch (CompletionException failure) {
                if (Causes.unwrap(failure) instanceof UnavailableException) return false;
                throw (RuntimeException) Causes.unwrap(failure);
            }
        });
        return answer.getFirst();
    }

    private static Caller caller() {
        return Caller.within(1, Duration.ofSeconds(5));
    }
}
