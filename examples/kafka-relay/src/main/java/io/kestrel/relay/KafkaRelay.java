package io.kestrel.relay;

import io.kestrel.client.ConsumerWorker;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Ancestor;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Copies a strict consumer's events to a Kafka topic: at least once, and in order for each key. */
public final class KafkaRelay implements ConsumerWorker.Handler {
    /** Each thread has one message under way, and the producer batches those of all. */
    private static final int CONCURRENCY = 128;

    /** Handlers wait for as long as Kafka is down. A message that is left unacknowledged is delivered again. */
    private static final Duration LONGEST_STOP = Duration.ofSeconds(20);

    private final KestrelClient kestrel;
    private final Producer<String, byte[]> kafka;
    private final String topic;
    private final String keyPrefix;
    private final SentRecords sentRecords = new SentRecords();

    public KafkaRelay(KestrelClient kestrel, Producer<String, byte[]> kafka, String topic, String keyPrefix) {
        this.kestrel = kestrel;
        this.kafka = kafka;
        this.topic = topic;
        this.keyPrefix = keyPrefix;
    }

    public static void main(String[] arguments) {
        if (arguments.length != 4) exit("Usage: KafkaRelay KESTREL-ADDRESSES CONSUMER KAFKA-ADDRESSES TOPIC");
        KestrelClient kestrel = KestrelClient.connect(arguments[0].split(",", -1));
        String name = arguments[1];
        Optional<ConsumerDefinition> consumer = kestrel.consumers().list().stream()
                .map(ConsumerStatus::definition)
                .filter(each -> each.name().equals(name) && each.strict())
                .findFirst();
        if (consumer.isEmpty())
            exit("There is no strict consumer named " + name + ". Any other would let records pass a parked one.");

        var kafka = new KafkaProducer<>(settings(arguments[2]), new StringSerializer(), new ByteArraySerializer());
        var relay = new KafkaRelay(
                kestrel, kafka, arguments[3], consumer.orElseThrow().orderBy());
        ConsumerWorker worker = kestrel.consumers().work(name, CONCURRENCY, relay);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(worker)));
    }

    private static void stop(ConsumerWorker worker) {
        CompletableFuture.runAsync(worker::close)
                .completeOnTimeout(null, LONGEST_STOP.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private static Map<String, Object> settings(String brokers) {
        return Map.of(
                ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
                brokers,
                ProducerConfig.ACKS_CONFIG,
                "all",
                ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
                true,
                // A key's next record waits for the answer to this one.
                ProducerConfig.LINGER_MS_CONFIG,
                0,
                // The producer waits out an outage, and goes on as soon as that ends. If it gave up, the message would
                // fail,
                // and its keys would stand still for the worker's back-off of up to five minutes.
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                (long) Integer.MAX_VALUE,
                ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG,
                10_000,
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                Integer.MAX_VALUE);
    }

    /** Keys go side by side, but each has one record under way: if Kafka rejects that, no later one may have passed it. */
    @Override
    public void handle(ConsumerMessage message) throws ExecutionException, InterruptedException {
        Set<Position> sent = sentRecords.of(message);
        Queue<Sending> underWay = new ArrayDeque<>();
        for (Queue<StoredEvent> events : unsentByKey(message, sent)) underWay.add(sendFirstOf(events));
        ExecutionException rejected = null;
        for (Sending next = underWay.poll(); next != null; next = underWay.poll()) {
            try {
                next.answer().get();
                sent.add(next.events().remove().position());
                if (!next.events().isEmpty()) underWay.add(sendFirstOf(next.events()));
            } catch (ExecutionException failure) {
                rejected = failure;
            }
        }
        if (rejected != null) throw rejected;
    }

    /** One key's events, and Kafka's answer for the first. */
    private record Sending(Queue<StoredEvent> events, Future<?> answer) {}

    private Sending sendFirstOf(Queue<StoredEvent> events) {
        return new Sending(events, kafka.send(recordOf(events.element())));
    }

    private Collection<Queue<StoredEvent>> unsentByKey(ConsumerMessage message, Set<Position> sent) {
        Map<Object, Queue<StoredEvent>> queues = new LinkedHashMap<>();
        for (StoredEvent stored : message.events()) {
            if (sent.contains(stored.position())) continue;
            String key = keyOf(stored.event());
            // One with no key waits for no other.
            queues.computeIfAbsent(key == null ? stored.position() : key, _ -> new ArrayDeque<>())
                    .add(stored);
        }
        return queues.values();
    }

    private @Nullable String keyOf(Event event) {
        return event.tags().stream()
                .filter(tag -> tag.startsWith(keyPrefix))
                .findFirst()
                .orElse(null);
    }

    /** The earliest history that is known to have this event, so that a repeat is still known as one after a vouch or a restore. */
    private UUID historyOf(Position position) {
        UUID earliest = kestrel.history().orElseThrow();
        for (Ancestor ancestor : kestrel.ancestors()) {
            if (!position.isAfter(ancestor.sharedThrough())) earliest = ancestor.history();
        }
        return earliest;
    }

    private ProducerRecord<String, byte[]> recordOf(StoredEvent stored) {
        Event event = stored.event();
        var record = new ProducerRecord<>(topic, keyOf(event), event.data().sharedArray());
        record.headers()
                .add("kestrel-cursor", utf8(Long.toString(stored.position().cursor())))
                .add("kestrel-history", utf8(historyOf(stored.position()).toString()))
                .add("kestrel-position", utf8(Long.toString(stored.position().value())))
                .add("kestrel-type", utf8(event.type()));
        event.tags().forEach(tag -> record.headers().add("kestrel-tag", utf8(tag)));
        return record;
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    @SuppressWarnings("SystemExitOutsideMain")
    private static void exit(String why) {
        System.err.println(why);
        System.exit(2);
    }
}
