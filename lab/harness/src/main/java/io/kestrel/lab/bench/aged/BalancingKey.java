package io.kestrel.lab.bench.aged;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.KeyRange;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.UUID;

/**
 * A node audits its index against its log by comparing two sums, and the model's log lacks the made-up events. So
 * the last made-up entry is a key that brings the sum of them all to zero. The audit then runs as it always does, and still
 * finds any entry that is malformed or has changed.
 */
final class BalancingKey {
    static final KeyRange RANGE = new KeyRange(1, 1);

    /** The multipliers of {@link ContentDigest#join}, which can never change. */
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private static final long FIRST_MIX = 0xBF58476D1CE4E5B9L;
    private static final long SECOND_MIX = 0x94D049BB133111EBL;

    private BalancingKey() {}

    /** The name of a UUID key that, with {@link #RANGE}, adds {@code wanted} to the digest. */
    static byte[] adding(long wanted) {
        byte[] name = Name.key(new UUID(0, 0).toString()).bytes;
        ByteBuffer words = ByteBuffer.wrap(name).order(ByteOrder.LITTLE_ENDIAN);
        long ofName = hashBefore(hashBefore(wanted, RANGE.last()), RANGE.first());
        long afterSecondWord = hashBefore(ofName, name[2 * Long.BYTES]);
        long afterFirstWord = ContentDigest.join(name.length * ODD, words.getLong(0));
        words.putLong(Long.BYTES, (unmix(afterSecondWord) - afterFirstWord) * inverse(ODD) - 1);
        check(
                ContentDigest.ofKey(ContentDigest.ofBytes(name), RANGE.first(), RANGE.last()) == wanted,
                "the index's digest is no longer the one that the aged model undoes");
        return name;
    }

    /** The hash that gives {@code joined} when it is joined with {@code value}. */
    private static long hashBefore(long joined, long value) {
        return unmix(joined) - (value + 1) * ODD;
    }

    private static long unmix(long mixed) {
        return unshift(unshift(unshift(mixed, 31) * inverse(SECOND_MIX), 27) * inverse(FIRST_MIX), 30);
    }

    /** Undoes {@code x ^ (x >>> bits)}, for a third of a word's bits or more. */
    private static long unshift(long value, int bits) {
        return value ^ (value >>> bits) ^ (value >>> (2 * bits));
    }

    private static long inverse(long odd) {
        return BigInteger.valueOf(odd)
                .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
    }
}
