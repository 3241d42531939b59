package io.kestrel.node.config;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How much of the log a small replica keeps on its disk. A segment goes once it is beyond either limit. */
public record KeepLocal(long ageMillis, long bytes) {
    private static final Pattern AGE = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?([smhd])");
    private static final Pattern SIZE = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?([KMGT])(B|IB|I)");

    public static KeepLocal ofAge(Duration age) {
        return new KeepLocal(age.toMillis(), Long.MAX_VALUE);
    }

    public static KeepLocal ofSize(long bytes) {
        return new KeepLocal(Long.MAX_VALUE, bytes);
    }

    /** Null unless it is an age such as {@code 7d}, or a size such as {@code 500GB} or {@code 64MiB}. */
    public static @Nullable KeepLocal parse(String text) {
        Matcher age = AGE.matcher(text);
        if (age.matches()) {
            TimeUnit unit = List.of(TimeUnit.SECONDS, TimeUnit.MINUTES, TimeUnit.HOURS, TimeUnit.DAYS)
                    .get("smhd".indexOf(age.group(2)));
            return ofAge(Duration.ofMillis(Math.round(Double.parseDouble(age.group(1)) * (double) unit.toMillis(1))));
        }
        Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
        if (!size.matches()) return null;
        double unit = Math.pow(size.group(3).equals("B") ? 1000 : 1024, 1 + "KMGT".indexOf(size.group(2)));
        return ofSize(Math.round(Double.parseDouble(size.group(1)) * unit));
    }
}
