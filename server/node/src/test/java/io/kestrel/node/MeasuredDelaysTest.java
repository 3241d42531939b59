package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import io.kestrel.node.delay.ElapsedTime;
import io.kestrel.node.state.AppliedBatches;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds on three whole nodes whose wall clocks are wrong. Measured time is skipped, not waited for. */
@Tag("slow")
class MeasuredDelaysTest {
    private static final Duration HOLD = Duration.ofHours(10);

    /** Far more than a test takes. */
    private static final Duration SLACK = Duration.ofMinutes(10);

    @TempDir
    Path directory;

    private WholeNodes nodes;

    @BeforeEach
    void prepare() {
        nodes = new WholeNodes(directory);
    }

    @AfterEach
    void stop() {
        nodes.close();
    }

    @Test
    void stepsThatAreBelievedReleaseNoHold() {
        nodes.found();
        hold("A1", HOLD);

        moveTheLogsTime(HOLD.multipliedBy(2));

        assertEndsAfter(HOLD, "A1");
    }

    @Test
    void aHoldEndsWhileTheLogIsAheadOfTheClocks() {
        setClocks(Duration.ofDays(1));
        nodes.found();
        nodes.sellThrough("n1", "seat:Z1");
        setClocks(Duration.ZERO);

        hold("A1", HOLD);

        assertEndsAfter(HOLD, "A1");
    }

    @Test
    void anIdleLogKeepsTheTimeThroughARestartOfEveryVoter() {
        nodes.found();
        hold("A1", HOLD);
        letPassOnTheIdleLog(HOLD.dividedBy(2));

        WholeNodes.VOTERS.forEach(nodes::stop);
        nodes.letPass(HOLD);
        WholeNodes.VOTERS.forEach(nodes::start);

        assertEndsAfter(HOLD.dividedBy(2), "A1");
    }

