package io.kestrel.lab.bench.load;

import io.kestrel.model.Data;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Event data: a serial number, so that no two are equal, then text that compresses about as well as real JSON. */
public final class Payloads {
    private static final int POOL_BYTES = 16 << 20;
    private static final int SERIAL_BYTES = Long.BYTES;
    private static final List<String> FIELDS =
            List.of("price", "fee", "session", "device", "queue", "referrer", "basket", "card", "locale", "trace");

    private final byte[] pool;
    private final int meanBytes;
    private final AtomicLong serial;

    public Payloads(long seed, int meanBytes) {
        this(seed, meanBytes, POOL_BYTES);
    }

    Payloads(long seed, int meanBytes, int poolBytes) {
        var random = new SplittableRandom(seed);
        var text = new StringBuilder(poolBytes + 64);
        while (text.length() < poolBytes) {
            text.append('"').append(FIELDS.get(random.nextInt(FIELDS.size()))).append("\":\"");
            text.append(Long.toHexString(random.nextLong() >>> random.nextInt(56)))
                    .append("\",");
        }
        pool = text.toString().getBytes(StandardCharsets.US_ASCII);
        serial = new AtomicLong(random.nextLong());
        this.meanBytes = meanBytes;
    }

    /** Between half and one and a half times the mean size. Thread-safe. */
    public Data next(RandomGenerator random) {
        return numbered(serial.getAndIncrement(), random);
    }

    /** Depends on its arguments alone, whatever other threads do. */
    public Data numbered(long number, RandomGenerator random) {
        int size = Math.max(SERIAL_BYTES, meanBytes / 2 + random.nextInt(meanBytes + 1));
        int from = random.nextInt(pool.length - size);
        byte[] bytes = Arrays.copyOfRange(pool, from, from + size);
        for (int i = 0; i < SERIAL_BYTES; i++) bytes[i] = (byte) ('0' + ((number >>> (6 * i)) & 63));
        return Data.wrap(bytes);
    }
}
