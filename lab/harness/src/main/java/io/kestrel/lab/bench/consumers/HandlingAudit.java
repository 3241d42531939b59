package io.kestrel.lab.bench.consumers;

import io.kestrel.lab.bench.measure.Waits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Holds what the workers handled against the log: every hold, and each fan's in order. */
final class HandlingAudit {
    /** Each message's first handling, by position. */
    private final List<Handling> firsts = new ArrayList<>();

    private long repeats;
    private long outOfOrder;

    HandlingAudit(List<Handling> all) {
        List<Handling> sorted = new ArrayList<>(all);
        sorted.sort(Comparator.comparingLong(Handling::position).thenComparingLong(Handling::atNanos));
        Map<Long, Handling> lastOfFan = new HashMap<>();
        for (Handling one : sorted) {
            if (lastOfFan.put(one.fan(), one) instanceof Handling earlier && earlier.atNanos() > one.atNanos())
                outOfOrder++;
            if (!firsts.isEmpty() && firsts.getLast().position() == one.position()) repeats++;
            else firsts.add(one);
        }
    }

    long messages() {
        return firsts.size();
    }

    long repeats() {
        return repeats;
    }

    List<String> violations(long eventsInTheLog) {
        List<String> found = new ArrayList<>();
        long events = firsts.stream().mapToLong(Handling::events).sum();
        if (events != eventsInTheLog)
            found.add("the workers handled %,d events, and the log has %,d".formatted(events, eventsInTheLog));
        if (outOfOrder > 0)
            found.add("%,d messages were handled before an earlier one of their fan".formatted(outOfOrder));
        return found;
    }

    /** From the timestamp to the handler, of the messages that were appended between these times. */
    Waits lag(long fromMillis, long untilMillis) {
        Waits lag = new Waits();
        for (Handling one : firsts) {
            if (one.appendedMillis() >= fromMillis && one.appendedMillis() < untilMillis)
                lag.answered(TimeUnit.MILLISECONDS.toNanos(Math.max(0, one.atMillis() - one.appendedMillis())));
        }
        return lag;
    }
}
