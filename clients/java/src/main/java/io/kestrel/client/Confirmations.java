package io.kestrel.client;

import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the leader which messages one worker is at, so that their attempts begin and their order keys stay its own. */
final class Confirmations {
    private static final Logger LOG = LoggerFactory.getLogger(Confirmations.class);
    private static final long INTERVAL_SECONDS = 1;
    /** Well within the silence after which the leader takes a worker for dead. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    final String worker = UUID.randomUUID().toString();

    private final ConsumerClient client;
    private final String consumer;
    private final Set<Receipt> held = ConcurrentHashMap.newKeySet();
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile boolean mayBeAwaited;
    private String echo = "";

    Confirmations(ConsumerClient client, String consumer) {
        this.client = client.within(TIMEOUT);
        this.consumer = consumer;
    }

    /** Returns the messages on which the worker may begin. If it throws, it must {@link #forget} them all. */
    List<ConsumerMessage> confirm(ReceivedMessages received) {
        if (received.messages().isEmpty()) return List.of();
        mayBeAwaited = true;
        received.messages().forEach(message -> held.add(message.receipt()));
        Set<Receipt> stale = Set.copyOf(send());
        received.messages().stream()
                .map(ConsumerMessage::receipt)
                .filter(stale::contains)
                .forEach(this::forget);
        return received.messages().stream()
                .filter(message -> !stale.contains(message.receipt()))
                .toList();
    }

    void forget(Receipt receipt) {
        held.remove(receipt);
    }

    /** One call at a time, so that a list is newer than the answer that it echoes. */
    private synchronized List<Receipt> send() {
        ConsumerClient.Confirmed answer = client.confirm(consumer, worker, echo, List.copyOf(held));
        echo = answer.echo();
        return answer.stale();
    }

    void repeatUntilClosed() {
        try {
            while (!closed.await(INTERVAL_SECONDS, TimeUnit.SECONDS)) {
                try {
                    if (mayBeAwaited) send();
                } catch (RuntimeException failure) {
                    LOG.debug("The worker of {} cannot confirm its messages, and keeps trying.", consumer, failure);
                }
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("a worker's own thread was interrupted", e);
        }
    }

    void close() {
        closed.countDown();
    }
}
