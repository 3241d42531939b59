package io.kestrel.model;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/** A signed whole number of 128 bits. No log has enough events for a sum of amounts to overflow one. */
public record Int128(long high, long low) {
    public static final Int128 ZERO = new Int128(0, 0);

    public static Int128 of(long value) {
        return new Int128(value >> 63, value);
    }

    public Int128 plus(Int128 other) {
        long sum = low + other.low;
        return new Int128(high + other.high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0), sum);
    }

    public Int128 minus(Int128 other) {
        return new Int128(high - other.high - (Long.compareUnsigned(low, other.low) < 0 ? 1 : 0), low - other.low);
    }

    public int signum() {
        return high == 0 && low != 0 ? 1 : Long.signum(high);
    }

    /** The nearest long. */
    public long saturated() {
        return high == low >> 63 ? low : high < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    public BigInteger toBigInteger() {
        return new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }
}
