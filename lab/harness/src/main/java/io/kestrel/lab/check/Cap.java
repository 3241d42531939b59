package io.kestrel.lab.check;

import java.util.List;

/** A limit. Its balance is the number of events that match {@code taken}, less those that match {@code returned}. */
public record Cap(Filter taken, Filter returned, long atMost) {
    /** Whether an append that moves the balance from {@code balance} by {@code change} must be Declined. */
    boolean forbids(long balance, long change) {
        return change > 0 ? balance + change > atMost : change < 0 && balance + change < 0;
    }

    long balanceAt(FinalLog log, long position) {
        return changeBetween(log, 0, position);
    }

    long changeBetween(FinalLog log, long after, long through) {
        return log.count(taken, after, through) - (returnsAny() ? log.count(returned, after, through) : 0);
    }

    long changeBy(List<Labels> events) {
        return events.stream().filter(event -> event.match(taken)).count()
                - events.stream().filter(this::returns).count();
    }

    boolean isMalformedFor(List<Labels> events) {
        return taken.anyOf().isEmpty()
                || events.stream().anyMatch(event -> event.match(taken) && returns(event))
                || events.stream().noneMatch(event -> event.match(taken) || returns(event));
    }

    private boolean returns(Labels event) {
        return returnsAny() && event.match(returned);
    }

    /** Unlike any other query, an empty one matches nothing here. */
    private boolean returnsAny() {
        return !returned.anyOf().isEmpty();
    }
}
