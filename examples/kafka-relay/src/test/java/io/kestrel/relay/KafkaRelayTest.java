package io.kestrel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Nack;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With a real broker, three real nodes and two relays, each in a process of its own. */
@Tag("slow")
class KafkaRelayTest {
    private static final String TOPIC = "sales";
    private static final String CONSUMER = "to-kafka";
    private static final int PARTITIONS = 3;
    private static final int FANS = 20;
    private static final int SALES_A_STEP = 600;
    private static final Duration PATIENCE = Duration.ofMinutes(4);
    /** How long a broker can take to come back on busy cores. */
    private static final Duration SLOW_RESTART = Duration.ofSeconds(25);

    private static final ConsumerDefinition DEFINITION = ConsumerDefinition.of(CONSUMER, Query.ofTypes("SeatSold"))
            .orderBy("fan:")
            .strict(true)
            .maxAttempts(1000);

    @TempDir
    Path folder;

    private final List<Process> processes = new ArrayList<>();
    private final String broker = "127.0.0.1:" + FreePorts.claim();
    private final Map<String, List<String>> sold = new HashMap<>();
    private int sales;

    @AfterEach
    void endProcesses() {
        processes.forEach(Processes::kill);
    }

    @Test
    void nothingIsLostOrReorderedWhenARelayTheBrokerAndTheLeaderAreKilled() throws Exception {
        String settings = formatBroker();
        Process kafka = start("kafka.Kafka", settings);
        try (LocalCluster cluster = LocalCluster.start(
                        ClusterOptions.in(folder.resolve("kestrel")).light());
                KestrelClient kestrel = clientOf(cluster);
                Admin admin = Admin.create(clientSettings())) {
            admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 1)))
                    .all()
                    .get();
            kestrel.consumers().put(DEFINITION.ackWithin(Duration.ofSeconds(3)));
            Process first = startRelay(cluster);

            sellAndAwaitTheFirst(kestrel);
            Processes.kill(first);
            startRelay(cluster);
            startRelay(cluster);

            sellAndAwaitTheFirst(kestrel);
            Processes.kill(kafka);
            start("kafka.Kafka", settings);

            sellAndAwaitTheFirst(kestrel);
            cluster.leader().kill();

            sellAndAwaitTheFirst(kestrel);
            await(kestrel, status -> status.lagEvents() == 0);
        }

        assertThat(readTopic()).isEqualTo(sold);
    }

    @Test
    void aMessageWithManyAttemptsBehindItGoesOnOnceTheBrokerIsBack() throws Exception {
        String settings = formatBroker();
        Process kafka = start("kafka.Kafka", settings);
        try (LocalCluster cluster = startOneNode("kestrel");
                KestrelClient kestrel = clientOf(cluster)) {
            kestrel.consumers().put(DEFINITION.ackWithin(Duration.ofMinutes(10)));
            sell(kestrel, sale("fan:ada"));
            Nack atOnce = Nack.failed("timed out", Duration.ZERO);
            for (int attempt = 1; attempt < 5; attempt++) kestrel.consumers().nack(CONSUMER, receive(kestrel), atOnce);
            List<Receipt> fifth = receive(kestrel);
            startRelay(cluster);
            sell(kestrel, sale("fan:bo"));
            await(kestrel, _ -> readTopic().containsKey("fan:bo"));

            Processes.kill(kafka);
            kestrel.consumers().nack(CONSUMER, fifth, atOnce);
            Thread.sleep(SLOW_RESTART);
            start("kafka.Kafka", settings);

            assertThat(Files.readString(folder.resolve("output.log")).lines())
                    .as("a failure of the sixth attempt, after which the next waits for five minutes")
                    .noneMatch(line -> line.contains("at the message of " + CONSUMER));
            await(kestrel, status -> status.lagEvents() == 0);
        }

        assertThat(readTopic()).isEqualTo(sold);
    }

    @Test
    void afterARestoreAReaderTakesTheNewSalesAndDropsTheRepeats() throws Exception {
        start("kafka.Kafka", formatBroker());
        String backup = folder.resolve("backup").toString();
        try (LocalCluster cluster = startOneNode("kestrel");
                KestrelClient kestrel = clientOf(cluster)) {
            kestrel.consumers().put(DEFINITION);
            sell(kestrel, sale("fan:ada"));
            run(Main.class.getName(), "backup", backup, "--dir", cluster.dir().toString());
            relayOneMoreSale(cluster, kestrel);
        }
        run(
                Main.class.getName(),
                "restore",
                backup,
                "--dir",
                folder.resolve("restored").toString(),
                "--base-port",
                "0",
                "--nodes",
                "1",
                "--parent-dead",
                "--keep-rules");
        try (LocalCluster cluster = startOneNode("restored");
                KestrelClient kestrel = clientOf(cluster)) {
            relayOneMoreSale(cluster, kestrel);
        }

        assertThat(readTopic()).isEqualTo(sold);
    }

    @Test
    void anAppendsKeysGoSideBySideAndARejectedRecordStopsOnlyItsOwn() throws Exception {
        var kafka = new MockProducer<>(false, null, new StringSerializer(), new ByteArraySerializer());
        try (LocalCluster cluster = startOneNode("kestrel");
                KestrelClient kestrel = clientOf(cluster)) {
            kestrel.consumers().put(DEFINITION);
            sell(kestrel, sale("fan:ada"), sale("fan:ada"), sale("fan:bo"), sale("fan:bo"));
            var message = kestrel.consumers()
                    .receive(CONSUMER, 1, Duration.ofMinutes(1))
                    .getFirst();
            var handling = new FutureTask<>(() -> {
                new KafkaRelay(kestrel, kafka, TOPIC, "fan:").handle(message);
                return true;
            });
            Thread.startVirtualThread(handling);

            await(kestrel, _ -> kafka.history().size() == 2);
            kafka.errorNext(new RecordTooLargeException());
            await(kestrel, _ -> !kafka.completeNext() && handling.isDone());

            assertThat(handling.exceptionNow()).hasCauseInstanceOf(RecordTooLargeException.class);
            assertThat(kafka.history()).map(ProducerRecord::key).containsExactly("fan:ada", "fan:bo", "fan:bo");
        }
    }

    @Test
    void aLargeAppendThatOutlastsItsDeliveryIsNotSentAgainFromTheStart() throws Exception {
        var kafka = new MockProducer<>(true, null, new StringSerializer(), new ByteArraySerializer());
        try (LocalCluster cluster = startOneNode("kestrel");
                KestrelClient kestrel = clientOf(cluster)) {
            kestrel.consumers().put(DEFINITION.ackWithin(Duration.ofSeconds(1)));
            sell(
                    kestrel,
                    IntStream.range(0, 1000).mapToObj(_ -> sale("fan:ada")).toArray(Event[]::new));
            var relay = new KafkaRelay(kestrel, kafka, TOPIC, "fan:");

            for (int delivery = 0; delivery < 2; delivery++)
                relay.handle(kestrel.consumers()
                        .receive(CONSUMER, 1, Duration.ofMinutes(1))
                        .getFirst());

            assertThat(kafka.history().size()).isEqualTo(1000);
        }
    }

    private void relayOneMoreSale(LocalCluster cluster, KestrelClient kestrel) throws IOException {
        Position last = sell(kestrel, sale("fan:ada"));
        Process relay = startRelay(cluster);
        await(kestrel, status -> !last.isAfter(status.position()));
        Processes.kill(relay);
    }

    private LocalCluster startOneNode(String name) {
        return LocalCluster.start(
                ClusterOptions.in(folder.resolve(name)).nodes(1).light());
    }

    private Process startRelay(LocalCluster cluster) throws IOException {
        return start(KafkaRelay.class.getName(), String.join(",", cluster.addressList()), CONSUMER, broker, TOPIC);
    }

    private static KestrelClient clientOf(LocalCluster cluster) {
        return KestrelClient.builder(cluster.addressList()).timeout(PATIENCE).build();
    }

    private static Position sell(KestrelClient kestrel, Event... events) {
        return ((AppendResult.Committed) kestrel.append(Append.of(events))).last();
    }

    private static List<Receipt> receive(KestrelClient kestrel) {
        return List.of(kestrel.consumers()
                .receive(CONSUMER, 1, Duration.ofMinutes(1))
                .getFirst()
                .receipt());
    }

    /** Each fan's sales go one at a time, so most are still under way when this returns. */
    private void sellAndAwaitTheFirst(KestrelClient kestrel) throws IOException {
        List<Append> appends = new ArrayList<>();
        for (int i = 0; i < SALES_A_STEP; i++) appends.add(Append.of(sale("fan:" + i % FANS), sale("fan:" + i % FANS)));
        List<AppendResult> answers = kestrel.append(new Group(Condition.NONE, appends));
        assertThat(answers).allMatch(AppendResult.Committed.class::isInstance);
        await(kestrel, status -> status.position().isAfter(((AppendResult.Committed) answers.getFirst()).first()));
    }

    private Event sale(String fan) {
        String data = "sale " + ++sales;
        sold.computeIfAbsent(fan, _ -> new ArrayList<>()).add(data);
        return Event.of("SeatSold", List.of("show:1", fan), Data.of(data));
    }

    private void await(KestrelClient kestrel, Predicate<ConsumerStatus> condition) throws IOException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.test(kestrel.consumers().list().getFirst())) {
            if (System.nanoTime() - deadline > 0)
                throw new AssertionError(
                        kestrel.consumers().list() + "\n" + Files.readString(folder.resolve("output.log")));
            LockSupport.parkNanos(10_000_000);
        }
    }

    /** As the README tells a reader to: it drops a record that is not beyond the last with its key. */
    private Map<String, List<String>> readTopic() {
        Map<String, List<String>> read = new HashMap<>();
        Map<String, Long> reached = new HashMap<>();
        var partitions = IntStream.range(0, PARTITIONS)
                .mapToObj(number -> new TopicPartition(TOPIC, number))
                .toList();
        try (var reader = new KafkaConsumer<>(clientSettings(), new StringDeserializer(), new StringDeserializer())) {
            reader.assign(partitions);
            reader.seekToBeginning(partitions);
            var ends = reader.endOffsets(partitions);
            while (partitions.stream()
                    .anyMatch(partition -> reader.position(partition) < Objects.requireNonNull(ends.get(partition)))) {
                for (var record : reader.poll(Duration.ofSeconds(1))) {
                    long cursor = Long.parseLong(new String(
                            record.headers().lastHeader("kestrel-cursor").value(), StandardCharsets.UTF_8));
                    if (cursor <= reached.getOrDefault(record.key(), 0L)) continue;
                    reached.put(record.key(), cursor);
                    read.computeIfAbsent(record.key(), _ -> new ArrayList<>()).add(record.value());
                }
            }
        }
        return read;
    }

    private Map<String, Object> clientSettings() {
        return Map.of("bootstrap.servers", broker, "default.api.timeout.ms", (int) PATIENCE.toMillis());
    }

    private String formatBroker() throws IOException, InterruptedException {
        Path settings = Files.writeString(folder.resolve("kafka.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@%2$s
                log.dirs=%3$s
                num.partitions=%4$d
                log.cleaner.dedupe.buffer.size=2097152
                """.formatted(
                        broker, "127.0.0.1:" + FreePorts.claim(), folder.resolve("kafka"), PARTITIONS));
        run("kafka.tools.StorageTool", "format", "-t", Uuid.randomUuid().toString(), "-c", settings.toString());
        return settings.toString();
    }

    private void run(String mainClass, String... arguments) throws IOException, InterruptedException {
        assertThat(start(mainClass, arguments).waitFor())
                .as(Files.readString(folder.resolve("output.log")))
                .isZero();
    }

    private Process start(String mainClass, String... arguments) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(
                List.of(java, "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", NodeSpec.classPath(), mainClass));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        folder.resolve("output.log").toFile()))
                .start();
        Reaper.watch(process);
        processes.add(process);
        return process;
    }
}