    @ParameterizedTest
    @ValueSource(ints = {EntryFormat.EXTENDED_RECORDS, EntryFormat.ELAPSED_TIME})
    void afterARestoreAHoldHasTheTimeThatItHadLeft(int formatOfBackup) throws IOException {
        nodes.format = formatOfBackup;
        nodes.found();
        hold("A1", HOLD);
        if (formatOfBackup == EntryFormat.ELAPSED_TIME) letPassOnTheIdleLog(HOLD.dividedBy(2));
        else moveTheLogsTime(HOLD.dividedBy(2));
        List<Batch> backup = batchesOf(nodes.leader());
        WholeNodes.VOTERS.forEach(nodes::stop);

        nodes.format = EntryFormat.ELAPSED_TIME;
        setClocks(Duration.ofDays(3));
        nodes.restoreAll(backup);

        assertEndsAfter(HOLD.dividedBy(2), "A1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldKeepsWhatItHasLeftWhenTheFormatMoves(boolean followsAnOutage) {
        nodes.format = EntryFormat.EXTENDED_RECORDS;
        nodes.found();
        hold("A1", HOLD);
        moveTheLogsTime(HOLD.dividedBy(2));
        if (followsAnOutage) {
            long downMillis = System.currentTimeMillis() + HOLD.dividedBy(2).toMillis();
            WholeNodes.VOTERS.forEach(nodes::stop);
            setClocks(HOLD.dividedBy(2).plusHours(3));
            for (String id : WholeNodes.VOTERS) ClockNote.ofAnEarlierBoot(nodes.disk(id), downMillis);
            WholeNodes.VOTERS.forEach(nodes::start);
        }
        assertThat(hasEnded("A1")).isFalse();
        assertThat(loggedMillis(nodes.leader())).isZero();

        nodes.format = EntryFormat.ELAPSED_TIME;
        for (String id : WholeNodes.VOTERS) {
            nodes.stop(id);
            nodes.start(id);
            await(() -> nodes.status(id).ready());
        }
        await(() -> loggedMillis(nodes.leader()) > 0);
        moveTheLogsTime(Duration.ofDays(2));

        assertEndsAfter(HOLD.dividedBy(2), "A1");
    }

    /** A leader sees a consumer's nacks only once it is used, and a step that came before the clock began would count. */
    @Test
    void theClockBeginsWithTheFormatIfAnUnusedConsumerHasANack() {
        nodes.format = EntryFormat.EXTENDED_RECORDS;
        nodes.found();
        Consumers consumers = nodes.node(nodes.leader()).store().consumers();
        nodes.sellThrough(nodes.leader(), "seat:A1");
        ScriptedNode.answerTo(() -> consumers.put(ConsumerDefinition.of("mail", Query.ALL), "key", caller()));
        await(() -> ScriptedNode.answerTo(() -> {
            List<String> receipts = consumers.receive("mail", 1, Duration.ofMillis(100), caller()).messages().stream()
                    .map(message -> message.receipt().token())
                    .toList();
            return !receipts.isEmpty()
                    && consumers
                            .settle("mail", receipts, Nack.failed("down", HOLD), caller())
                            .isEmpty();
        }));

        WholeNodes.VOTERS.forEach(nodes::stop);
        nodes.format = EntryFormat.ELAPSED_TIME;
        WholeNodes.VOTERS.forEach(nodes::start);

        await(() -> loggedMillis(nodes.leader()) > 0);
        ElapsedTime first = batchesOf(nodes.leader()).stream()
                .map(ElapsedTime::in)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        assertThat(first.awaitedMillis() - first.millis()).isGreaterThan(HOLD.toMillis());
    }

    /** The skipped time is logged before each fault, so all that the faults may add is within the slack. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void noHoldIsEarlyOrLongLateThroughRandomStepsAndLeaders(long seed) {
        var random = new SplittableRandom(seed);
        nodes.found();
        Map<String, Integer> lastHours = new TreeMap<>();
        hold("throughout", Duration.ofDays(9));
        for (int hour = 0; hour < 12; hour++) {
            int wholeHours = random.nextInt(4);
            hold("A" + hour, Duration.ofHours(wholeHours + 1).minus(SLACK));
            lastHours.put("A" + hour, hour + wholeHours);
            letPassOnTheIdleLog(Duration.ofHours(1));
            for (String id : WholeNodes.VOTERS)
                nodes.clockErrors.put(id, Duration.ofMinutes(random.nextInt(-3000, 3000)));
            if (random.nextBoolean()) setClocks(Duration.ofMinutes(random.nextInt(-3000, 3000)));
            confirmClocks();
            String leader = nodes.leader();
            if (random.nextInt(4) == 0) {
                nodes.stop(leader);
                nodes.start(leader);
            } else {
                await(() -> nodes.node(nodes.leader())
                        .administration()
                        .transferLeadership(null)
                        .handle((_, failure) -> failure == null)
                        .join());
            }

            int now = hour;
            assertThat(ended())
                    .containsExactlyInAnyOrderElementsOf(lastHours.keySet().stream()
                            .filter(seat -> lastHours.getOrDefault(seat, 0) <= now)
                            .toList());
        }
    }

    /** An export may end with any batch, and its import goes by the timestamps. */
    @Test
    void theFirstEventAfterAStepCommitsWithTheTimeThatWasNotMeasured() {
        nodes.found();
        hold("A1", HOLD);
        long halfwayMillis = System.currentTimeMillis() + HOLD.toMillis();

        moveTheLogsTime(HOLD.multipliedBy(2));

        assertThat(batchesOf("n1").stream()
                        .filter(batch -> batch.eventCount() > 0 && batch.head().timestampMillis() > halfwayMillis)
                        .findFirst())
                .hasValueSatisfying(batch -> assertThat(ElapsedTime.in(batch)).isNotNull());
    }

    /** So a program that compares the two timestamps sees no early release because two leaders' clocks differ a little. */
    @Test
    void aReleaseWaitsForTimestampsThatAreSlightlyBehind() {
        nodes.found();
        Duration time = Duration.ofMillis(900);
        hold("A1", time);

        nodes.letPass(time);

        await(() -> events("A1").size() == 2);
        assertThat(Duration.between(
                        events("A1").getFirst().timestamp(),
                        events("A1").getLast().timestamp()))
                .isGreaterThanOrEqualTo(time);
    }

    private void assertEndsAfter(Duration left, String seat) {
        assertThat(hasEnded(seat)).isFalse();
        letPassOnTheIdleLog(left.minus(SLACK));
        assertThat(hasEnded(seat)).isFalse();
        letPassOnTheIdleLog(SLACK.multipliedBy(2));
        assertThat(hasEnded(seat)).isTrue();
    }

    private void letPassOnTheIdleLog(Duration time) {
        await(() -> loggedMillis(nodes.leader()) > 0);
        long before = loggedMillis(nodes.leader());
        nodes.letPass(time);
        for (String id : WholeNodes.VOTERS) await(() -> loggedMillis(id) >= before + time.toMillis());
    }

    private List<Batch> batchesOf(String id) {
        List<Batch> all = new ArrayList<>();
        var batches = new AppliedBatches(nodes.node(id).state().applied(), ChainHead.EMPTY);
        while (batches.next() instanceof Batch batch) all.add(batch);
        return all;
    }

    private long loggedMillis(String id) {
        return nodes.node(id).state().indexed().current() instanceof IndexView view
                        && ElapsedTime.in(view) instanceof ElapsedTime reading
                ? reading.millis()
                : 0;
    }

    private void moveTheLogsTime(Duration ahead) {
        setClocks(ahead);
        long leastMillis = System.currentTimeMillis() + ahead.toMillis();
        await(() -> {
            confirmClocks();
            nodes.sellThrough("n1", "seat:" + UUID.randomUUID());
            return nodes.node("n1").state().applied().head().timestampMillis() >= leastMillis;
        });
    }

    private void setClocks(Duration ahead) {
        WholeNodes.VOTERS.forEach(id -> nodes.clockErrors.put(id, ahead));
    }

    private void confirmClocks() {
        await(() -> nodes.node("n1")
                .administration()
                .confirmClock()
                .handle((_, failure) -> failure == null)
                .join());
    }

    private boolean hasEnded(String seat) {
        return ended().contains(seat);
    }

    /** Follow-ups end in their order, so once a new one has, all have that were due. */
    private List<String> ended() {
        String marker = "marker:" + UUID.randomUUID();
        append(marker, FollowUp.after(Duration.ofMillis(1), Event.of("Released", marker)));
        await(() -> events(marker).size() == 2);
        return events("released").stream()
                .map(stored -> stored.event().tags().getFirst())
                .toList();
    }

    private void hold(String seat, Duration time) {
        append(seat, FollowUp.after(time, Event.of("Released", seat, "released")));
    }

    private void append(String tag, FollowUp followUp) {
        Group group =
                Group.of(Append.of(Event.of("Held", tag)).followedBy(followUp).withKey(tag));
        await(() -> nodes.node(nodes.leader())
                        .store()
                        .append(group, caller())
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }

    private List<StoredEvent> events(String tag) {
        List<StoredEvent> found = new ArrayList<>();
        await(() -> nodes.node(nodes.leader())
                .store()
                .read(Read.of(Selection.events(Query.tagged(tag))), caller())
                .thenAccept(result -> found.addAll(result.first().events()))
                .handle((_, failure) -> failure == null)
                .join());
        return found;
    }

    private static Caller caller() {
        return Caller.within(1, Duration.ofSeconds(3));
    }
}
