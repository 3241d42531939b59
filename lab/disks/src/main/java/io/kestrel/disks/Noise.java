package io.kestrel.disks;

import java.util.Base64;
import java.util.SplittableRandom;

/** Data that does not compress, for tests whose events must take room on a disk or a link. Equal seeds give equal data. */
public final class Noise {
    private Noise() {}

    public static byte[] bytes(long seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    /** ASCII that compresses to no fewer than so many bytes. It is a third longer. */
    public static String text(long seed, int storedBytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes(seed, storedBytes));
    }
}
