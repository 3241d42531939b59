package io.kestrel.lab.bench.scale;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Makes the operating system forget a folder's files, of which there may be 200,000. That needs Linux, but no privileges. */
public final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int DONT_NEED = 4;

    private PageCache() {}

    /** Returns false if this machine cannot. */
    public static boolean evict(Path folder) {
        return evict(Stream.of("log", "index")
                .flatMap(part -> list(folder.resolve(part)).stream())
                .toList());
    }

    /** The same for any folder that nothing is changing. */
    static boolean evictAllIn(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            return evict(paths.filter(Files::isRegularFile).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean evict(List<Path> files) {
        if (!System.getProperty("os.name").equals("Linux")) return false;
        MethodHandle open = function("open", ADDRESS, JAVA_INT);
        MethodHandle advise = function("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        MethodHandle close = function("close", JAVA_INT);
        return files.parallelStream().allMatch(file -> {
            try (var arena = Arena.ofConfined()) {
                int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
                // A running node deletes files.
                if (descriptor < 0) return !Files.exists(file);
                int error = (int) advise.invokeExact(descriptor, 0L, 0L, DONT_NEED);
                return (int) close.invokeExact(descriptor) == 0 && error == 0;
            } catch (Throwable e) {
                throw new IllegalStateException("cannot drop " + file + " from the page cache", e);
            }
        });
    }

    /** Pages that are not yet written can neither be evicted, nor be allowed to slow a measured sync. */
    public static void writeBack(Path folder) {
        try (Stream<Path> paths = Files.walk(folder)) {
            paths.toList().parallelStream().forEach(PageCache::sync);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void sync(Path path) {
        try (var file = FileChannel.open(path)) {
            file.force(true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, MemoryLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
    }
}
