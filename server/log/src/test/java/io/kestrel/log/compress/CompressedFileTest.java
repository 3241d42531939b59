package io.kestrel.log.compress;

import static io.kestrel.log.compress.CompressedFileWriter.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedFileTest {
    private final SplittableRandom random = new SplittableRandom(18);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 16 * BLOCK_BYTES, 1_000_003})
    void anyRangeIsAsInTheOriginalWhetherItCompressesOrNot(int length) throws IOException {
        for (int symbols : new int[] {2, 256}) {
            byte[] original = bytes(length, symbols);
            byte[] stored = compress(original);
            assertThat(CompressedFile.open(ByteSource.of(stored)).storedBytes()).isEqualTo(stored.length);
            assertThat(read(stored, 0, length + 1)).isEqualTo(original);
            for (int i = 0; i < 200; i++) {
                int offset = random.nextInt(length + 10);
                int wanted = random.nextInt(i % 2 == 0 ? 400 : 5 * BLOCK_BYTES);
                assertThat(read(stored, offset, wanted))
                        .isEqualTo(ByteSource.of(original).read(offset, wanted));
            }
        }
    }

    /**
     * RocksDB's library exports another build of zstd under these names, with larger contexts. A binding that asks the class
     * loader for them can get some from each, and then writes past the end of a context.
     */
    @ParameterizedTest
    @ValueSource(strings = {"ZSTD_createCCtx", "ZSTD_compress2", "ZSTD_createDCtx", "ZSTD_decompressDCtx"})
    void zstdWorksWithoutTheNamesThatRocksDbExportsToo(String function) throws IOException {
        byte[] original = bytes(BLOCK_BYTES, 2);

        assertThat(read(compress(original), 0, original.length)).isEqualTo(original);

        assertThat(SymbolLookup.loaderLookup().find(function)).isEmpty();
    }

    @Test
    void everyChangedByteAndEveryShorteningIsNoticed() throws IOException {
        byte[] original = new byte[2 * BLOCK_BYTES + 100];
        for (int i = 0; i < original.length; i += 200) original[i] = (byte) random.nextInt();
        byte[] stored = compress(original);
        for (int at = 0; at < stored.length; at++) {
            byte[] changed = stored.clone();
            changed[at] ^= (byte) (1 << random.nextInt(8));
            byte[] cut = Arrays.copyOf(stored, at);
            assertThatThrownBy(() -> read(changed, 0, original.length)).isInstanceOf(DamagedBlockException.class);
            assertThatThrownBy(() -> read(cut, 0, original.length)).isInstanceOf(DamagedBlockException.class);
        }
    }

    @Test
    void damageSpoilsOnlyItsOwnBlock() throws IOException {
        byte[] original = bytes(3 * BLOCK_BYTES, 4);
        byte[] stored = compress(original);
        stored[stored.length / 2] ^= 1;

        assertThatThrownBy(() -> read(stored, BLOCK_BYTES, 1)).hasMessageContaining("block 1");
        assertThat(read(stored, 0, BLOCK_BYTES)).isEqualTo(Arrays.copyOf(original, BLOCK_BYTES));
        assertThat(read(stored, 2 * BLOCK_BYTES, BLOCK_BYTES))
                .isEqualTo(Arrays.copyOfRange(original, 2 * BLOCK_BYTES, 3 * BLOCK_BYTES));
    }

    @Test
    void theBlocksOfAnotherFileAreRefused() throws IOException {
        byte[] ours = compress(bytes(100, 256));
        byte[] theirs = compress(bytes(100, 256));
        assertThat(theirs).hasSameSizeAs(ours);

        ByteSource mixed = CompressedFile.open(ByteSource.of(ours)).contentIn(ByteSource.of(theirs));
        assertThatThrownBy(() -> mixed.read(0, 1)).isInstanceOf(DamagedBlockException.class);
    }

    private byte[] bytes(int length, int symbols) {
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) bytes[i] = (byte) random.nextInt(symbols);
        return bytes;
    }

    private byte[] compress(byte[] original) throws IOException {
        Path file = folder.resolve("compressed");
        try (var target = Disk.openForWriting(file)) {
            CompressedFileWriter.write(ByteSource.of(original), original.length, target);
        }
        return Files.readAllBytes(file);
    }

    private static byte[] read(byte[] stored, long offset, int length) throws IOException {
        var source = ByteSource.of(stored);
        return CompressedFile.open(source).contentIn(source).read(offset, length);
    }
}
