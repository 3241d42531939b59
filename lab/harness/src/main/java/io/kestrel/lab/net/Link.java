package io.kestrel.lab.net;

/**
 * What happens to the bytes that one node sends to another.
 *
 * @param cut nothing arrives, not even the end of a connection, until the link is mended
 * @param lossChance of each chunk being held up, which is how packet loss looks from above TCP
 * @param resetChance of a connection breaking in the middle of a chunk
 */
public record Link(boolean cut, int delayMillis, double lossChance, double resetChance) {
    public static final Link CLEAR = new Link(false, 0, 0, 0);
    public static final Link CUT = new Link(true, 0, 0, 0);
    public static final Link RESET = new Link(false, 0, 0, 1);

    public static Link delayed(int millis) {
        return new Link(false, millis, 0, 0);
    }

    public static Link lossy(double lossChance, double resetChance) {
        return new Link(false, 0, lossChance, resetChance);
    }

    /** Both troubles at once. */
    Link and(Link other) {
        return new Link(
                cut || other.cut,
                delayMillis + other.delayMillis,
                Math.max(lossChance, other.lossChance),
                Math.max(resetChance, other.resetChance));
    }
}
