package io.kestrel.cli.process;

import static io.kestrel.cli.process.ScriptedWorker.CONSUMER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ConsumerClient;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Event;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each client's worker, as a process, when answers are lost, it crashes, a handler hangs or the leader changes. */
@SuppressWarnings("NullAway.Init")
class WorkerFaultsTest extends RealProcessTest {
    private static final ConsumerDefinition BY_FAN =
            ConsumerDefinition.of(CONSUMER, Query.ALL).orderBy("fan:").maxAttempts(1);

    private final ClientProxy link = closedAfterwards(new ClientProxy());
    private KestrelClient kestrel;
    private ConsumerClient consumers;
    private Process process;

    @BeforeEach
    void startANode() {
        start(options(1).customise(link::before));
        kestrel = client();
        consumers = kestrel.consumers();
    }

    @ParameterizedTest
    @EnumSource
    void aMessageThatIsLostOnItsWayCostsNoAttempt(ScriptedWorker worker) {
        consumers.put(BY_FAN.ackWithin(Duration.ofSeconds(2)));
        committed(kestrel.append(Append.of(Event.of("Sold").withData("x".repeat(900_000)))));
        link.breakAfter(800_000);

        launch(worker, 1);

        await("the end of the message", () -> consumers.list().getFirst().lagEvents() == 0);
        assertThat(link.hasBroken()).isTrue();
        assertThat(dir.resolve("Sold")).exists();
    }

    @ParameterizedTest
    @EnumSource
    void aCrashParksOnlyTheMessageThatCausedIt(ScriptedWorker worker) {
        consumers.put(BY_FAN.ackWithin(Duration.ofSeconds(15)));
        append("Slow", "fan:ada");
        Position poison = append("Poison", "fan:bob");
        launch(worker, 2);

        await("the end of both", () -> {
            if (!process.isAlive()) launch(worker, 2);
            return consumers.list().getFirst().lagEvents() == 0;
        });

        assertThat(consumers.parked(CONSUMER, Position.START))
                .map(ParkedMessage::position)
                .containsExactly(poison);
    }

    @ParameterizedTest
    @EnumSource
    void aNewLeaderLeavesAKeyToTheHandlerThatIsAtIt(ScriptedWorker worker) throws Exception {
        consumers.put(BY_FAN.ackWithin(Duration.ofHours(1)));
        beginASlowSale(worker);

        changeLeader();

        requireThatOnlyItsKeyWaits();
    }

    @ParameterizedTest
    @EnumSource
    void aHandlerThatHangsKeepsItsKeyAlthoughItsMessageIsParked(ScriptedWorker worker) throws Exception {
        consumers.put(BY_FAN.ackWithin(Duration.ofSeconds(1)));
        beginASlowSale(worker);

        await("the parking", () -> consumers.list().getFirst().parked() == 1);

        assertThat(consumers.receive(CONSUMER, 1, Duration.ofSeconds(1))).isEmpty();
        consumers.put(BY_FAN.ackWithin(Duration.ofHours(1)));
        changeLeader();
        requireThatOnlyItsKeyWaits();
    }

    @ParameterizedTest
    @EnumSource
    void aHandlerThatHangsKeepsItsKeyAlthoughAnotherWorkerAcknowledgesItsMessage(ScriptedWorker worker)
            throws Exception {
        consumers.put(BY_FAN.maxAttempts(1000).ackWithin(Duration.ofSeconds(1)));
        beginASlowSale(worker);

        await(
                "another attempt",
                () -> consumers.receive(CONSUMER, 1, Duration.ofSeconds(1)).stream()
                        .anyMatch(again -> consumers
                                .ack(CONSUMER, List.of(again.receipt()))
                                .isEmpty()));

        assertThat(consumers.receive(CONSUMER, 1, Duration.ofSeconds(1))).isEmpty();
        consumers.put(BY_FAN.ackWithin(Duration.ofHours(1)));
        changeLeader();
        requireThatOnlyItsKeyWaits();
    }

    @ParameterizedTest
    @EnumSource
    void handlersThatHangGiveUpTheirPlaces(ScriptedWorker worker) {
        consumers.put(BY_FAN.ackWithin(Duration.ofSeconds(1)));
        append("Hung", "fan:ada");
        append("Hung", "fan:bob");
        launch(worker, 2);
        await("the parking", () -> consumers.list().getFirst().parked() == 2);

        append("Sold", "fan:cy");

        await("the other fan's sale", () -> Files.exists(dir.resolve("Sold")));
    }

    private void beginASlowSale(ScriptedWorker worker) {
        append("Slow", "fan:ada");
        append("Refunded", "fan:ada");
        launch(worker, 1);
        await("the handler", () -> Files.exists(dir.resolve("Slow")));
    }

    private void changeLeader() {
        cluster.nodes().getFirst().restart();
        cluster.awaitReady();
    }

    private void requireThatOnlyItsKeyWaits() throws Exception {
        Position free = append("Viewed", "fan:bob");
        List<ConsumerMessage> ofAnotherWorker = new ArrayList<>();
        await("a message", () -> ofAnotherWorker.addAll(consumers.receive(CONSUMER, 9, Duration.ofSeconds(1))));
        assertThat(ofAnotherWorker).map(ConsumerMessage::position).containsExactly(free);

        Files.createFile(dir.resolve("go"));
        await("the refund", () -> Files.exists(dir.resolve("Refunded")));
    }

    private void launch(ScriptedWorker worker, int concurrency) {
        Process started = worker.start(link.addressOf(cluster.nodes().getFirst().id()), dir, concurrency);
        process = started;
        this.<AutoCloseable>closedAfterwards(() -> started.destroyForcibly().waitFor());
    }

    private Position append(String type, String tag) {
        return committed(kestrel.append(Append.of(Event.of(type, tag)))).first();
    }
}
