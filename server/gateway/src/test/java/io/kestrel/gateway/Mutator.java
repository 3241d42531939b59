package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.InvalidRequestException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Damages valid requests in the ways that break parsers. The same seed gives the same inputs. */
public final class Mutator {
    /** For longer runs: {@code -Dfuzz.rounds=5000000 -Dfuzz.seed=N}. */
    public static final int ROUNDS = Integer.getInteger("fuzz.rounds", 50_000);

    private static final long SEED = Long.getLong("fuzz.seed", 1);

    private Mutator() {}

    /** {@code decoder} may reject an input as Invalid and in no other way. Both outcomes must occur. */
    public static void fuzz(List<byte[]> samples, List<byte[]> fragments, Consumer<byte[]> decoder) {
        var random = new SplittableRandom(SEED);
        int accepted = 0;
        for (int round = 0; round < ROUNDS; round++) {
            byte[] input = samples.get(random.nextInt(samples.size()));
            for (int steps = 1 + random.nextInt(3); steps > 0; steps--) input = mutate(input, fragments, random);
            try {
                decoder.accept(input);
                accepted++;
            } catch (InvalidRequestException e) {
                assertThat(e.answer().message()).isNotEmpty();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(
                        "-Dfuzz.seed=%d fails in round %d on %s"
                                .formatted(SEED, round, HexFormat.of().formatHex(input)),
                        e);
            }
        }
        assertThat(accepted).as("inputs that were still valid").isBetween(ROUNDS / 200, ROUNDS - ROUNDS / 10);
    }

    private static byte[] mutate(byte[] input, List<byte[]> fragments, SplittableRandom random) {
        int from = random.nextInt(input.length + 1);
        int to = Math.min(input.length, from + random.nextInt(random.nextBoolean() ? 3 : 40));
        byte[] fragment = fragments.get(random.nextInt(fragments.size()));
        return switch (random.nextInt(6)) {
            case 0 -> splice(input, from, to, new byte[0]);
            case 1 -> splice(input, from, to, fragment);
            case 2 -> splice(input, from, Math.min(input.length, from + fragment.length), fragment);
            case 3 -> splice(input, to, to, Arrays.copyOfRange(input, from, to));
            case 4 -> Arrays.copyOf(input, from);
            default -> splice(input, from, Math.min(input.length, from + 1), new byte[] {(byte) random.nextInt()});
        };
    }

    private static byte[] splice(byte[] input, int from, int to, byte[] replacement) {
        return ByteBuffer.allocate(input.length - (to - from) + replacement.length)
                .put(input, 0, from)
                .put(replacement)
                .put(input, to, input.length - to)
                .array();
    }
}
