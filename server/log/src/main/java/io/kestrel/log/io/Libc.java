package io.kestrel.log.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The few calls of Linux's C library that Java lacks. Each is linked on first use, and fails as C does, with -1. */
final class Libc {
    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;

    private static final class Handles {
        static final MethodHandle OPEN = link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
        static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
        static final MethodHandle ADVISE =
                link("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle READ =
                link("preadv2", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));
    }

    /** Apart, since it is first needed when something has already failed. */
    private static final class ErrorText {
        static final MethodHandle STRERROR = link("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT));
    }

    /** Apart, since a C library that is too old for the others has these. */
    private static final class Memory {
        static final MethodHandle ALLOCATE =
                link("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
        static final MethodHandle ADVISE =
                link("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
        static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ADDRESS));
    }

    /** Apart, since C libraries have had it only for a few years. */
    private static final class Status {
        static final int WORKING_DIRECTORY = -100;
        static final int INODE_ONLY = 0x100;
        // The struct is the same on every processor.
        static final int BYTES = 256;
        static final int INODE_AT = 32;
        static final int DEVICE_AT = 136;
        static final @Nullable MethodHandle STATX =
                linkIfPresent("statx", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS));
    }

    /** Most C libraries have no functions for these two calls. */
    private static final class Scheduling {
        static final long SET_ATTRIBUTES = switch (System.getProperty("os.arch")) {
            case "amd64" -> 314;
            case "aarch64" -> 274;
            default -> 0;
        };
        static final long GET_ATTRIBUTES = SET_ATTRIBUTES + 1;
        static final long BYTES = 48;
        static final int POLICY_AT = 4;
        static final int FLAGS_AT = 8;
        static final long RESET_ON_FORK = 1;
        static final int SLICE_AT = 24;
        static final int USUAL_POLICY = 0;
        static final @Nullable MethodHandle SYSCALL = linkIfPresent(
                "syscall",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
    }

    record Inode(long device, long number) {}

    private Libc() {}

    private static @Nullable MethodHandle linkIfPresent(
            String name, FunctionDescriptor signature, Linker.Option... options) {
        try {
            return "Linux".equals(System.getProperty("os.name")) ? link(name, signature, options) : null;
        } catch (RuntimeException | LinkageError notLinked) {
            return null;
        }
    }

    private static MethodHandle link(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }

    /** In the language and the encoding that the JDK's own messages have. Null on another system, or if it cannot be linked. */
    @SuppressWarnings("restricted")
    static @Nullable String describeError(int number) {
        if (!"Linux".equals(System.getProperty("os.name"))) return null;
        try {
            MemorySegment text =
                    ((MemorySegment) ErrorText.STRERROR.invokeExact(number)).reinterpret(Integer.MAX_VALUE);
            int length = 0;
            while (text.get(JAVA_BYTE, length) != 0) length++;
            return new String(
                    text.asSlice(0, length).toArray(JAVA_BYTE),
                    Charset.forName(System.getProperty("sun.jnu.encoding")));
        } catch (Throwable notLinked) {
            return null;
        }
    }

    /** Also fails on another system, on a file system of Java's own, and with a C library that is too old. */
    static int openForReading(Path file) {
        if (!file.getFileSystem().equals(FileSystems.getDefault()) || !"Linux".equals(System.getProperty("os.name")))
            return -1;
        try (Arena arena = Arena.ofConfined()) {
            return (int) Handles.OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY_CLOSE_ON_EXEC);
        } catch (Throwable notLinked) {
            return -1;
        }
    }

    /** Null if there is no such file, or it cannot be told in this way. */
    static @Nullable Inode inodeOf(Path file) {
        if (!file.getFileSystem().equals(FileSystems.getDefault()) || Status.STATX == null) return null;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(Status.BYTES, Long.BYTES);
            int result = (int) Status.STATX.invokeExact(
                    Status.WORKING_DIRECTORY, arena.allocateFrom(file.toString()), 0, Status.INODE_ONLY, status);
            return result == 0 && (status.get(JAVA_INT, 0) & Status.INODE_ONLY) != 0
                    ? new Inode(status.get(JAVA_LONG, Status.DEVICE_AT), status.get(JAVA_LONG, Status.INODE_AT))
                    : null;
        } catch (Throwable e) {
            throw new IllegalStateException("statx", e);
        }
    }

    /** Its priority stays, as does all of a policy that an operator has chosen. A refusal is ignored. */
    static void setSliceOfThisThread(long nanos, boolean isInherited) {
        if (Scheduling.SYSCALL == null
                || Scheduling.SET_ATTRIBUTES == 0
                || Thread.currentThread().isVirtual()) return;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(Scheduling.BYTES, Long.BYTES);
            long result = (long)
                    Scheduling.SYSCALL.invokeExact(Scheduling.GET_ATTRIBUTES, 0L, attributes, Scheduling.BYTES, 0L);
            if (result != 0 || attributes.get(JAVA_INT, Scheduling.POLICY_AT) != Scheduling.USUAL_POLICY) return;
            attributes.set(JAVA_LONG, Scheduling.SLICE_AT, nanos);
            if (!isInherited) attributes.set(JAVA_LONG, Scheduling.FLAGS_AT, Scheduling.RESET_ON_FORK);
            long _ = (long) Scheduling.SYSCALL.invokeExact(Scheduling.SET_ATTRIBUTES, 0L, attributes, 0L, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("sched_setattr", e);
        }
    }

    static void close(int descriptor) {
        try {
            int _ = (int) Handles.CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IllegalStateException("close", e);
        }
    }

    /** @param length 0 for all the rest of the file */
    static void advise(int descriptor, long offset, long length, int advice) {
        try {
            int _ = (int) Handles.ADVISE.invokeExact(descriptor, offset, length, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("posix_fadvise", e);
        }
    }

    /** Memory that has been given that advice before its first touch, and is freed with the arena. Null if there is none. */
    @SuppressWarnings("restricted")
    static @Nullable MemorySegment allocate(Arena arena, long bytes, long alignment, int advice) {
        if (!"Linux".equals(System.getProperty("os.name"))) return null;
        MemorySegment start;
        try {
            start = (MemorySegment) Memory.ALLOCATE.invokeExact(alignment, Math.ceilDiv(bytes, alignment) * alignment);
            if (start.address() == 0) return null;
            int _ = (int) Memory.ADVISE.invokeExact(start, bytes, advice);
        } catch (Throwable notLinked) {
            return null;
        }
        return start.reinterpret(bytes, arena, Libc::free);
    }

    private static void free(MemorySegment memory) {
        try {
            Memory.FREE.invokeExact(memory);
        } catch (Throwable e) {
            throw new IllegalStateException("free", e);
        }
    }

    /** Reads into the start of {@code target}, and returns how many bytes. */
    static int read(int descriptor, long offset, byte[] target, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            // One block holds a struct iovec, and then the buffer that it points to.
            long vectorBytes = 2L * Long.BYTES;
            MemorySegment block = arena.allocate(vectorBytes + target.length, Long.BYTES);
            block.set(JAVA_LONG, 0, block.address() + vectorBytes);
            block.set(JAVA_LONG, Long.BYTES, target.length);
            int read = (int) (long) Handles.READ.invokeExact(descriptor, block, 1, offset, flags);
            if (read > 0) MemorySegment.copy(block, JAVA_BYTE, vectorBytes, target, 0, read);
            return read;
        } catch (Throwable e) {
            throw new IllegalStateException("preadv2", e);
        }
    }
}
