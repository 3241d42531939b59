package io.kestrel.node.delay.previous;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stretches of the log's time that no voter's machine measured. The clocks may have stepped over them, so they do not
 * count towards a follow-up's delay: a hold that is released late takes no seat from a fan who is paying.
 *
 * @param spans in order, and apart from each other
 */
public record Outages(List<Span> spans) {
    public static final Outages NONE = new Outages(List.of());

    /** Only a follow-up that has been pending through more than these counts the earliest. */
    private static final int REMEMBERED = 32;

    public record Span(long fromMillis, long toMillis) {}

    public static Outages of(long fromMillis, long toMillis) {
        return merged(Stream.of(new Span(fromMillis, toMillis)));
    }

    public Outages and(Outages other) {
        return merged(Stream.concat(spans.stream(), other.spans.stream()));
    }

    /** For clocks that have been corrected. No outage lies in the future. */
    public Outages until(long nowMillis) {
        return merged(spans.stream().map(span -> new Span(span.fromMillis, Math.min(span.toMillis, nowMillis))));
    }

    /** When as much time will have been measured as lies between these two. */
    public long measuredDue(long scheduledMillis, long dueMillis) {
        long due = dueMillis;
        for (Span span : spans) {
            if (span.fromMillis < due) due += Math.max(0, span.toMillis - Math.max(span.fromMillis, scheduledMillis));
        }
        return due;
    }

    public Encoder writeTo(Encoder out) {
        out.number(spans.size());
        spans.forEach(span -> out.number(span.fromMillis).number(span.toMillis));
        return out;
    }

    public static Outages readFrom(Decoder in) {
        List<Span> spans = new ArrayList<>();
        for (long left = in.number(); left > 0; left--) spans.add(new Span(in.number(), in.number()));
        return merged(spans.stream());
    }

    private static Outages merged(Stream<Span> any) {
        List<Span> apart = new ArrayList<>();
        for (Span next : any.sorted(Comparator.comparingLong(Span::fromMillis)).toList()) {
            if (next.toMillis <= next.fromMillis) continue;
            Span first = !apart.isEmpty() && apart.getLast().toMillis >= next.fromMillis ? apart.removeLast() : next;
            apart.add(new Span(first.fromMillis, Math.max(first.toMillis, next.toMillis)));
        }
        return new Outages(List.copyOf(apart.subList(Math.max(0, apart.size() - REMEMBERED), apart.size())));
    }
}
