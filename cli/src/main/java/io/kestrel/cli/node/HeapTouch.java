package io.kestrel.cli.node;

import io.kestrel.log.Linux;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Has Linux give a heap of fixed size its memory. In a virtual machine the first touch of a page can take milliseconds, so
 * no request should be the first. The JVM's flag for this takes many cores for seconds, before {@link SpareCores} can begin.
 */
final class HeapTouch {
    private static final String PROPERTY = "kestrel.touchHeap";

    private static final Pattern PRIVATE_AND_WRITABLE = Pattern.compile("(\\w+)-(\\w+) rw-p ");
    private static final long STEP_BYTES = 2 << 20;

    private record Span(long from, long to) {}

    private HeapTouch() {}

    /** Waits for the end. A step keeps the process from changing its mappings, so starting meanwhile would take longer. */
    static void runIfAsked() {
        if (Boolean.getBoolean(PROPERTY) && !findHeap().map(HeapTouch::touch).orElse(false))
            LoggerFactory.getLogger(HeapTouch.class)
                    .info("The heap could not be touched ahead of use. -XX:+AlwaysPreTouch would do that.");
    }

    /** The JVM does not say where its heap lies, but no other such mapping has exactly its size. */
    private static Optional<Span> findHeap() {
        try {
            return Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1).stream()
                    .map(PRIVATE_AND_WRITABLE::matcher)
                    .filter(Matcher::lookingAt)
                    .map(found -> new Span(
                            Long.parseUnsignedLong(found.group(1), 16), Long.parseUnsignedLong(found.group(2), 16)))
                    .filter(span -> span.to - span.from == Runtime.getRuntime().maxMemory())
                    .findFirst();
        } catch (IOException notLinux) {
            return Optional.empty();
        }
    }

    private static boolean touch(Span heap) {
        var next = new AtomicLong(heap.from);
        Supplier<Boolean> touching = () -> {
            for (long at; (at = next.getAndAdd(STEP_BYTES)) < heap.to; ) {
                if (!Linux.populate(at, Math.min(STEP_BYTES, heap.to - at))) return false;
            }
            return true;
        };
        return Stream.generate(() -> CompletableFuture.supplyAsync(
                        touching,
                        task -> Thread.ofPlatform().name("heap-touch").daemon().start(task)))
                .limit(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 12))
                .toList()
                .stream()
                .allMatch(CompletableFuture::join);
    }
}
