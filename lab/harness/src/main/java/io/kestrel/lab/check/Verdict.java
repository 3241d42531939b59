package io.kestrel.lab.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** How often each promise was checked and broken, and what the history held. Any thread may add to it. */
public final class Verdict {
    private static final int EXAMPLES_KEPT = 5;
    private static final int LONGEST_EXAMPLE = 3_000;

    private final Map<Promise, Score> scores = new EnumMap<>(Promise.class);
    private final Map<String, LongAdder> tallies = new ConcurrentHashMap<>();

    private record Score(LongAdder checks, AtomicLong violations, Queue<String> examples) {}

    public Verdict() {
        for (Promise promise : Promise.values()) {
            scores.put(promise, new Score(new LongAdder(), new AtomicLong(), new ConcurrentLinkedQueue<>()));
        }
    }

    public boolean passed() {
        return broken().isEmpty();
    }

    public List<Promise> broken() {
        return scores.keySet().stream()
                .filter(promise -> score(promise).violations().get() > 0)
                .toList();
    }

    public long violationsOf(Promise promise) {
        return score(promise).violations().get();
    }

    /** Adds another run's figures to these. */
    public void add(Verdict other) {
        other.scores.forEach((promise, theirs) -> {
            score(promise).checks().add(theirs.checks().sum());
            score(promise).violations().addAndGet(theirs.violations().get());
            score(promise).examples().addAll(theirs.examples());
        });
        other.tallies.forEach((what, count) -> tally(what, count.sum()));
    }

    public String report() {
        var text = new StringBuilder();
        new TreeMap<>(tallies).forEach((what, count) -> text.append("  %-44s %,14d%n".formatted(what, count.sum())));
        text.append('\n');
        scores.forEach((promise, score) -> {
            long checks = score.checks().sum();
            String result = score.violations().get() > 0
                    ? "BROKEN %,d times".formatted(score.violations().get())
                    : checks > 0 ? "held" : "not exercised";
            text.append("  %-11s %-32s %,14d checks  %s%n".formatted(promise.source(), promise, checks, result));
        });
        for (Promise promise : broken()) {
            text.append("%n%s (%s): %s%n".formatted(promise, promise.source(), promise.wording()));
            score(promise)
                    .examples()
                    .forEach(example -> text.append("  - ").append(example).append('\n'));
        }
        return text.toString();
    }

    void require(Promise promise, boolean held, Supplier<String> evidence) {
        Score score = score(promise);
        score.checks().increment();
        if (!held && score.violations().incrementAndGet() <= EXAMPLES_KEPT)
            score.examples().add(evidence.get());
    }

    public void tally(String what, long count) {
        tallies.computeIfAbsent(what, _ -> new LongAdder()).add(count);
    }

    /** The sum of the tallies whose names begin with {@code prefix}. */
    public long tallied(String prefix) {
        return tallies.entrySet().stream()
                .filter(tally -> tally.getKey().startsWith(prefix))
                .mapToLong(tally -> tally.getValue().sum())
                .sum();
    }

    static String show(Object value) {
        try {
            String json = History.JSON.writeValueAsString(value);
            return json.length() <= LONGEST_EXAMPLE ? json : json.substring(0, LONGEST_EXAMPLE) + "…";
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Score score(Promise promise) {
        return Objects.requireNonNull(scores.get(promise));
    }
}
