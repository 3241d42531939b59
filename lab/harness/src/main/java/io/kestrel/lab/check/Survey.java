package io.kestrel.lab.check;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** The first pass over a history: what the log's events belong to, who knew what when, and when the faults were. */
final class Survey {
    private final FinalLog log;
    private final Verdict verdict;
    private final Frontier acknowledged;
    private final Frontier known;
    /** By position: when the last was first sent of the appends up to there. */
    private final long[] lastSent;

    private final ClosedKeys closedKeys = new ClosedKeys();
    private final Queue<Fact.RuleChange> ruleChanges = new ConcurrentLinkedQueue<>();
    private final PositionTable firstOfKey;
    private final BitSet sent = new BitSet();
    private final BitSet midAppend = new BitSet();
    private final BitSet midGroup = new BitSet();
    private final Queue<Fact.Started> starts = new ConcurrentLinkedQueue<>();
    private final Queue<Fact.Stopped> stops = new ConcurrentLinkedQueue<>();
    private final Queue<Fact.Starved> starvations = new ConcurrentLinkedQueue<>();
    private final Queue<Fact.NoMajority> outages = new ConcurrentLinkedQueue<>();
    private final Queue<Fact.Whole> wholeSpans = new ConcurrentLinkedQueue<>();
    private final Set<String> histories = ConcurrentHashMap.newKeySet();
    private final AtomicInteger vouches = new AtomicInteger();
    private final AtomicLong firstClockJump = new AtomicLong(Long.MAX_VALUE);

    Survey(History history, FinalLog log, Fact.Began began, Verdict verdict) throws IOException {
        this.log = log;
        this.verdict = verdict;
        acknowledged = new Frontier(log.end());
        known = new Frontier(log.end());
        firstOfKey = new PositionTable((int) log.end());
        lastSent = new long[Math.toIntExact(log.end()) + 1];
        history.forEachFact(this::take);
        Arrays.parallelPrefix(lastSent, Math::max);
        acknowledged.seal();
        known.seal();

        int stranger = sent.nextClearBit(Math.toIntExact(began.earlierEvents()) + 1);
        verdict.require(Promise.NOTHING_INVENTED, stranger > log.end(), () -> "nobody sent the event at " + stranger);
        verdict.require(Promise.FOUNDED_ONCE, changedOnlyByVouches(), () -> "ready nodes named histories " + histories);
    }

    /** Each history is the last one or an ancestor of it, and there are no more forks than vouches. */
    private boolean changedOnlyByVouches() {
        String last =
                histories.stream().max(Comparator.comparingInt(String::length)).orElse("");
        return last.chars().filter(each -> each == '/').count() <= vouches.get()
                && histories.stream().allMatch(each -> (last + "/").startsWith(each + "/"));
    }

    /** The last position of any append acknowledged before {@code time}. */
    long acknowledgedBefore(long time) {
        return acknowledged.before(time);
    }

    /** The highest position that any answer had shown to be committed before {@code time}. */
    long knownBefore(long time) {
        return known.before(time);
    }

    /** Whether this position committed before any clock was set wrong. */
    boolean isStampedRightly(long position) {
        return firstClockJump.get() == Long.MAX_VALUE || position <= knownBefore(firstClockJump.get());
    }

