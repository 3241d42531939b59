package io.kestrel.log.batch;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** An append's idempotency key, and where its events lie. */
public record AppendKey(String key, long firstPosition, int eventCount) {
    /** In log order. Imported events may belong to no append. */
    public static List<AppendKey> allIn(Batch batch) {
        List<AppendKey> keys = new ArrayList<>();
        batch.scan(new Batch.Visitor() {
            @Override
            public void key(long first, long last, byte[] bytes, int offset, int length) {
                String key = new String(bytes, offset, length, StandardCharsets.UTF_8);
                keys.add(new AppendKey(key, first, (int) (last - first + 1)));
            }

            @Override
            public void type(long position, byte[] bytes, int offset, int length) {}

            @Override
            public void tag(long position, byte[] bytes, int offset, int length) {}
        });
        return keys;
    }
}
