package io.kestrel.log.segment;

import io.kestrel.log.batch.Fingerprint;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** One file of the log. Its name says where it starts, so opening the log reads none but the last. */
public record Segment(long firstIndex, long firstPosition) {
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

    private String stem() {
        return String.format(Locale.ROOT, "%019d-%019d", firstIndex, firstPosition);
    }
}
