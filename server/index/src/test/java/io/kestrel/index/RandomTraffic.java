package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Amounts;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Newest;
import io.kestrel.model.Query;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Events and questions that lean on the awkward cases: hot and rare names, names that extend each other, odd bytes. */
final class RandomTraffic {
    static final long START_MILLIS = 1_800_000_000_000L;

    private static final List<String> AWKWARD_NAMES = List.of(
            "a",
            "a\0",
            "a\0\0",
            "ab",
            "\0",
            "\1\2",
            "A",
            "é",
            "e\u0301",
            "\uD83C\uDFAB",
            "\uFFFF",
            "x".repeat(1024),
            "x".repeat(1023) + "y");

    private final RandomGenerator random;
    private final int typeCount;
    private long keyNumber;
    private boolean hasAmounts;
    private @Nullable ControlTraffic control;

    RandomTraffic(RandomGenerator random, int typeCount) {
        this.random = random;
        this.typeCount = typeCount;
    }

    /** From now on it also closes keys and changes rules, and asks about those. Until then it draws nothing for them. */
    RandomTraffic withControlRecords() {
        control = new ControlTraffic(random, this);
        return this;
    }

    /** The same for amounts and their sums. */
    void withAmounts() {
        hasAmounts = true;
    }

    Batch commitTo(History history) {
        List<ControlRecord> records = control == null ? List.of() : control.records(history);
        if (control != null && control.leavesEventsOut()) return history.commit(Map.of(), records);
        Map<String, List<Event>> appends = new LinkedHashMap<>();
        for (int n = 1 + random.nextInt(random.nextInt(20) == 0 ? 100 : 5); n > 0; n--) {
            appends.put(
                    newKey(),
                    Stream.generate(this::event).limit(1 + random.nextInt(3)).toList());
        }
        return history.commit(appends, records);
    }

    private Event event() {
        Event event = Event.of(
                type(), Stream.generate(this::tag).limit(random.nextInt(5)).toList(), Data.EMPTY);
        for (String tag : event.tags()) {
            if (hasAmounts && !tag.equals("show:0") && random.nextInt(4) > 0)
                event = event.withAmount(
                        tag, random.nextBoolean() ? random.nextInt(3) : Amounts.MOST - random.nextInt(3));
        }
        return event;
    }

    String type() {
        return switch (random.nextInt(20)) {
            case 0 -> awkwardName();
            case 1, 2, 3, 4, 5, 6, 7, 8 -> "Type" + random.nextInt(typeCount);
            default -> "Type" + random.nextInt(2);
        };
    }

    String tag() {
        return switch (random.nextInt(10)) {
            case 0 -> awkwardName();
            case 1, 2, 3, 4 -> "show:" + random.nextInt(3);
            case 5, 6, 7 -> "fan:" + random.nextInt(40);
            default -> "seat:" + random.nextInt(2000);
        };
    }

    private String awkwardName() {
        return AWKWARD_NAMES.get(random.nextInt(AWKWARD_NAMES.size()));
    }

    String newKey() {
        long number = keyNumber++;
        return switch (random.nextInt(12)) {
            case 0 -> "order-" + number;
            case 1 -> number + "\0" + "k".repeat(random.nextInt(4) == 0 ? 1000 : 3);
            case 2 -> new UUID(random.nextLong(), number).toString();
            case 3 -> timedKey(START_MILLIS + number, number).toUpperCase(Locale.ROOT);
            case 4 -> timedKey(START_MILLIS + random.nextLong(-5000, 5000), number);
            case 5 -> timedKey(random.nextLong(1L << 48), number);
            default -> timedKey(START_MILLIS + number, number);
        };
    }

    static String timedKey(long millis, long unique) {
        return new UUID((millis << 16) | 0x7ABC, unique | Long.MIN_VALUE).toString();
    }

    Query query() {
        int items = random.nextInt(3) > 0 ? 1 : random.nextInt(5);
        return new Query(Stream.generate(this::item).limit(items).toList());
    }

    private Query.Item item() {
        List<String> types = Stream.generate(() -> random.nextInt(20) == 0 ? "NeverUsed" : type())
                .limit(random.nextInt(4))
                .toList();
        return new Query.Item(
                types,
                Stream.generate(this::tag)
                        .limit(random.nextBoolean() ? 1 : random.nextInt(4))
                        .toList());
    }

    /** Asks the view a count, a search and two keys, and compares each answer with a scan of the history. */
    void interrogate(IndexView view, History history) {
        Query query = query();
        long after = random.nextInt(3) == 0 ? 0 : position(view, history);
        long through = random.nextBoolean() ? Long.MAX_VALUE : position(view, history);
        long end = Math.min(through, view.head());
        boolean backwards = random.nextBoolean();
        int limit = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(4);

        long[] matches = history.matches(query, after, end, backwards).toArray();
        Supplier<String> question = () -> query + " in (" + after + ", " + through + "] as of " + view.head();
        assertThat(view.count(query, after, through)).as(question).isEqualTo(matches.length);
        assertThat(view.find(query, after, through, backwards, limit))
                .as(question)
                .isEqualTo(Arrays.copyOf(matches, Math.min(limit, matches.length)));
        Newest newest = view.newest(query, after, through);
        long last = Arrays.stream(matches).max().orElse(0);
        assertThat(newest == null ? 0 : newest.position().value()).as(question).isEqualTo(last);
        if (newest != null && !(newest.type().isEmpty() && (query.matchesEverything() || history.hasUncodedTypes())))
            assertThat(newest.type()).as(question).isEqualTo(history.typeAt(last));

        query.items().stream()
                .flatMap(item -> item.tags().stream())
                .findFirst()
                .ifPresent(tag -> SummaryCheck.require(view, history, tag, after));

        for (int i = 0; hasAmounts && i < 3; i++) {
            String tag = tag();
            List<String> types = item().types();
            assertThat(view.sum(tag, types, after, through))
                    .as(() -> tag + types + " in (" + after + ", " + through + "] as of " + view.head())
                    .isEqualTo(history.sum(tag, types, after, end));
        }
        if (control != null) control.interrogate(view, history);
        if (history.keys.isEmpty()) return;
        String key = history.keys.get(random.nextInt(history.keys.size()));
        if (key.startsWith("order-") && history.lookUp(key, view.head()) != null)
            assertThat(view.keys("order-", key.substring(6, 7), history.keys.size() + history.closedKeys.size()))
                    .contains(key)
                    .doesNotHaveDuplicates()
                    .allMatch(found -> found.startsWith(key.substring(0, 7)));
        for (String asked : List.of(key, key.toLowerCase(Locale.ROOT), key.substring(1))) {
            // A near miss may spell a closed key, which an earlier view is free to know of.
            if (history.hasClosed(asked)) continue;
            assertThat(view.lookUp(asked)).as(asked).isEqualTo(history.lookUp(asked, view.head()));
        }
    }

    private long position(IndexView view, History history) {
        long anchor = switch (random.nextInt(4)) {
            case 0 -> view.memoryStart();
            case 1 -> view.head() - random.nextInt(100);
            default -> random.nextLong(history.origin.position(), view.head() + 1);
        };
        return Math.max(0, anchor + random.nextInt(-1, 2));
    }
}
