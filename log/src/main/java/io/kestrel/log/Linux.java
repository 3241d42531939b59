package io.kestrel.log;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Requests to Linux for which Java has no call. None changes any data. */
public final class Linux {
    public static final int THIS_THREAD = 0;

    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;
    private static final int MADV_POPULATE_WRITE = 23;

    /** Linked on first use. */
    private static final class Libc {
        static final MethodHandle SET_SCHEDULER =
                link("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
        static final MethodHandle ADVISE =
                link("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        /** Room for any C library's {@code sched_param}. */
        static final MemorySegment ZERO_PRIORITY = Arena.global().allocate(64, Long.BYTES);
    }

    private Linux() {}

    static MethodHandle link(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    public static boolean isHere() {
        return "Linux".equals(System.getProperty("os.name"));
    }

    /** An idle thread gives up its core the moment another wants it. The way back takes a privilege, so this may fail. */
    public static boolean setIdle(int threadId, boolean idle) {
        try {
            return (int) Libc.SET_SCHEDULER.invokeExact(threadId, idle ? SCHED_IDLE : SCHED_OTHER, Libc.ZERO_PRIORITY)
                    == 0;
        } catch (Throwable unavailable) {
            return false;
        }
    }

    /** Gives these addresses real memory, and changes no byte of it. Fails before Linux 5.14. */
    public static boolean populate(long address, long bytes) {
        try {
            return (int) Libc.ADVISE.invokeExact(address, bytes, MADV_POPULATE_WRITE) == 0;
        } catch (Throwable unavailable) {
            return false;
        }
    }
}
