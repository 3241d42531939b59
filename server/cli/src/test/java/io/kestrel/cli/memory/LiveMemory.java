package io.kestrel.cli.memory;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.ObjectName;
import jdk.management.VirtualThreadSchedulerMXBean;

/** What this process really holds. It must run with {@link #FLAGS}. */
final class LiveMemory {
    /** A collection leaves nothing dead, no buffer is pooled, and objects are laid out as in a node. */
    static final List<String> FLAGS = List.of(
            "-XX:+UseSerialGC",
            "-XX:MarkSweepAlwaysCompactCount=1",
            "-XX:SoftRefLRUPolicyMSPerMB=0",
            "-XX:+UseCompactObjectHeaders",
            "-XX:NativeMemoryTracking=summary",
            "-Dio.netty.allocator.type=unpooled",
            "-Dio.netty.leakDetection.level=disabled");

    private static final Pattern MALLOC_BY_THE_JVM = Pattern.compile("malloc: (\\d+)KB");
    private static final int MAPPED = 4;
    private static final int IN_ARENAS = 7;
    private static final Optional<MethodHandle> MALLINFO = Linker.nativeLinker()
            .defaultLookup()
            .find("mallinfo2")
            .map(function -> Linker.nativeLinker()
                    .downcallHandle(
                            function,
                            FunctionDescriptor.of(MemoryLayout.structLayout(
                                    MemoryLayout.sequenceLayout(10, ValueLayout.JAVA_LONG)))));

    private LiveMemory() {}

    /** Taken while no thread of the node is at work, since what one has in hand is bounded by the number of threads. */
    static long heapBytes() throws InterruptedException {
        while (isAtWork()) Thread.sleep(1);
        System.gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getCollectionUsage() != null)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
    }

    static long bufferBytes() {
        return ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT)
                .metric()
                .usedDirectMemory();
    }

    /** What TLS and zlib have taken from {@code malloc}, or 0 where the C library does not tell. */
    static long libraryBytes() throws Throwable {
        if (MALLINFO.isEmpty()) return 0;
        // The compilers allocate meanwhile, so the JVM's own part must be the same before and after.
        while (true) {
            long jvmBytes = jvmMallocBytes();
            try (Arena arena = Arena.ofConfined()) {
                long[] figures = ((MemorySegment) MALLINFO.get().invoke((SegmentAllocator) arena))
                        .toArray(ValueLayout.JAVA_LONG);
                if (Math.abs(jvmMallocBytes() - jvmBytes) < 16 << 10)
                    return figures[MAPPED] + figures[IN_ARENAS] - jvmBytes;
            }
        }
    }

    private static boolean isAtWork() {
        return ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class)
                                .getMountedVirtualThreadCount()
                        > 0
                || Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false, 0))
                        .anyMatch(thread ->
                                thread.getThreadName().matches("kestrel-(gateway|http|read|resolve|answers).*")
                                        && thread.getThreadState() == Thread.State.RUNNABLE
                                        && !thread.isInNative());
    }

    private static long jvmMallocBytes() throws Exception {
        Object summary = ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "vmNativeMemory",
                        new Object[] {new String[] {"summary"}},
                        new String[] {String[].class.getName()});
        Matcher total = MALLOC_BY_THE_JVM.matcher(summary.toString());
        if (!total.find()) throw new IllegalStateException("no total in " + summary);
        return Long.parseLong(total.group(1)) << 10;
    }
}
