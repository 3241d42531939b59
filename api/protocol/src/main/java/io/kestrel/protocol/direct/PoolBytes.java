package io.kestrel.protocol.direct;

import java.io.IOException;

/** Walks a valid, encoded {@code Pool} without making an object of any tag. */
public final class PoolBytes {
    /** Sees the name, the rule, and then each row's tags. */
    public interface Visitor {
        void pool(String name, String rule);

        void tag(int offset, int length);

        void endOfRow();
    }

    private PoolBytes() {}

    public static void walk(byte[] pool, Visitor visitor) {
        var in = new ProtoReader(pool, pool.length);
        try {
            visitor.pool(nextText(in), nextText(in));
            while (in.hasMore()) {
                in.tag();
                int outer = in.enter();
                while (in.hasMore()) {
                    in.tag();
                    int length = in.passOver();
                    visitor.tag(in.offset() - length, length);
                }
                in.leave(outer);
                visitor.endOfRow();
            }
        } catch (IOException e) {
            throw new IllegalArgumentException("not the bytes of a valid pool", e);
        }
    }

    private static String nextText(ProtoReader in) throws IOException {
        in.tag();
        return in.text();
    }
}
