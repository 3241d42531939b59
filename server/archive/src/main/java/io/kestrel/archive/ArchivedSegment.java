package io.kestrel.archive;

import io.kestrel.log.batch.Fingerprint;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed entries in an archive, laid out as a segment file of the log. All of this is in its name, which sorts
 * by the last entry.
 *
 * @param before the entry that it follows
 * @param bytes before compression
 * @param isFull false for a <i>partial</i> segment, which is deleted once another holds its entries too
 */
public record ArchivedSegment(Fingerprint before, Fingerprint last, long bytes, boolean isFull) {

    /** The first two fields are for people: the last entry, and the last position. */
    public String name() {
        byte[] encoded = last.writeTo(before.writeTo(ByteBuffer.allocate(before.bytes() + last.bytes() + Long.BYTES)))
                .putLong(bytes)
                .array();
        return CheckedName.of(String.join(
                ".",
                CheckedName.padded(last.index()),
                Long.toString(last.chain().position()),
                isFull ? "full" : "partial",
                Base64.getUrlEncoder().withoutPadding().encodeToString(encoded)));
    }

    public static @Nullable ArchivedSegment parse(String name) {
        if (!(CheckedName.fieldsOf(name, 4) instanceof String[] fields)) return null;
        var in = ByteBuffer.wrap(Base64.getUrlDecoder().decode(fields[3]));
        return new ArchivedSegment(
                Fingerprint.readFrom(in), Fingerprint.readFrom(in), in.getLong(), fields[2].equals("full"));
    }

    boolean holds(long index) {
        return before.index() < index && index <= last.index();
    }

    /** No two segments supersede each other, so however many writers delete by this rule, every entry stays in one. */
    boolean supersedes(ArchivedSegment other) {
        boolean contains = before.index() <= other.before.index() && other.last.index() <= last.index();
        boolean hasMore = before.index() < other.before.index() || other.last.index() < last.index();
        return !other.isFull && contains && (hasMore || isFull);
    }
}
