package io.kestrel.node.heal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The layout of the file {@code archive-seen}, which the archiver writes and a folder's check reads. */
public final class SightingNote {
    private static final int FORMAT_VERSION = 2;

    /** {@code history place}. In version 1 the note was nothing else. */
    private static final Pattern SIGHTING = Pattern.compile("[0-9a-f-]{36} .*\n", Pattern.DOTALL);

    private static final int PREFIX_CHARS = of("").length();

    private SightingNote() {}

    public static Path fileIn(Path dataFolder) {
        return dataFolder.resolve("archive-seen");
    }

    /** The checksum tells a note that has changed from one that was written for another history or place. */
    public static String of(String sighting) {
        byte[] bytes = sighting.getBytes(UTF_8);
        return "v" + FORMAT_VERSION + " " + HexFormat.of().toHexDigits(Bytes.checksum(bytes, 0, bytes.length)) + " "
                + sighting;
    }

    public static boolean isIntact(String noted) {
        return SIGHTING.matcher(noted).matches()
                || (noted.length() > PREFIX_CHARS && noted.equals(of(noted.substring(PREFIX_CHARS))));
    }

    /** Of a note that is intact, without its line's end. */
    public static String sightingIn(String noted) {
        return noted.substring(SIGHTING.matcher(noted).matches() ? 0 : PREFIX_CHARS, noted.length() - 1);
    }

    /** Null if there is none, and empty if it cannot be read. */
    public static @Nullable String read(Path note) throws IOException {
        if (!Files.exists(note)) return null;
        try {
            return new String(Files.readAllBytes(note), UTF_8);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
            return "";
        }
    }
}
