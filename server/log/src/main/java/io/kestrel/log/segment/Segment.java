package io.kestrel.log.segment;

import io.kestrel.log.batch.Fingerprint;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** One file of the log. Its name says where it starts, so opening the log reads none but the last. */
public record Segment(long firstIndex, long firstPosition) {
    private static final int DIGITS = 19;
    private static final Pattern NAME = Pattern.compile("(0\\d{18})-(0\\d{18})\\.log");

    public static Segment after(Fingerprint last) {
        return new Segment(last.index() + 1, last.chain().position() + 1);
    }

    public static Optional<Segment> named(Path file) {
        var name = NAME.matcher(String.valueOf(file.getFileName()));
        if (!name.matches()) return Optional.empty();
        return Optional.of(new Segment(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))));
    }

    public Path file(Path directory) {
        return directory.resolve(stem() + ".log");
    }

    public Path offsetIndex(Path directory) {
        return directory.resolve(stem() + ".offsets");
    }

    /** Nearly every read of an old event opens two files, and {@code String.format} costs as much as opening one. */
    private String stem() {
        return padded(firstIndex) + "-" + padded(firstPosition);
    }

    private static String padded(long number) {
        String digits = Long.toString(number);
        return "0".repeat(DIGITS - digits.length()) + digits;
    }

    /** How many entries and events it has together, if it ends with that entry. */
    public long offsetsThrough(Fingerprint last) {
        return (last.index() - firstIndex + 1) + (last.chain().position() - firstPosition + 1);
    }
}
