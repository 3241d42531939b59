package io.kestrel.disks;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Seeded damage to a well-formed message or file, of the kinds that upset decoders. */
public final class Mutations {
    private static final byte[] AWKWARD = {0, 1, -1, 0x7f, -128};

    private Mutations() {}

    public static byte[] of(byte[] original, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] bytes = original.clone();
        for (int changes = random.nextInt(1, 4); changes > 0 && bytes.length > 0; changes--) {
            int at = random.nextInt(bytes.length);
            switch (random.nextInt(5)) {
                case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
                case 1 -> bytes[at] = (byte) random.nextInt();
                case 2 ->
                    Arrays.fill(
                            bytes,
                            at,
                            Math.min(bytes.length, at + random.nextInt(1, 9)),
                            AWKWARD[random.nextInt(AWKWARD.length)]);
                case 3 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 8));
                default ->
                    System.arraycopy(
                            original,
                            at % original.length,
                            bytes,
                            0,
                            Math.min(bytes.length, original.length - at % original.length));
            }
        }
        return bytes;
    }
}
