package io.kestrel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyState;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Closed keys and rule changes: beside events, and in runs of batches with no events that are long enough to fill memtables. */
final class ControlTraffic {
    private final RandomGenerator random;
    private final RandomTraffic names;
    private int batchesLeftInRun;

    ControlTraffic(RandomGenerator random, RandomTraffic names) {
        this.random = random;
        this.names = names;
    }

    /** For the next batch. There is at least one if that {@link #leavesEventsOut}. */
    List<ControlRecord> records(History history) {
        if (batchesLeftInRun > 0) batchesLeftInRun--;
        else if (random.nextInt(4) == 0) batchesLeftInRun = 1 + random.nextInt(random.nextBoolean() ? 2 : 12);
        int count = leavesEventsOut() ? 1 + random.nextInt(random.nextBoolean() ? 2 : 60) : random.nextInt(3);
        return Stream.generate(() -> record(history)).limit(count).toList();
    }

    boolean leavesEventsOut() {
        return batchesLeftInRun > 0;
    }

    private ControlRecord record(History history) {
        String name = "rule-" + random.nextInt(3);
        return switch (random.nextInt(30)) {
            case 0 -> new ControlRecord.RuleRemoved(name);
            case 1 ->
                new ControlRecord.RuleAdded(
                        new Rule(name, names.tag(), random.nextBoolean(), types(1), types(0), random.nextInt(100)));
            default ->
                new ControlRecord.KeyClosed(
                        names.newKey(),
                        new AppendResult.Declined(
                                reason(name), Position.of(history.head().position()), false));
        };
    }

    private AppendResult.Reason reason(String rule) {
        return switch (random.nextInt(3)) {
            case 0 -> new AppendResult.Abandoned();
            case 1 -> new AppendResult.BrokenLimit(random.nextInt(500), names.tag(), random.nextInt(-9, 9), 6);
            default -> new AppendResult.BrokenRule(rule, names.tag(), random.nextLong(), Long.MAX_VALUE);
        };
    }

    private List<String> types(int least) {
        return Stream.generate(names::type)
                .limit(random.nextInt(least, 3))
                .distinct()
                .toList();
    }

    /** Asks for the rules, a closed key, a balance and a page of tags. */
    void interrogate(IndexView view, History history) {
        History.Control expected = history.controlAt(view.end().chain());
        assertThat(view.end().closedKeys()).isEqualTo(expected.closedKeys());
        assertThat(view.end().rules().all()).isEqualTo(expected.rules());
        if (expected.closedKeys() > 0) {
            ControlRecord.KeyClosed closed = history.closedKeys.get(random.nextInt(expected.closedKeys()));
            assertThat(view.lookUp(closed.key())).as(closed.key()).isEqualTo(new KeyState.Closed(closed.answer()));
        }
        askABalance(view, history);
        if (random.nextInt(8) == 0) askForTags(view, history);
    }

    private void askABalance(IndexView view, History history) {
        String tag = names.tag();
        List<String> taken = types(1);
        List<String> returned = types(0);
        long after = random.nextBoolean() ? 0 : random.nextLong(history.origin.position(), view.head() + 1);
        long back = returned.isEmpty() ? 0 : count(history, returned, tag, after, view.head());
        assertThat(view.balance(tag, taken, returned, after))
                .as("%s less %s on %s after %d", taken, returned, tag, after)
                .isEqualTo(count(history, taken, tag, after, view.head()) - back);
    }

    private static long count(History history, List<String> types, String tag, long after, long through) {
        return history.matches(Query.of(new Query.Item(types, List.of(tag))), after, through, false)
                .count();
    }

    /** A page may also hold tags that came after the view, but it may skip none that came before. */
    private void askForTags(IndexView view, History history) {
        Comparator<String> byBytes = Comparator.comparing(tag -> tag.getBytes(UTF_8), Arrays::compareUnsigned);
        String prefix = List.of("seat:", "fan:1", "a", "s").get(random.nextInt(4));
        String after = random.nextBoolean() ? "" : names.tag();
        int limit = 1 + random.nextInt(20);
        List<String> page = view.tags(prefix, after, limit);
        assertThat(page).isSortedAccordingTo(byBytes).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(limit);
        assertThat(page).allMatch(tag -> tag.startsWith(prefix) && byBytes.compare(tag, after) > 0);
        assertThat(history.tags(view.head())
                        .filter(tag -> tag.startsWith(prefix) && byBytes.compare(tag, after) > 0)
                        .filter(tag -> page.size() < limit || byBytes.compare(tag, page.getLast()) <= 0))
                .isSubsetOf(page);
    }
}
