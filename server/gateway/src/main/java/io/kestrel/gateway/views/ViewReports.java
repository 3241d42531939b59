package io.kestrel.gateway.views;

import io.kestrel.model.Position;
import io.kestrel.model.ViewReport;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The last report of each view, in memory only. A view whose instances have all died reports nothing, so the node works out
 * its growing lag for it.
 */
public final class ViewReports {
    static final int MOST_VIEWS = 256;
    static final Duration SILENT_AFTER = Duration.ofSeconds(15);
    static final Duration FORGOTTEN_AFTER = Duration.ofDays(1);

    /** @param state as reported, in small letters, or {@code silent} */
    public record Entry(ViewReport report, String state, long lagEvents, double lagSeconds, double silentSeconds) {}

    private record Key(String name, int version) {}

    private record Heard(ViewReport report, long atNanos) {}

    /** The longest silent comes first. */
    private final SequencedMap<Key, Heard> heard = new LinkedHashMap<>();

    private final LongSupplier nanoClock;

    public ViewReports(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    public synchronized void add(ViewReport report) {
        if (report.state() == ViewReport.State.LIVE)
            heard.keySet().removeIf(key -> key.name().equals(report.name()) && key.version() < report.version());
        heard.putLast(new Key(report.name(), report.version()), new Heard(report, nanoClock.getAsLong()));
        if (heard.size() > MOST_VIEWS) heard.pollFirstEntry();
    }

    /** By name and version. */
    public synchronized List<Entry> list(Position head) {
        long nowNanos = nanoClock.getAsLong();
        heard.values().removeIf(last -> nowNanos - last.atNanos() > FORGOTTEN_AFTER.toNanos());
        return heard.values().stream()
                .map(last -> entry(last.report(), nowNanos - last.atNanos(), head))
                .sorted(Comparator.comparing((Entry entry) -> entry.report().name())
                        .thenComparingInt(entry -> entry.report().version()))
                .toList();
    }

    private static Entry entry(ViewReport report, long silentNanos, Position head) {
        double lagSeconds = report.lagMillis() / 1e3;
        double silentSeconds = silentNanos / 1e9;
        // While reports come, their own figure is better: the log has moved on since, but so has the view.
        if (silentNanos < SILENT_AFTER.toNanos()) {
            String state = report.state().name().toLowerCase(Locale.ROOT);
            return new Entry(report, state, report.lagEvents(), lagSeconds, silentSeconds);
        }
        long lagEvents = Math.max(0, head.value() - report.position().value());
        return new Entry(report, "silent", lagEvents, lagEvents == 0 ? 0 : lagSeconds + silentSeconds, silentSeconds);
    }
}
