package io.kestrel.gateway.views;

import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.ViewReport;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The last report of each view, in memory only. A view whose instances have all died reports nothing, so the node works out
 * its growing lag for it.
 */
public final class ViewReports {
    static final int MOST_VIEWS = 256;
    static final Duration SILENT_AFTER = Duration.ofSeconds(15);
    static final Duration FORGOTTEN_AFTER = Duration.ofDays(1);

    /**
     * @param state as reported, in small letters, or {@code silent}
     * @param lagSeconds NaN if this node cannot read the event whose age it is
     */
    public record Entry(ViewReport report, String state, long lagEvents, double lagSeconds, double silentSeconds) {}

    private static final long UNREAD = Long.MIN_VALUE;

    private record Key(String name, int version) {}

    /** @param nextWrittenNanos when the event after its position was written, once that has been read */
    private record Heard(ViewReport report, long atNanos, AtomicLong nextWrittenNanos) {}

    /** The longest silent comes first. */
    private final SequencedMap<Key, Heard> heard = new LinkedHashMap<>();

    private final LongSupplier nanoClock;

    private final Function<Position, Optional<Duration>> ageOfNext;

    /** @param ageOfNext gives that of the first event after a position, if it can be read. It may block. */
    ViewReports(LongSupplier nanoClock, Function<Position, Optional<Duration>> ageOfNext) {
        this.nanoClock = nanoClock;
        this.ageOfNext = ageOfNext;
    }

    public static ViewReports on(EventStore store) {
        return new ViewReports(
                System::nanoTime,
                position -> store.read(
                                Read.of(Selection.events(Query.ALL)
                                                .after(position)
                                                .limit(1))
                                        .with(Consistency.ANY),
                                Caller.within(0, Duration.ofSeconds(1)))
                        .thenApply(found -> found.first().events().stream()
                                .findFirst()
                                .map(next -> Duration.ofMillis(
                                        Math.max(0, System.currentTimeMillis() - next.timestampMillis()))))
                        .exceptionally(_ -> Optional.empty())
                        .join());
    }

    public synchronized void add(ViewReport report) {
        if (report.state() == ViewReport.State.LIVE)
            heard.keySet().removeIf(key -> key.name().equals(report.name()) && key.version() < report.version());
        heard.putLast(
                new Key(report.name(), report.version()),
                new Heard(report, nanoClock.getAsLong(), new AtomicLong(UNREAD)));
        if (heard.size() > MOST_VIEWS) heard.pollFirstEntry();
    }

    /** By name and version. It may block. */
    public List<Entry> list(Position head) {
        long nowNanos = nanoClock.getAsLong();
        return remembered(nowNanos).stream()
                .map(last -> entry(last, nowNanos, head))
                .sorted(Comparator.comparing((Entry entry) -> entry.report().name())
                        .thenComparingInt(entry -> entry.report().version()))
                .toList();
    }

    private synchronized List<Heard> remembered(long nowNanos) {
        heard.values().removeIf(last -> nowNanos - last.atNanos() > FORGOTTEN_AFTER.toNanos());
        return List.copyOf(heard.values());
    }

    private Entry entry(Heard last, long nowNanos, Position head) {
        ViewReport report = last.report();
        long silentNanos = Math.max(0, nowNanos - last.atNanos());
        double lagSeconds = report.lagMillis() / 1e3;
        double silentSeconds = silentNanos / 1e9;
        // While reports come, their own figure is better: the log has moved on since, but so has the view.
        if (silentNanos < SILENT_AFTER.toNanos()) {
            String state = report.state().name().toLowerCase(Locale.ROOT);
            return new Entry(report, state, report.lagEvents(), lagSeconds, silentSeconds);
        }
        long lagEvents = Math.max(0, head.value() - report.position().value());
        if (lagEvents == 0) lagSeconds = 0;
        else if (report.lagEvents() > 0) lagSeconds += silentSeconds;
        else lagSeconds = secondsSinceNextEvent(last, nowNanos);
        return new Entry(report, "silent", lagEvents, lagSeconds, silentSeconds);
    }

    /** For a view that had caught up, after which the log may have been idle for long. */
    private double secondsSinceNextEvent(Heard last, long nowNanos) {
        AtomicLong written = last.nextWrittenNanos();
        if (written.get() == UNREAD)
            ageOfNext.apply(last.report().position()).ifPresent(age -> written.set(nowNanos - age.toNanos()));
        return written.get() == UNREAD ? Double.NaN : (nowNanos - written.get()) / 1e9;
    }
}
