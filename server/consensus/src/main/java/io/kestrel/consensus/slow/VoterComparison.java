package io.kestrel.consensus.slow;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the voters' vitals at one moment. A voter is slow only if, in each of the last three seconds, it was several times slower
 * than a majority was in its worst. Load, or a machine that all share, raises the majority's worst second long before it raises one
 * voter's best. And since it takes a majority, only a minority can be slow in any one part.
 *
 * @param vitals by voter, without those that are silent or have just started
 * @param areApart whether two voters are known to be in different zones. Their least round trip is then distance, and no fault.
 */
public record VoterComparison(int voterCount, Map<String, Vitals> vitals, BiPredicate<String, String> areApart) {
    private static final int TIMES_SLOWER = 4;

    /** The same, with distance counted as any other delay. */
    public VoterComparison withDistance() {
        return new VoterComparison(voterCount, vitals, (_, _) -> false);
    }

    /** Null unless that voter is slow. */
    @Nullable
    Slowness slownessOf(String voter) {
        if (!(vitals.get(voter) instanceof Vitals own)) return null;
        // Whoever took over its work would be as busy.
        if (!own.busy() && slownessOf(voter, SlowPart.PROCESSOR) instanceof Slowness processor) return processor;
        for (SlowPart part : List.of(SlowPart.DISK, SlowPart.LINK)) {
            // Each of these waits includes some for the processor.
            if (slownessOf(voter, part) instanceof Slowness found
                    && found.waitMicros() > TIMES_SLOWER * own.processor().worstMicros()) return found;
        }
        return null;
    }

    private @Nullable Slowness slownessOf(String voter, SlowPart part) {
        if (!(waitOf(voter, part) instanceof WaitRange own)) return null;
        Map<String, Long> quicker = new TreeMap<>();
        vitals.forEach((other, theirs) -> {
            if (!(waitOf(other, part) instanceof WaitRange wait)) return;
            // Two voters that stand still together find their link quick, and the third one's slow.
            long worstMicros = Math.max(wait.worstMicros(), theirs.processor().worstMicros());
            if (own.bestMicros() >= TIMES_SLOWER * worstMicros && own.bestMicros() >= worstMicros + part.marginMicros)
                quicker.put(other, worstMicros);
        });
        return nthLeast(quicker.values().stream(), majority()) instanceof Long othersMicros
                ? new Slowness(part, own.bestMicros(), othersMicros, quicker.keySet())
                : null;
    }

    /** Null if it is not known. That of the link is the round trip to the nearest majority, which a commit would take. */
    public @Nullable WaitRange waitOf(String voter, SlowPart part) {
        if (!(vitals.get(voter) instanceof Vitals own)) return null;
        return switch (part) {
            case PROCESSOR -> own.processor();
            case DISK -> own.disk();
            case LINK -> toMajority(voter);
        };
    }

    private @Nullable WaitRange toMajority(String voter) {
        List<WaitRange> links = vitals.keySet().stream()
                .flatMap(other -> Stream.ofNullable(between(voter, other)))
                .toList();
        return nthLeast(links.stream().map(WaitRange::bestMicros), majority() - 1) instanceof Long best
                        && nthLeast(links.stream().map(WaitRange::worstMicros), majority() - 1) instanceof Long worst
                ? new WaitRange(best, worst)
                : null;
    }

    /** Each calls the other on a connection of its own, and a leader needs both. */
    private @Nullable WaitRange between(String one, String other) {
        if (!(Objects.requireNonNull(vitals.get(one)).links().get(other) instanceof Vitals.RoundTrip out)
                || !(Objects.requireNonNull(vitals.get(other)).links().get(one) instanceof Vitals.RoundTrip back))
            return null;
        long distanceMicros = areApart.test(one, other) ? Math.min(out.leastMicros(), back.leastMicros()) : 0;
        return out.recent().max(back.recent()).minus(distanceMicros);
    }

    int majority() {
        return voterCount / 2 + 1;
    }

    private static @Nullable Long nthLeast(Stream<Long> values, int n) {
        return n == 0 ? null : values.sorted().skip(n - 1).findFirst().orElse(null);
    }
}
