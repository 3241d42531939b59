package io.kestrel.index.keys;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.encoding.Name;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BloomPageTest {
    private static final byte[] BORDER = Name.key("order-5").bytes;

    private final List<byte[]> keys =
            IntStream.range(0, 300).mapToObj(n -> Name.key("order-" + n).bytes).toList();
    private final BloomPage page = new BloomPage(512, 1);
    private final Partitions partitions = new Partitions(List.of(
            new Partition(new byte[] {Name.TEXT_KEY}, BORDER, page),
            new Partition(BORDER, Partitions.end(), new BloomPage(512, 2))));

    @BeforeEach
    void addTheKeys() {
        var adder = new KeyAdder(partitions, 1);
        keys.forEach(key -> adder.add(key, 0, key.length));
        adder.finish();
    }

    @AfterEach
    void free() {
        partitions.all.forEach(Partition::free);
    }

    @Test
    void noFlippedBitOrZeroedWordHidesAKey() throws ReflectiveOperationException {
        var words = (MemorySegment) field(page, "words");
        for (long at = 0; at < words.byteSize(); at += Long.BYTES) {
            long sound = words.get(JAVA_LONG, at);
            for (int bit = 0; bit <= Long.SIZE; bit++) {
                words.set(JAVA_LONG, at, bit == Long.SIZE ? 0 : sound ^ (1L << bit));
                requireEveryKey();
                assertThat(page.hasFlippedBits()).isTrue();
            }
            words.set(JAVA_LONG, at, sound);
        }
        assertThat(page.hasFlippedBits()).isFalse();
    }

    @Test
    void aLargePageBeginsEmptyAndSaysMaybeOnceItIsFreed() {
        var large = new BloomPage((9 << 20) + BloomPage.BLOCK_BYTES, 1);
        try (large) {
            assertThat(large.hasFlippedBits()).isFalse();
            for (long ofFirstOrLastBlock : new long[] {0, -1}) {
                assertThat(large.mayHold(ofFirstOrLastBlock)).isFalse();
                large.add(ofFirstOrLastBlock);
                assertThat(large.mayHold(ofFirstOrLastBlock)).isTrue();
            }
        }
        assertThat(large.mayHold(1L << 62)).isTrue();
    }

    @Test
    void laterKeysDoNotMakeADamagedWordLookSound() throws ReflectiveOperationException {
        ((MemorySegment) field(page, "words")).fill((byte) 0);

        for (long later = 0; later < 100; later++) {
            page.add(later * 0x9E3779B97F4A7C15L);
            requireEveryKey();
        }
    }

    @Test
    void noFlippedBitInABorderBetweenPagesHidesAKey() throws ReflectiveOperationException {
        for (Partition partition : partitions.all) {
            for (byte[] border : List.of(partition.from, partition.to)) {
                for (int bit = 0; bit < Byte.SIZE * border.length; bit++) {
                    border[bit / 8] ^= (byte) (1 << (bit % 8));
                    requireEveryKey();
                    border[bit / 8] ^= (byte) (1 << (bit % 8));
                }
            }
        }
        long[] prefixes = (long[]) field(partitions, "prefixes");
        for (int bit = 0; bit < Long.SIZE; bit++) {
            prefixes[1] ^= 1L << bit;
            requireEveryKey();
            prefixes[1] ^= 1L << bit;
        }
    }

    @Test
    void aFreedPageSaysMaybe() {
        var freed = new BloomPage(64, 1);
        assertThat(freed.mayHold(7)).isFalse();

        freed.close();

        assertThat(freed.mayHold(7)).isTrue();
    }

    /** If this fails, saved pages would miss keys. Give the files other kinds in {@link FilterFiles}. */
    @Test
    void theSameKeysSetTheSameBitsInEveryRelease(@TempDir Path index) throws IOException {
        assertThat(new FilterFiles(index).write(1, page, () -> {}).checksum()).isEqualTo(1063109695);
    }

    private void requireEveryKey() {
        assertThat(keys.stream().allMatch(key -> partitions.mayHold(key, key.length)))
                .isTrue();
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
