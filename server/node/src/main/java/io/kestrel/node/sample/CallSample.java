package io.kestrel.node.sample;

import io.kestrel.model.TopReport;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * A random sample of one period's calls. It takes the first ones all, then one in two, one in four and so on, and counts each
 * for those that it passed over. So a quiet node's figures are exact, and the work grows with the logarithm of the traffic.
 */
final class CallSample {
    /** About so many of a larger append's tags are drawn. Of a read's, only the first so many count. */
    static final int MOST_TAGS_A_CALL = 64;

    private static final int CALLS_AT_EACH_WEIGHT = 2048;
    private static final int MOST_TAGS = 2048;

    /** A tag that one call in a million carries may be drawn once, and would then seem to be as busy as that call's weight. */
    private static final int LEAST_DRAWS_FOR_AN_ESTIMATE = 5;

    private static final class TokenCounts {
        long appends;
        long bytes;
        long reads;
    }

    private static final class TagCounts {
        long events;
        long reads;
        int draws;
        int lastDraw;
        boolean isEstimate;

        boolean isKnown() {
            return !isEstimate || draws >= LEAST_DRAWS_FOR_AN_ESTIMATE;
        }

        long total() {
            return events + reads;
        }
    }

    private final RandomGenerator random;
    private final Map<String, TokenCounts> tokens = new HashMap<>();
    private final Map<String, TagCounts> tags = new HashMap<>();
    private int calls;

    /** Counts independent choices: of a call, or of an event in a call that was sure to be taken. */
    private int draws;

    private volatile int nextWeight = 1;

    /** @param random any thread may use it */
    CallSample(RandomGenerator random) {
        this.random = random;
    }

    /** For how many calls this one is to count, or 0 if it is passed over. */
    int draw() {
        int weight = nextWeight;
        return random.nextInt(weight) == 0 ? weight : 0;
    }

    synchronized void addAppend(String token, FlatGroup group, int weight) {
        TokenCounts counts = beginCall(token);
        counts.appends += (long) weight * group.members();
        counts.bytes += (long) weight * group.length();
        int oneIn = Math.max(1, Math.ceilDiv(group.tagCount(), MOST_TAGS_A_CALL));
        long tagWeight = (long) weight * oneIn;
        for (int member = 0; member < group.members(); member++) {
            for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
                if (random.nextInt(oneIn) != 0) continue;
                if (weight == 1) draws++;
                for (int tag = 0; tag < group.tags(event); tag++)
                    countsOf(group.text(group.tag(event, tag)), tagWeight).events += tagWeight;
            }
        }
    }

    synchronized void addRead(String token, List<String> named, int weight) {
        beginCall(token).reads += weight;
        named.stream().distinct().forEach(tag -> countsOf(tag, weight).reads += weight);
    }

    synchronized TopReport report(String node, Duration period) {
        double seconds = period.toNanos() / 1e9;
        return new TopReport(
                tokens.entrySet().stream()
                        .map(token -> new TopReport.Token(
                                token.getKey(),
                                Math.round(token.getValue().appends / seconds),
                                Math.round(token.getValue().bytes / seconds),
                                Math.round(token.getValue().reads / seconds)))
                        .toList(),
                tags.entrySet().stream()
                        .filter(tag -> tag.getValue().isKnown())
                        .map(tag -> new TopReport.Tag(
                                tag.getKey(),
                                Math.round(tag.getValue().events / seconds),
                                Math.round(tag.getValue().reads / seconds)))
                        .toList(),
                List.of(node),
                List.of());
    }

    private TokenCounts beginCall(String token) {
        draws++;
        if (++calls % CALLS_AT_EACH_WEIGHT == 0) nextWeight = 1 << (calls / CALLS_AT_EACH_WEIGHT);
        return tokens.computeIfAbsent(token, _ -> new TokenCounts());
    }

    private TagCounts countsOf(String tag, long weight) {
        if (tags.size() >= MOST_TAGS) dropQuieterHalf();
        TagCounts counts = tags.computeIfAbsent(tag, _ -> new TagCounts());
        counts.isEstimate |= weight > 1;
        if (counts.lastDraw != draws) counts.draws++;
        counts.lastDraw = draws;
        return counts;
    }

    private void dropQuieterHalf() {
        long median =
                tags.values().stream().mapToLong(TagCounts::total).sorted().toArray()[tags.size() / 2];
        tags.values().removeIf(counts -> counts.total() <= median);
    }
}