    /** The furthest that the log can have reached at {@code time}, since the next append had not been sent yet. */
    long furthestAt(long time) {
        int low = 0;
        int high = lastSent.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (lastSent[middle] <= time) low = middle;
            else high = middle - 1;
        }
        return low;
    }

    ClosedKeys closedKeys() {
        return closedKeys;
    }

    Collection<Fact.RuleChange> ruleChanges() {
        return ruleChanges;
    }

    /** When the first append was acknowledged that lies beyond all that had been by {@code time}. */
    long nextAcknowledgementAfter(long time) {
        return acknowledged.nextAdvanceAfter(time);
    }

    /** 0 if the key was never committed. */
    long firstPositionOf(String key) {
        return firstOfKey.get(Digests.of(key));
    }

    long firstPositionOfAppendAt(long position) {
        return midAppend.previousClearBit((int) position - 1) + 1L;
    }

    long lastPositionOfAppendAt(long first) {
        return midAppend.nextClearBit((int) first);
    }

    boolean splitsAnAppendOrGroup(long head) {
        return head <= log.end() && (midAppend.get((int) head) || midGroup.get((int) head));
    }

    /** When the process that answered this call started, or 0 if that is not known. */
    long startOfProcessAnswering(Call call) {
        long latest = 0;
        for (Fact.Started start : starts) {
            if (start.at() <= call.start() && start.node().equals(call.node())) latest = Math.max(latest, start.at());
        }
        return latest;
    }

    boolean nodeWasStoppedDuring(Call call) {
        return stops.stream()
                .anyMatch(stop ->
                        stop.node().equals(call.node()) && stop.from() <= call.end() && call.start() <= stop.until());
    }

    /** The least time for which the node can have waited for a core during the call. */
    long starvedMicrosDuring(Call call) {
        return leastWait(call.node(), call.start(), call.end(), Fact.Starved::micros);
    }

    /** The least time for which the node can have waited for a core that another process had. */
    long displacedMicros(String node, long from, long until) {
        return leastWait(node, from, until, starved -> starved.micros() - starved.ownMicros());
    }

    private long leastWait(String node, long from, long until, ToLongFunction<Fact.Starved> waited) {
        long total = 0;
        for (Fact.Starved starved : starvations) {
            long outside = Math.max(0, from - starved.from()) + Math.max(0, starved.until() - until);
            if (starved.node().equals(node)) total += Math.max(0, waited.applyAsLong(starved) - outside);
        }
        return total;
    }

    boolean noMajorityThroughout(long from, long until) {
        return outages.stream().anyMatch(outage -> outage.from() <= from && until <= outage.until());
    }

    boolean wasWholeThroughout(Call call) {
        return wholeSpans.stream().anyMatch(whole -> whole.from() <= call.start() && call.end() <= whole.until());
    }

    private void take(Fact fact) {
        closedKeys.take(fact);
        switch (fact) {
            case Fact.Request request -> take(request);
            case Fact.Reading reading ->
                known.learn(reading.head(), reading.call().end());
            case Fact.LookUp lookUp -> known.learn(lookUp.head(), lookUp.call().end());
            case Fact.Scheduled followUp ->
                claim("", followUp.events(), log.positionOf(followUp.events()[0]), 0, followUp.sentAt());
            case Fact.RuleChange change -> ruleChanges.add(change);
            case Fact.Ready ready -> histories.add(ready.history());
            case Fact.Injected fault
            when fault.kind().equals(Fact.Injected.VOUCHED_RESTART) -> vouches.incrementAndGet();
            case Fact.Injected fault
            when fault.kind().equals(Fact.Injected.CLOCK_JUMP) ->
                firstClockJump.accumulateAndGet(fault.from(), Math::min);
            case Fact.Started start -> starts.add(start);
            case Fact.Stopped stop -> stops.add(stop);
            case Fact.Starved starved -> starvations.add(starved);
            case Fact.NoMajority outage -> outages.add(outage);
            case Fact.Whole whole -> wholeSpans.add(whole);
            default -> {}
        }
    }

    private void take(Fact.Request request) {
        long previousLast = 0;
        for (Fact.Member member : request.members()) {
            long first = member.committedEarlier() ? 0 : log.positionOf(member.events()[0]);
            claim(member.key(), member.events(), first, previousLast, request.firstSent());
            previousLast = first == 0 ? 0 : first + member.events().length - 1;
        }
        for (Fact.Attempt attempt : request.attempts()) {
            for (Answer answer : attempt.answers()) {
                if (!(answer instanceof Answer.Committed committed)) continue;
                acknowledged.learn(committed.last(), attempt.call().end());
                known.learn(committed.last(), attempt.call().end());
            }
        }
    }

    private synchronized void claim(String key, long[] events, long first, long previousMembersLast, long sentAt) {
        for (long event : events) sent.set((int) log.positionOf(event));
        if (first == 0) return;
        lastSent[(int) first] = sentAt;
        midAppend.set((int) first, (int) first + events.length - 1);
        if (previousMembersLast != 0) midGroup.set((int) previousMembersLast);
        if (key.isEmpty()) return;
        long other = firstOfKey.putIfAbsent(Digests.of(key), first);
        verdict.require(Promise.ONCE, other == 0, () -> "key " + key + " was applied at " + other + " and at " + first);
    }
}
