package io.kestrel.log.compress;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.kestrel.log.io.NativeFolder;
import io.kestrel.model.StartupException;
import java.util.Arrays;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Small zstd frames, from any thread. Making a context costs more than using it, so idle ones are kept, the warmest first. */
public final class ZstdFrames {
    private static final int LEVEL = 1;
    /** The table of matches for a usual block then fits the processor's first cache. zstd's own is eight times as large. */
    private static final int SHORT_HASH_LOG = 12;

    private static final int HASH_LOG_OF_LEVEL = 0;
    private static final int MOST_IDLE = 16;
    private static final int SCRATCH_BYTES = 64 << 10;
    /** Fewer bytes hardly ever pay for a frame's header. */
    private static final int LEAST_BYTES = 64;

    private static final BlockingDeque<Compressor> COMPRESSORS = new LinkedBlockingDeque<>(MOST_IDLE);
    private static final BlockingDeque<Decompressor> DECOMPRESSORS = new LinkedBlockingDeque<>(MOST_IDLE);

    /** The bytes are only lent. */
    public interface Sink {
        void accept(byte[] bytes, int offset, int length);
    }

    private static final class Compressor {
        final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(LEVEL);
        final byte[] scratch = new byte[SCRATCH_BYTES];
    }

    private static final class Decompressor {
        final ZstdDecompressCtx context = new ZstdDecompressCtx();
        final byte[] scratch = new byte[SCRATCH_BYTES / 2];
    }

    private ZstdFrames() {}

    /**
     * zstd is unpacked when it is first used, and if that fails its classes are useless for good.
     * This does it ahead of time, and may be repeated.
     */
    public static void loadLibrary() {
        NativeFolder.choose();
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new StartupException(
                    "zstd's native library cannot be loaded: " + e.getMessage() + ". The data is not at fault.", e);
        }
    }

    /**
     * Gives the sink a frame and returns true, unless that would be no shorter than the plain bytes.
     *
     * @param isPinned whether every release must make the same frame of these bytes
     */
    public static boolean compressIfSmaller(byte[] plain, int offset, int length, boolean isPinned, Sink sink) {
        if (length < LEAST_BYTES) return false;
        Compressor compressor = COMPRESSORS.pollFirst() instanceof Compressor idle ? idle : new Compressor();
        try {
            boolean isShort = length <= SCRATCH_BYTES / 2;
            compressor.context.setHashLog(isShort && !isPinned ? SHORT_HASH_LOG : HASH_LOG_OF_LEVEL);
            byte[] frame = isShort ? compressor.scratch : new byte[Math.toIntExact(Zstd.compressBound(length))];
            int frameBytes = compressor.context.compressByteArray(frame, 0, frame.length, plain, offset, length);
            if (frameBytes < length) sink.accept(frame, 0, frameBytes);
            return frameBytes < length;
        } finally {
            if (!COMPRESSORS.offerFirst(compressor)) compressor.context.close();
        }
    }

    /** Null unless the frame holds exactly so many bytes. */
    public static byte @Nullable [] decompress(byte[] frame, int offset, int length, int plainBytes) {
        byte[] plain = new byte[plainBytes];
        return succeeds(with ->
                        with.context.decompressByteArray(plain, 0, plainBytes, frame, offset, length) == plainBytes)
                ? plain
                : null;
    }

    /** Whether the frame holds just those plain bytes. */
    public static boolean holds(byte[] frame, int offset, int length, byte[] plain, int from, int to) {
        return succeeds(with -> {
            byte[] found = to - from <= with.scratch.length ? with.scratch : new byte[to - from];
            int foundBytes = with.context.decompressByteArray(found, 0, found.length, frame, offset, length);
            return Arrays.equals(found, 0, foundBytes, plain, from, to);
        });
    }

    private static boolean succeeds(Predicate<Decompressor> work) {
        Decompressor decompressor = DECOMPRESSORS.pollFirst() instanceof Decompressor idle ? idle : new Decompressor();
        try {
            return work.test(decompressor);
        } catch (ZstdException e) {
            return false;
        } finally {
            if (!DECOMPRESSORS.offerFirst(decompressor)) decompressor.context.close();
        }
    }
}
