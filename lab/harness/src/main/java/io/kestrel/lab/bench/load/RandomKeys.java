package io.kestrel.lab.bench.load;

import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** Keys as many applications make them: UUIDv4, with no time in them. The store has to look each one up in its files. */
public final class RandomKeys {
    private RandomKeys() {}

    public static String next() {
        return next(ThreadLocalRandom.current());
    }

    public static String next(RandomGenerator random) {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000, (random.nextLong() >>> 2) | Long.MIN_VALUE).toString();
    }
}
