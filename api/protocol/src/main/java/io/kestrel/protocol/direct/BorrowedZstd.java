package io.kestrel.protocol.direct;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The native decoder of an application that has zstd-jni already, as those do that use Kafka. It takes a quarter to a half less time than ours. The
 * client cannot bring it along, since it cannot be shaded: see journal/deliveries.md.
 */
final class BorrowedZstd {
    private static final String PACKAGE = "com.github.luben.zstd.";

    /** Later ones can mix their functions with RocksDB's, and we must not be what sets that off. See journal/native-crash.md. */
    private static final Pattern SAFE_RELEASES = Pattern.compile("1\\.5\\.([56]-\\d+|7-(\\d|1[0-7]))");

    private static final int MOST_IDLE = 16;

    private final Constructor<? extends Closeable> newContext;
    private final Method decompress;

    /** A context is native memory that no collector frees, so it belongs to no thread. */
    private final BlockingDeque<Closeable> idle = new LinkedBlockingDeque<>(MOST_IDLE);

    private BorrowedZstd(Class<? extends Closeable> context) throws NoSuchMethodException {
        newContext = context.getConstructor();
        decompress = context.getMethod(
                "decompressByteArray", byte[].class, int.class, int.class, byte[].class, int.class, int.class);
    }

    /** Null unless the loader has a safe release, and its native library loads. */
    static @Nullable BorrowedZstd from(@Nullable ClassLoader loader) {
        try {
            Class<?> version = Class.forName(PACKAGE + "util.ZstdVersion", true, loader);
            if (!isSafe(String.valueOf(version.getField("VERSION").get(null)))) return null;
            // This may fail and be repeated. A class that failed to load it would be useless to the application too.
            Class.forName(PACKAGE + "util.Native", true, loader)
                    .getMethod("load")
                    .invoke(null);
            return new BorrowedZstd(
                    Class.forName(PACKAGE + "ZstdDecompressCtx", true, loader).asSubclass(Closeable.class));
        } catch (ReflectiveOperationException | RuntimeException | LinkageError unusable) {
            return null;
        }
    }

    static boolean isSafe(String release) {
        return SAFE_RELEASES.matcher(release).matches();
    }

    /** Returns how many bytes the frame held. */
    int decompress(byte[] frame, int offset, int length, byte[] plain) throws IOException {
        Closeable context = idle.pollFirst();
        try {
            if (context == null) context = newContext.newInstance();
            return (Integer) decompress.invoke(context, plain, 0, plain.length, frame, offset, length);
        } catch (ReflectiveOperationException malformed) {
            throw new IOException("a block cannot be decompressed", malformed.getCause());
        } finally {
            if (context != null && !idle.offerFirst(context)) context.close();
        }
    }
}
