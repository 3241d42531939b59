package io.kestrel.cli.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.protobuf.Descriptors.ServiceDescriptor;
import io.kestrel.cli.memory.Load.Kept;
import io.kestrel.cli.memory.MeasuredNode.Reading;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whatever clients make a node hold, it has charged them at least as much, and it gives all of it back when they leave. The
 * node has a process to itself, and is measured after a collection: its heap, its buffers, and what TLS holds in native code.
 */
@Tag("slow")
class ChargedMemoryTest {
    /** For what the node does by itself meanwhile, and for what is bounded by a constant, such as a spare buffer for each loop. */
    private static final long NOISE_BYTES = 256 << 10;
    /** The same, and what caches and tables have grown by. */
    private static final long KEPT_BYTES = 1 << 20;

    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int ATTEMPTS = 5;

    @TestFactory
    Stream<DynamicTest> withoutTokensInTheClear(@TempDir Path dir) throws IOException {
        return testsOf(new MeasuredNode(dir, false));
    }

    @TestFactory
    Stream<DynamicTest> withTokensOverTls(@TempDir Path dir) throws IOException {
        return testsOf(new MeasuredNode(dir, true));
    }

    @Test
    void noMethodIsLeftOut() {
        List<String> methods = Stream.of(Wire.getDescriptor(), AdminWire.getDescriptor(), Uma.getDescriptor())
                .flatMap(file -> file.getServices().stream())
                .flatMap(ChargedMemoryTest::methodsOf)
                .toList();
        assertThat(new Requests(false).grpcMethods).containsAll(methods);
    }

    private static Stream<String> methodsOf(ServiceDescriptor service) {
        return service.getMethods().stream().map(method -> service.getFullName() + "/" + method.getName());
    }

    private Stream<DynamicTest> testsOf(MeasuredNode node) {
        boolean tls = node.secrets != null;
        return Stream.concat(new Connections(tls).loads.stream(), new Requests(!tls).loads.stream())
                .map(load -> dynamicTest(load.name(), () -> check(node, load)))
                .onClose(node::close);
    }

    /** An undercharge shows each time. What shows only once is a class that was loaded, or a flush of the index. */
    private static void check(MeasuredNode node, Load load) throws IOException {
        for (int attempt = 1; ; attempt++) {
            long storedBefore = node.storedEvents();
            Reading before = node.measure();
            Reading held = hold(node, load).since(before);
            Reading left =
                    await(() -> node.measure().since(before), now -> now.liveBytes() <= KEPT_BYTES, SETTLING_NANOS);
            boolean arrived = load.kept() == Kept.IN_GATEWAY || held.calls() > 0;
            boolean covered = held.liveBytes() <= held.chargedBytes() + NOISE_BYTES;
            // Only the stall stores an event. A load that did would grow the index, and its next copy would hold less.
            long stored = node.storedEvents() - storedBefore;
            if (arrived && covered && stored <= 1 && left.liveBytes() <= KEPT_BYTES) return;
            assertThat(attempt)
                    .as("%s held %s, and left %s and %d events behind", load, held, left, stored)
                    .isLessThan(ATTEMPTS);
        }
    }

    private static Reading hold(MeasuredNode node, Load load) throws IOException {
        if (load.kept() == Kept.WAITING) node.stall();
        long expectedCalls = node.glance().calls() + (load.kept() == Kept.IN_GATEWAY ? 0 : load.count());
        Reading held;
        try (var clients = new Clients(node)) {
            for (int i = 0; i < load.count(); i++) load.sender().send(clients);
            clients.awaitSent();
            // On starved cores some are shed.
            await(node::glance, now -> now.calls() >= expectedCalls, 5 * SETTLING_NANOS);
            held = atRest(node);
        } finally {
            node.resume();
        }
        assertThat(await(node::glance, now -> now.chargedBytes() == 0, PATIENCE_NANOS)
                        .chargedBytes())
                .as("still charged after %s", load)
                .isZero();
        return held;
    }

    /** Once two readings in a row agree. */
    private static Reading atRest(MeasuredNode node) {
        Reading last = node.measure();
        while (true) {
            LockSupport.parkNanos(10_000_000);
            Reading next = node.measure();
            if (next.chargedBytes() == last.chargedBytes()
                    && Math.abs(next.since(last).liveBytes()) < NOISE_BYTES / 4) return next;
            last = next;
        }
    }

    /** The last reading, whether or not it came to pass. */
    private static Reading await(Supplier<Reading> read, Predicate<Reading> condition, long mostNanos) {
        long beganNanos = System.nanoTime();
        while (true) {
            Reading reading = read.get();
            if (condition.test(reading) || System.nanoTime() - beganNanos > mostNanos) return reading;
            LockSupport.parkNanos(2_000_000);
        }
    }
}
