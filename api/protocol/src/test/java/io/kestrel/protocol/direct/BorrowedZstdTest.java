package io.kestrel.protocol.direct;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.airlift.compress.MalformedInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class BorrowedZstdTest {
    private static final byte[] PLAIN = "a seat is sold once. ".repeat(1000).getBytes(StandardCharsets.UTF_8);
    private static final byte[] FRAME = Zstd.compress(PLAIN);

    /** Only the cause of a failure tells which decoder was at work. */
    @Test
    void aReaderBorrowsTheNativeDecoderOnceItHasUnpackedMuch() throws IOException {
        var reader = new BlockReader();
        assertFailsOnACutFrame(reader, MalformedInputException.class);

        for (long bytes = 0; bytes < BlockReader.BYTES_BEFORE_BORROWING; bytes += PLAIN.length) assertUnpacks(reader);

        assertFailsOnACutFrame(reader, ZstdException.class);
        assertUnpacks(reader);
        assertThatThrownBy(() -> reader.decompress(FRAME, 0, FRAME.length, PLAIN.length - 1))
                .hasMessage("a block does not have the size that it claims");
    }

    @Test
    void anApplicationWithoutZstdJniHasNothingToLend() {
        assertThat(BorrowedZstd.from(ClassLoader.getPlatformClassLoader())).isNull();
    }

    @Test
    void releasesThatCanCrashBesideRocksDbAreLeftAlone() {
        assertThat(new String[] {"1.5.5-11", "1.5.6-3", "1.5.7-6", "1.5.7-17"}).allMatch(BorrowedZstd::isSafe);
        assertThat(new String[] {"1.4.9-1", "1.5.7-18", "1.5.7-28", "1.5.7-100", "1.5.8-1", "1.6.0-1"})
                .noneMatch(BorrowedZstd::isSafe);
    }

    private static void assertUnpacks(BlockReader reader) throws IOException {
        byte[] message = new byte[FRAME.length + 9];
        System.arraycopy(FRAME, 0, message, 5, FRAME.length);
        byte[] found = reader.decompress(message, 5, FRAME.length, PLAIN.length);
        assertThat(Arrays.mismatch(found, PLAIN)).isEqualTo(PLAIN.length);
    }

    private static void assertFailsOnACutFrame(BlockReader reader, Class<? extends Throwable> cause) {
        assertThatThrownBy(() -> reader.decompress(FRAME, 0, FRAME.length - 3, PLAIN.length))
                .isInstanceOf(IOException.class)
                .hasCauseInstanceOf(cause);
    }
}
