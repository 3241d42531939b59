package io.kestrel.cli.node;

import io.kestrel.log.Linux;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Touches a heap of fixed size while the node starts. In a virtual machine the first touch of a page can take
 * milliseconds, so no request should be the first. The JVM's own flag for this does it before anything else, which holds
 * up every start by seconds.
 */
final class HeapTouch {
    private static final Logger LOG = LoggerFactory.getLogger(HeapTouch.class);
    private static final String PROPERTY = "kestrel.touchHeap";

    private static final Pattern PRIVATE_AND_WRITABLE = Pattern.compile("(\\w+)-(\\w+) rw-p 0+ 00:00 0 ");
    private static final VarHandle WORD = ValueLayout.JAVA_INT.varHandle();
    private static final long PAGE_BYTES = 4096;
    /** The threads take turns, so that they work from the front, as allocation does. */
    private static final long STEP_BYTES = 8 << 20;

    private record Span(long from, long to) {
        long bytes() {
            return to - from;
        }
    }

    private HeapTouch() {}

    static void startIfAsked() {
        if (!Boolean.getBoolean(PROPERTY) || !Linux.isHere()) return;
        try {
            List<String> mappings = Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1);
            heapAmong(mappings, Runtime.getRuntime().maxMemory())
                    .ifPresentOrElse(
                            HeapTouch::start,
                            () -> LOG.info(
                                    "This heap is not touched ahead of use. -XX:+AlwaysPreTouch would do that."));
        } catch (IOException e) {
            LOG.debug("Cannot find the heap", e);
        }
    }

    /**
     * The JVM does not say where its heap lies, but no other private, writable mapping has exactly its size. A heap that may
     * still shrink is smaller at the start, and ZGC's, which moves, is not private: those are left alone.
     */
    private static Optional<Span> heapAmong(List<String> mappings, long heapBytes) {
        return mappings.stream()
                .map(PRIVATE_AND_WRITABLE::matcher)
                .filter(Matcher::lookingAt)
                .map(found -> new Span(
                        Long.parseUnsignedLong(found.group(1), 16), Long.parseUnsignedLong(found.group(2), 16)))
                .filter(span -> span.bytes() == heapBytes)
                .findFirst();
    }

    private static void start(Span span) {
        MemorySegment heap = MemorySegment.ofAddress(span.from).reinterpret(span.bytes());
        var next = new AtomicLong();
        Runnable touching = () -> {
            for (long from; (from = next.getAndAdd(STEP_BYTES)) < heap.byteSize(); )
                touch(heap, from, Math.min(from + STEP_BYTES, heap.byteSize()));
        };
        int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 6);
        for (int i = 0; i < threads; i++)
            Thread.ofPlatform().name("heap-touch").daemon().start(touching);
    }

    /** Adding nothing, atomically, is a write that cannot undo another thread's. The JVM's own touching does the same. */
    private static void touch(MemorySegment heap, long from, long to) {
        for (long at = from; at < to; at += PAGE_BYTES) {
            int _ = (int) WORD.getAndAdd(heap, at, 0);
        }
    }
}
