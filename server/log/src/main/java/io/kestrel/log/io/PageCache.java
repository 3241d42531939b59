package io.kestrel.log.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Advice to Linux about its page cache, for which Java has no call. It changes no file, and elsewhere does nothing. */
public final class PageCache {
    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final int DONT_NEED = 4;

    /** Linked on first use. */
    private static final class Libc {
        static final MethodHandle OPEN = link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        static final MethodHandle ADVISE =
                link("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

        private static MethodHandle link(String name, FunctionDescriptor signature) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
        }
    }

    private PageCache() {}

    /** Frees the file's pages that are on the disk already. */
    public static void forget(Path file) {
        if (!file.getFileSystem().equals(FileSystems.getDefault()) || !"Linux".equals(System.getProperty("os.name")))
            return;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY_CLOSE_ON_EXEC);
            if (descriptor < 0) return;
            int _ = (int) Libc.ADVISE.invokeExact(descriptor, 0L, 0L, DONT_NEED);
            int _ = (int) Libc.CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            LoggerFactory.getLogger(PageCache.class).debug("Cannot drop {} from the page cache", file, e);
        }
    }
}
