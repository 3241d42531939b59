package io.kestrel.axon;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.awaitility.Awaitility;
import org.axonframework.messaging.core.MessageStream;
import org.axonframework.messaging.core.MessageType;
import org.axonframework.messaging.core.SimpleEntry;
import org.axonframework.messaging.eventhandling.EventMessage;
import org.axonframework.messaging.eventhandling.GenericEventMessage;
import org.junit.jupiter.api.Test;

class PagedStreamTest {
    private static final int PAGES = 5;

    @Test
    void aPageThatArrivesDuringACallbackIsAnnouncedAfterIt() {
        var served = new AtomicInteger();
        PagedStream stream = PagedStream.of(() -> {
            MessageStream.Entry<EventMessage> entry =
                    new SimpleEntry<>(new GenericEventMessage(new MessageType("Sold"), "payload"));
            return CompletableFuture.completedFuture(new Pages.Page(List.of(entry), served.incrementAndGet() == PAGES));
        });
        var running = new AtomicInteger();
        List<Integer> runningAtEachCall = new CopyOnWriteArrayList<>();

        stream.setCallback(() -> {
            runningAtEachCall.add(running.incrementAndGet());
            stream.next();
            while (!stream.hasNextAvailable() && !stream.isCompleted()) LockSupport.parkNanos(1_000_000);
            // Time for the thread that has brought that page to call back too.
            LockSupport.parkNanos(50_000_000);
            running.decrementAndGet();
        });

        Awaitility.await().atMost(Duration.ofMinutes(1)).until(stream::isCompleted);
        assertThat(runningAtEachCall).containsOnly(1);
    }
}
