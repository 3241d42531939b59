package io.kestrel.index.encoding;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A digest of what an index says: the sum of a hash for each posting, key and rule. A sum does not depend on order, so the
 * log gives the same one as the files do, however those were flushed and merged. It finds accidents, not forgeries.
 *
 * <p>These hashes are stored and sent to other nodes, so they must never change.
 */
public final class ContentDigest {
    /** It sorts after the checkpoint and the rules, and before all keys of appends. */
    private static final byte[] KEY = {Name.CHECKPOINT, 2};

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private ContentDigest() {}

    public static long ofBytes(byte[] bytes, int offset, int length) {
        long hash = length * ODD;
        int end = offset + length;
        int at = offset;
        for (; at + Long.BYTES <= end; at += Long.BYTES) hash = join(hash, (long) WORD.get(bytes, at));
        long rest = 0;
        if (at + Long.BYTES <= bytes.length) {
            // The same number as below, with no loop whose length the processor must guess. A shift by 64 would do
            // nothing.
            rest = Long.reverseBytes((long) WORD.get(bytes, at)) >>> 1 >>> (Long.SIZE - 1 - Byte.SIZE * (end - at));
        } else {
            for (; at < end; at++) rest = (rest << 8) | (bytes[at] & 0xFF);
        }
        return join(hash, rest);
    }

    public static long ofBytes(byte[] bytes) {
        return ofBytes(bytes, 0, bytes.length);
    }

    /** @param term from {@link #ofBytes} */
    public static long ofPosting(long term, long position, int typeCode) {
        return join(term, (position << TypeCodes.BITS) | typeCode);
    }

    /** What a posting's amount adds to {@link #ofPosting}: nothing if it has none. */
    public static long ofAmount(long term, long position, long amount) {
        return amount == PostingRun.NO_AMOUNT ? 0 : join(join(~term, position), amount);
    }

    public static long ofKey(long key, long firstPosition, long lastPosition) {
        return join(join(key, firstPosition), lastPosition);
    }

    /** @param stored as {@link ControlValues} has it */
    public static long ofClosedKey(byte[] name, byte[] stored) {
        return join(ofBytes(name), ofBytes(stored));
    }

    public static long ofRule(Rule rule) {
        return ofBytes(ControlCodec.encodeRule(rule));
    }

    public static long ofRules(RuleSet rules) {
        var sum = new LongAdder();
        rules.visitAfter("", rule -> {
            sum.add(ofRule(rule));
            return true;
        });
        return sum.sum();
    }

    /** Loses nothing of either number, given the other, and each bit of them reaches every bit of the result. */
    public static long join(long hash, long value) {
        long mixed = hash + (value + 1) * ODD;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    /** Where the digest is stored. */
    public static byte[] key() {
        return KEY.clone();
    }

    public static byte[] encode(ChainHead head, long digest) {
        return head.writeTo(ByteBuffer.allocate(ChainHead.BYTES + Long.BYTES))
                .putLong(digest)
                .array();
    }

    /** Empty unless it was stored for this very head. An earlier release adds to the files and leaves the digest behind. */
    public static OptionalLong decode(byte @Nullable [] stored, ChainHead head) {
        if (stored == null || stored.length != ChainHead.BYTES + Long.BYTES) return OptionalLong.empty();
        var in = ByteBuffer.wrap(stored);
        return ChainHead.readFrom(in).equals(head) ? OptionalLong.of(in.getLong()) : OptionalLong.empty();
    }
}
