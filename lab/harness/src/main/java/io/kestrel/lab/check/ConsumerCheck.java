package io.kestrel.lab.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Judges what consumers' workers were given, and what became of their receipts. A message is known by its first position. Two calls are
 * ordered only if one ended before the other began.
 */
public final class ConsumerCheck {
    /** The type of the events that workers append with a receipt. No consumer takes them. */
    public static final String HANDLED = "Handled";

    private final FinalLog log;
    private final Survey survey;
    private final Verdict verdict;
    private final List<Fact.Consumed> consumers = new CopyOnWriteArrayList<>();
    private final Map<String, Map<Long, Trace>> traces = new ConcurrentHashMap<>();

    /** All that happened to one message. */
    private record Trace(Queue<Fact.Received> deliveries, Queue<Fact.Acknowledgement> acknowledgements) {
        List<Fact.Acknowledgement> with(Fact.Redeemed outcome) {
            return acknowledgements.stream()
                    .filter(one -> one.outcome() == outcome)
                    .toList();
        }

        /** {@link Long#MAX_VALUE} if it cannot have been. */
        long acknowledgedNoEarlierThan() {
            List<Fact.Acknowledgement> accepted = with(Fact.Redeemed.YES);
            return (accepted.isEmpty() ? with(Fact.Redeemed.PERHAPS) : accepted)
                    .stream().mapToLong(one -> one.call().start()).min().orElse(Long.MAX_VALUE);
        }
    }

    ConsumerCheck(FinalLog log, Survey survey, Verdict verdict) {
        this.log = log;
        this.survey = survey;
        this.verdict = verdict;
    }

    /** Of the event that a worker appends for this message. */
    public static String handledTag(String consumer, long position) {
        return "handled:" + consumer + ":" + position;
    }

    /** For any thread. */
    void take(Fact fact) {
        switch (fact) {
            case Fact.Consumed consumer -> consumers.add(consumer);
            case Fact.Received one ->
                trace(one.consumer(), one.events().positions()[0]).deliveries().add(one);
            case Fact.Acknowledgement one ->
                trace(one.consumer(), one.position()).acknowledgements().add(one);
            default -> {}
        }
    }

    private Trace trace(String consumer, long position) {
        return traces.computeIfAbsent(consumer, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(
                        position, _ -> new Trace(new ConcurrentLinkedQueue<>(), new ConcurrentLinkedQueue<>()));
    }

    void judge() {
        for (Fact.Consumed consumer : consumers) {
            Map<Long, Trace> inOrder = new TreeMap<>(traces.getOrDefault(consumer.name(), Map.of()));
            Map<String, Trace> lastOnKey = new HashMap<>();
            inOrder.forEach((position, trace) -> {
                checkEvents(consumer, position, trace);
                checkReceipts(consumer, position, trace);
                for (String key : trace.deliveries().element().orderKeys()) {
                    if (lastOnKey.put(key, trace) instanceof Trace earlier) checkOrder(earlier, trace, key);
                }
            });
            checkNothingIsSkipped(consumer, inOrder);
        }
    }

    private void checkEvents(Fact.Consumed consumer, long position, Trace trace) {
        long[] expected = log.matches(consumer.filter(), position - 1, survey.lastPositionOfAppendAt(position));
        for (Fact.Received one : trace.deliveries())
            verdict.require(
                    Promise.CONSUMERS_SKIP_NOTHING,
                    position > consumer.after()
                            && Arrays.equals(one.events().positions(), expected)
                            && log.holds(one.events()),
                    () -> "the append's matches are at %s: %s".formatted(Arrays.toString(expected), Verdict.show(one)));
    }

    private void checkReceipts(Fact.Consumed consumer, long position, Trace trace) {
        List<Fact.Acknowledgement> accepted = trace.with(Fact.Redeemed.YES);
        long appended = log.count(Filter.tagged(handledTag(consumer.name(), position)), 0, log.end());
        long plain = accepted.stream().filter(one -> !one.byAppend()).count();
        verdict.require(
                Promise.ACKNOWLEDGED_ONCE,
                appended + plain <= 1,
                () -> appended + " appends are in the log: " + Verdict.show(trace));
        for (Fact.Acknowledgement used : accepted) {
            long receivedAt = trace.deliveries().stream()
                    .filter(one -> one.receipt().equals(used.receipt()))
                    .mapToLong(one -> one.call().end())
                    .min()
                    .orElseThrow();
            verdict.require(
                    Promise.STALE_RECEIPTS_ARE_DECLINED,
                    trace.deliveries().stream().noneMatch(other -> other.call().start() > receivedAt)
                            && trace.with(Fact.Redeemed.GIVEN_BACK).stream()
                                    .noneMatch(nack -> nack.receipt().equals(used.receipt())
                                            && nack.call().end() < used.call().start()),
                    () -> "%s was accepted, and yet the message was given back or went out again: %s"
                            .formatted(used.receipt(), Verdict.show(trace)));
        }
        verdict.tally("consumers: deliveries", trace.deliveries().size());
        verdict.tally("consumers: appends with a receipt", appended);
        verdict.tally(
                "consumers: receipts declined", trace.with(Fact.Redeemed.NO).size());
    }

    private void checkOrder(Trace earlier, Trace later, String key) {
        long free = earlier.acknowledgedNoEarlierThan();
        verdict.require(
                Promise.CONSUMERS_KEEP_ORDER,
                later.deliveries().stream()
                        .allMatch(one -> one.call().end() >= free
                                && earlier.deliveries().stream()
                                        .noneMatch(again -> again.call().start()
                                                > one.call().end())),
                () -> "on %s, %s did not wait for %s".formatted(key, Verdict.show(later), Verdict.show(earlier)));
    }

    private void checkNothingIsSkipped(Fact.Consumed consumer, Map<Long, Trace> seen) {
        long appendEnd = 0;
        for (long position : log.matches(consumer.filter(), consumer.after(), consumer.settledThrough())) {
            if (position <= appendEnd) continue;
            appendEnd = survey.lastPositionOfAppendAt(position);
            verdict.require(
                    Promise.CONSUMERS_SKIP_NOTHING,
                    seen.get(position) instanceof Trace trace && trace.acknowledgedNoEarlierThan() < Long.MAX_VALUE,
                    () -> "%s has passed the message at %d, which nobody acknowledged"
                            .formatted(consumer.name(), position));
        }
    }
}
