package io.kestrel.log.write;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One slot of the {@link SyncMark}: {@code checksum:4 index:8 checksum:4 fingerprint exactIn:8}, and at a fixed place {@code
 * checksum:4 commitIndex:8 commitTerm:8}. The first releases read and write only the first two fields, so the rest counts only if it
 * names the same index.
 *
 * @param exactIn the machine's boot in which a reader may be sure that no later entry was acknowledged. A write that was never
 *     synced is certain to be seen for just that long.
 */
record MarkSlot(long index, @Nullable Fingerprint entry, long exactIn, KnownCommit commit) {
    static final long NO_BOOT = 0;
    static final long EVERY_BOOT = -1;

    static final int REST_AT = Integer.BYTES + Long.BYTES;
    private static final int ENTRY_AT = REST_AT + Integer.BYTES;
    private static final int COMMIT_AT = ENTRY_AT + Fingerprint.MOST_BYTES + Long.BYTES;
    static final int BYTES = COMMIT_AT + Integer.BYTES + 2 * Long.BYTES;

    /** Of the machine that has this folder, if it says. */
    static long bootOf(Path directory) {
        try {
            String id = Files.readString(directory.getFileSystem().getPath("/proc/sys/kernel/random/boot_id"));
            return UUID.fromString(id.strip()).getMostSignificantBits();
        } catch (IOException | IllegalArgumentException _) {
            return NO_BOOT;
        }
    }

    static @Nullable MarkSlot decode(byte[] bytes) {
        if (!isIntact(bytes, 0, REST_AT)) return null;
        long index = Bytes.getLong(bytes, Integer.BYTES);
        var rest = ByteBuffer.wrap(bytes).position(ENTRY_AT);
        int end = ENTRY_AT + Fingerprint.bytesBeginningWith(Bytes.getLong(bytes, ENTRY_AT)) + Long.BYTES;
        Fingerprint entry = isIntact(bytes, REST_AT, end) ? Fingerprint.readFrom(rest) : null;
        return entry != null && entry.index() == index
                ? new MarkSlot(index, entry, rest.getLong(), commitIn(bytes))
                : new MarkSlot(index, null, NO_BOOT, KnownCommit.NONE);
    }

    private static KnownCommit commitIn(byte[] bytes) {
        var in = ByteBuffer.wrap(bytes).position(COMMIT_AT + Integer.BYTES);
        return isIntact(bytes, COMMIT_AT, BYTES) ? new KnownCommit(in.getLong(), in.getLong()) : KnownCommit.NONE;
    }

    byte[] encode() {
        Fingerprint last = Objects.requireNonNull(entry);
        var out = ByteBuffer.allocate(BYTES).putInt(0).putLong(index).putInt(0);
        byte[] bytes = last.writeTo(out).putLong(exactIn).array();
        Bytes.putInt(bytes, 0, Bytes.checksum(bytes, Integer.BYTES, REST_AT));
        Bytes.putInt(bytes, REST_AT, Bytes.checksum(bytes, ENTRY_AT, out.position()));
        out.position(COMMIT_AT + Integer.BYTES).putLong(commit.index()).putLong(commit.term());
        Bytes.putInt(bytes, COMMIT_AT, Bytes.checksum(bytes, COMMIT_AT + Integer.BYTES, BYTES));
        return bytes;
    }

    boolean isBinding() {
        return exactIn == EVERY_BOOT;
    }

    boolean isExactIn(long boot) {
        return isBinding() || (exactIn == boot && boot != NO_BOOT);
    }

    private static boolean isIntact(byte[] bytes, int from, int to) {
        return Bytes.getInt(bytes, from) == Bytes.checksum(bytes, from + Integer.BYTES, to);
    }
}
