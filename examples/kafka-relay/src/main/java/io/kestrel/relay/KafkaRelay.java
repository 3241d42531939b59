package io.kestrel.relay;

import io.kestrel.client.ConsumerWorker;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Copies a strict consumer's events to a Kafka topic: at least once, and in order for each key. */
public record KafkaRelay(Producer<String, byte[]> kafka, String topic, String keyPrefix)
        implements ConsumerWorker.Handler {
    /** Each thread has one record under way, and the producer batches those of all. */
    private static final int CONCURRENCY = 128;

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
        var relay = new KafkaRelay(kafka, arguments[3], consumer.orElseThrow().orderBy());
        ConsumerWorker worker = kestrel.consumers().work(name, CONCURRENCY, relay);
        Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
    }

    private static Map<String, Object> settings(String brokers) {
        return Map.of(
                ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
                brokers,
                ProducerConfig.ACKS_CONFIG,
                "all",
                ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
                true,
                // Together they stay within the 30 s that a worker has by default.
                ProducerConfig.MAX_BLOCK_MS_CONFIG,
                5_000,
                ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG,
                10_000,
                ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
                20_000);
    }

    /** One event at a time: if a record timed out, Kafka might still take those that were sent behind it. */
    @Override
    public void handle(ConsumerMessage message) throws ExecutionException, InterruptedException {
        for (StoredEvent stored : message.events()) kafka.send(recordOf(stored)).get();
    }

    private ProducerRecord<String, byte[]> recordOf(StoredEvent stored) {
        Event event = stored.event();
        String key = event.tags().stream()
                .filter(tag -> tag.startsWith(keyPrefix))
                .findFirst()
                .orElse(null);
        var record = new ProducerRecord<>(topic, key, event.data().sharedArray());
        record.headers()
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
