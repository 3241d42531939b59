package io.kestrel.log.segment;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What vouches for the entries from before the entry chain began. Once an entry of that chain names the digest of their {@link
 * UnlinkedOutline}, that does. The file {@code outline} holds that entry's index and the outline, and is believed only as far as
 * the entry bears it out. Until then there are the {@link EntryDigests}.
 */
public final class UnlinkedEntries {
    /** Says nothing of what it does not know. */
    public interface Check {
        Check NONE = _ -> false;

        boolean contradicts(RecordHeader header) throws IOException;

        default boolean contradictsThePayloadOf(LogRecord record) {
            return false;
        }
    }

    private record Anchored(long anchorIndex, UnlinkedOutline outline) implements Check {
        @Override
        public boolean contradicts(RecordHeader header) {
            return outline.contradicts(header);
        }

        @Override
        public boolean contradictsThePayloadOf(LogRecord record) {
            return outline.contradictsThePayloadOf(record);
        }
    }

    public final EntryDigests digests;
    private final CheckedFile file;
    private volatile @Nullable Anchored anchored;

    public UnlinkedEntries(Path directory) {
        file = new CheckedFile(directory.resolve("outline"), 1);
        digests = new EntryDigests(directory);
    }

    /**
     * Only reads. Returns false if the file is damaged.
     *
     * @param linkedEntry null unless the log can give that entry, and it is of the entry chain
     */
    public boolean load(LongFunction<@Nullable LogEntry> linkedEntry) {
        try {
            if (file.readIfShaped(content -> parse(content) != null).orElse(null) instanceof byte[] content
                    && parse(content) instanceof Anchored stored
                    && linkedEntry.apply(stored.anchorIndex) instanceof LogEntry entry
                    && names(entry, stored.outline)) anchored = stored;
            return true;
        } catch (DamagedFileException _) {
            return false;
        }
    }

    public void discardDamagedFile() {
        file.discardDamaged();
    }

    /** Null until it is anchored. */
    public @Nullable UnlinkedOutline outline() {
        return anchored instanceof Anchored known ? known.outline : null;
    }

    /** Returns once it is on the disk. */
    public void anchor(LogEntry anchor, UnlinkedOutline outline) throws IOException {
        check(names(anchor, outline), "an anchor names its outline");
        file.write(ByteBuffer.allocate(Long.BYTES + outline.bytes().length)
                .putLong(anchor.index())
                .put(outline.bytes())
                .array());
        anchored = new Anchored(anchor.index(), outline);
        digests.delete();
    }

    /** Must come before other entries take those places. */
    public void dropAfter(long index) throws IOException {
        if (anchored instanceof Anchored known && known.anchorIndex > index) anchored = null;
        digests.dropAfter(index);
    }

    public Check forOneRead() {
        return anchored instanceof Anchored known ? known : digests.forOneRead();
    }

    /** For one thread. */
    public Check forOneScan() {
        return anchored instanceof Anchored known ? known : digests.forOneScan();
    }

    /** Whether a term that a scan has found may be contradicted since. */
    public boolean covers(long index) {
        return index <= (anchored instanceof Anchored known ? known.outline.lastIndex() : digests.loadedThrough());
    }

    /** Writes the file again if it has been damaged, and says so. */
    public Optional<String> mend() {
        return anchored == null ? Optional.empty() : file.mend();
    }

    /** The log does not parse barriers. No payload holds 128 bits of a hash by chance. */
    private static boolean names(LogEntry entry, UnlinkedOutline outline) {
        return entry.kind() == LogEntry.Kind.BARRIER
                && new String(entry.payload(), StandardCharsets.ISO_8859_1).contains(outline.digest());
    }

    private static @Nullable Anchored parse(byte[] content) {
        return content.length > Long.BYTES
                        && UnlinkedOutline.parse(Arrays.copyOfRange(content, Long.BYTES, content.length))
                                instanceof UnlinkedOutline outline
                ? new Anchored(ByteBuffer.wrap(content).getLong(), outline)
                : null;
    }
}
