package io.kestrel.cli.importing;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Says how far a step has come, and how long the rest will take at its recent pace. */
final class Estimate {
    /** Comparing is faster than importing, and a large index slower than a small one, so older reports would mislead. */
    private static final int REPORTS_REMEMBERED = 12;

    /** @param share from 0 to 1; not a number if the end is not known */
    record Report(String doing, long position, double share, long nanos) {}

    private final ArrayDeque<Report> recent = new ArrayDeque<>();

    /** The first report of a step gives its pace a start. */
    synchronized void note(Report report) {
        if (recent.peek() instanceof Report old && !old.doing().equals(report.doing())) recent.clear();
        if (recent.size() == REPORTS_REMEMBERED) recent.remove();
        recent.add(report);
    }

    synchronized String describe(@Nullable Report now) {
        if (now == null) return "opening the folder";
        note(now);
        if (now.position() == 0) return now.doing();
        Report then = recent.element();
        double seconds = (now.nanos() - then.nanos()) / 1e9;
        var text = new StringBuilder(String.format(Locale.ROOT, "%s: position %,d", now.doing(), now.position()));
        if (seconds > 0)
            text.append(String.format(Locale.ROOT, ", %,.0f events/s", (now.position() - then.position()) / seconds));
        if (!Double.isNaN(now.share()))
            text.append(", ").append((int) (100 * Math.min(1, now.share()))).append('%');
        if (now.share() > then.share()) {
            double left = Math.max(0, 1 - now.share()) / (now.share() - then.share()) * seconds;
            text.append(", about ")
                    .append(inWords(Duration.ofSeconds((long) Math.ceil(left))))
                    .append(" left");
        }
        return text.toString();
    }

    private static String inWords(Duration time) {
        if (time.toSeconds() < 100) return time.toSeconds() + " s";
        return time.toMinutes() < 100
                ? time.toMinutes() + " min"
                : time.toHours() + " h " + time.toMinutesPart() + " min";
    }
}
