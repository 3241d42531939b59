package io.kestrel.lab.check;

import java.util.List;

/** A limit. Its balance is the number of events that match {@code taken}, less those that match {@code returned}, or the sum of their amounts. */
public record Cap(Filter taken, Filter returned, long atMost, boolean sum) {
    public Cap(Filter taken, Filter returned, long atMost) {
        this(taken, returned, atMost, false);
    }

    /** Whether an append that moves the balance from {@code balance} by {@code change} must be Declined. */
    boolean forbids(long balance, long change) {
        return change > 0 ? balance + change > atMost : change < 0 && balance + change < 0;
    }

    long balanceAt(FinalLog log, long position) {
        return changeBetween(log, 0, position);
    }

    long changeBetween(FinalLog log, long after, long through) {
        return total(log, taken, after, through) - (returnsAny() ? total(log, returned, after, through) : 0);
    }

    private long total(FinalLog log, Filter filter, long after, long through) {
        return sum ? log.sum(filter, after, through) : log.count(filter, after, through);
    }

    long changeBy(List<Labels> events) {
        return events.stream()
                        .filter(event -> event.match(taken))
                        .mapToLong(this::unitsOf)
                        .sum()
                - events.stream().filter(this::returns).mapToLong(this::unitsOf).sum();
    }

    private long unitsOf(Labels event) {
        return sum ? event.amounts().getOrDefault(taken.summedTag(), 0L) : 1;
    }

    boolean missesAnAmountIn(List<Labels> events) {
        return sum
                && events.stream()
                        .anyMatch(event -> (event.match(taken) || returns(event))
                                && !event.amounts().containsKey(taken.summedTag()));
    }

    boolean missesAnAmountBetween(FinalLog log, long after, long through) {
        return sum
                && (log.lacksAnAmount(taken, after, through)
                        || (returnsAny() && log.lacksAnAmount(returned, after, through)));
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
