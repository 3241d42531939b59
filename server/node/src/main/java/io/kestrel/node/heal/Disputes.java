package io.kestrel.node.heal;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The entries that another voter's digest contradicts. They are kept in a file, since a start could not find them again: the
 * scrubber gives them digests, and their segment may be finished by then. For one thread.
 */
final class Disputes {
    private static final int ROW_BYTES = Long.BYTES + Fingerprint.UNLINKED_BYTES;

    private final Path path;
    private final CheckedFile file;
    private final Map<Long, Fingerprint> anchors = new TreeMap<>();
    private boolean unsaved;

    Disputes(Path folder) {
        path = folder.resolve("disputed-entries");
        file = new CheckedFile(path, 1);
        try {
            var rows = ByteBuffer.wrap(
                    file.readIfShaped(bytes -> bytes.length % ROW_BYTES == 0).orElse(new byte[0]));
            while (rows.hasRemaining()) anchors.put(rows.getLong(), Fingerprint.readFrom(rows));
        } catch (DamagedFileException _) {
            file.discardDamaged();
        }
    }

    List<Long> indexes() {
        return List.copyOf(anchors.keySet());
    }

    /** A later entry that both logs hold. */
    Fingerprint anchorOf(long index) {
        return Objects.requireNonNull(anchors.get(index));
    }

    void add(long index, Fingerprint anchor) {
        unsaved |= anchors.putIfAbsent(index, anchor) == null;
    }

    void remove(long index) {
        unsaved |= anchors.remove(index) != null;
    }

    /** Returns whether the file is up to date. After a shortage it is not. */
    boolean save() {
        if (!unsaved) return true;
        var rows = ByteBuffer.allocate(anchors.size() * ROW_BYTES);
        anchors.forEach((index, anchor) -> anchor.writeTo(rows.putLong(index)));
        try {
            if (anchors.isEmpty()) Disk.writeOnce(() -> Files.deleteIfExists(path));
            else file.write(rows.array());
            unsaved = false;
        } catch (IOException e) {
            if (Disk.hasFailed(e)) throw new UncheckedIOException("cannot delete " + path, e);
        } catch (UncheckedIOException e) {
            if (Disk.hasFailed(e)) throw e;
        }
        return !unsaved;
    }
}
