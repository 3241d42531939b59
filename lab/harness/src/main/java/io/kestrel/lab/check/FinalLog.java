package io.kestrel.lab.check;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** The log as it stood at the end. Since a committed event never changes, every earlier answer can be judged by it. */
final class FinalLog {
    private static final Longs NONE = new Longs();
    private static final int WORTH_REMEMBERING = 200;

    private final Longs digests = new Longs();
    private final Longs timestamps = new Longs();
    private final Map<String, Longs> byType = new HashMap<>();
    private final Map<String, Longs> byTag = new HashMap<>();
    private final Map<Filter.Term, Longs> rememberedTerms = new ConcurrentHashMap<>();

    /** For each tag and type: at each position that has an amount, the sum through there. */
    private final Map<String, Map<String, NavigableMap<Long, Long>>> sums = new HashMap<>();

    private final Longs everything = new Longs();
    private final PositionTable byDigest;

    FinalLog(History history, Verdict verdict) {
        history.forEachLogged(event -> add(event, verdict));
        byDigest = new PositionTable(digests.size());
    }

    /** Makes the events after {@code earlierEvents} findable. Those before are others' and may well be alike. */
    void identifyEvents(long earlierEvents, Verdict verdict) {
        for (long position = earlierEvents + 1; position <= end(); position++) {
            long here = position;
            long earlier = byDigest.putIfAbsent(digestAt(position), position);
            verdict.require(Promise.ONCE, earlier == 0, () -> "the event at " + earlier + " is there again at " + here);
        }
    }

    long end() {
        return digests.size();
    }

    /** 0 if no such event was committed. */
    long positionOf(long digest) {
        return byDigest.get(digest);
    }

    Set<String> tags() {
        return byTag.keySet();
    }

    /** The positions in (after, through] that match, ascending. */
    long[] matches(Filter filter, long after, long through) {
        List<Longs> terms = postings(filter);
        if (terms.size() == 1) return terms.getFirst().between(after, through).toArray();
        return terms.stream()
                .flatMapToLong(term -> term.between(after, through))
                .sorted()
                .distinct()
                .toArray();
    }

    /** The first or last {@code most} matches in (after, through], in the order in which they are read. */
    long[] matches(Filter filter, long after, long through, boolean backwards, int most) {
        var found = new TreeSet<Long>();
        for (Longs term : postings(filter)) {
            int from = term.countThrough(after);
            int until = term.countThrough(through);
            for (int i = 0; i < Math.min(most, until - from); i++)
                found.add(term.get(backwards ? until - 1 - i : from + i));
        }
        return (backwards ? found.descendingSet() : found)
                .stream().limit(most).mapToLong(Long::longValue).toArray();
    }

    long count(Filter filter, long after, long through) {
        List<Longs> terms = postings(filter);
        if (terms.size() > 1) return matches(filter, after, through).length;
        return Math.max(
                0, terms.getFirst().countThrough(through) - terms.getFirst().countThrough(after));
    }

    /** For a filter on one tag whose terms share no type. */
    long sum(Filter filter, long after, long through) {
        long sum = 0;
        for (var ofType : sums.getOrDefault(filter.summedTag(), Map.of()).entrySet()) {
            if (after < through && new Labels(ofType.getKey(), List.of(filter.summedTag())).match(filter))
                sum += sumThrough(ofType.getValue(), through) - sumThrough(ofType.getValue(), after);
        }
        return sum;
    }

    private static long sumThrough(NavigableMap<Long, Long> running, long position) {
        return running.floorEntry(position) instanceof Map.Entry<Long, Long> last ? last.getValue() : 0;
    }

    boolean lacksAnAmount(Filter filter, long after, long through) {
        var byItsTypes = sums.getOrDefault(filter.summedTag(), Map.of()).values();
        return Arrays.stream(matches(filter, after, through))
                .anyMatch(position -> byItsTypes.stream().noneMatch(running -> running.containsKey(position)));
    }

    long timestampAt(long position) {
        return position < 1 ? Long.MIN_VALUE : position > end() ? Long.MAX_VALUE : timestamps.get((int) position - 1);
    }

    /** Whether these very events, with these timestamps, are in the log at these positions. */
    boolean holds(Seen seen) {
        long digest = 0;
        for (long position : seen.positions()) {
            if (position < 1 || position > end()) return false;
            digest = Seen.fold(digest, digestAt(position), timestamps.get((int) position - 1));
        }
        return digest == seen.digest();
    }

    boolean isCopiedBy(Fact.Copy copy) {
        return copy.events() == end() && holds(new Seen(everything.toArray(), copy.digest()));
    }

    private long digestAt(long position) {
        return digests.get((int) position - 1);
    }

    private void add(Fact.Logged event, Verdict verdict) {
        long position = end() + 1;
        verdict.require(
                Promise.GAPLESS, event.position() == position, () -> "event number " + position + " is " + event);
        long previous = position == 1 ? Long.MIN_VALUE : timestamps.get(timestamps.size() - 1);
        verdict.require(
                Promise.TIMESTAMPS_NEVER_DECREASE,
                event.timestamp() >= previous,
                () -> event + " follows timestamp " + previous);
        digests.add(event.digest());
        timestamps.add(event.timestamp());
        everything.add(position);
        event.amounts().forEach((tag, amount) -> {
            var running =
                    sums.computeIfAbsent(tag, _ -> new HashMap<>()).computeIfAbsent(event.type(), _ -> new TreeMap<>());
            running.put(position, sumThrough(running, position) + amount);
        });
        byType.computeIfAbsent(event.type(), _ -> new Longs()).add(position);
        for (String tag : Set.copyOf(event.tags()))
            byTag.computeIfAbsent(tag, _ -> new Longs()).add(position);
    }

    private List<Longs> postings(Filter filter) {
        return filter.anyOf().isEmpty()
                ? List.of(everything)
                : filter.anyOf().stream().map(this::postings).toList();
    }

    private Longs postings(Filter.Term term) {
        Longs remembered = rememberedTerms.get(term);
        if (remembered != null) return remembered;
        List<Longs> tags =
                term.tags().stream().map(tag -> byTag.getOrDefault(tag, NONE)).toList();
        List<Longs> types = term.types().stream()
                .map(type -> byType.getOrDefault(type, NONE))
                .toList();
        Longs candidates =
                tags.stream().min(Comparator.comparingInt(Longs::size)).orElse(everything);
        var matching = new Longs();
        for (int i = 0; i < candidates.size(); i++) {
            long position = candidates.get(i);
            if (tags.stream().allMatch(tag -> tag.contains(position))
                    && (types.isEmpty() || types.stream().anyMatch(type -> type.contains(position)))) {
                matching.add(position);
            }
        }
        if (candidates.size() >= WORTH_REMEMBERING) rememberedTerms.put(term, matching);
        return matching;
    }
}
