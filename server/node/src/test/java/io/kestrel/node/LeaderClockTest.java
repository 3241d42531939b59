package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Consumers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One wrong clock, the leader's, does not get into the events' timestamps. */
class LeaderClockTest {
    /** Far more than a reading can be late, and far less than the clocks here are wrong. */
    private static final Duration SLACK = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"400, ahead of", "-400, behind"})
    void aLeaderWhoseClockJumpsStampsWithTheOthersTimeAndSaysSo(int days, String direction) {
        try (var nodes = new WholeNodes(directory)) {
            nodes.found();
            String leader = nodes.leader();
            nodes.clockErrors.put(leader, Duration.ofDays(days));
            // To outvote a clock that is behind, it takes readings of both others.
            if (days < 0) await(() -> warnings(nodes, leader).contains(direction + " the other voters'"));

            assertStampedRightly(nodes, leader);
            await(() -> warnings(nodes, leader).contains(direction + " the other voters'"));
        }
    }

    @Test
    void norDoesOneThatBootsAheadAndLeadsAtOnceBesideADeadVoter() throws IOException {
        try (var nodes = new WholeNodes(directory)) {
            nodes.found();
            nodes.stop("n3");
            nodes.stop("n1");
            // Its note would show the step, which after a real boot it cannot.
            Files.delete(nodes.disk("n1").resolve("clock"));
            nodes.clockErrors.put("n1", Duration.ofDays(400));
            nodes.start("n1");
            lead(nodes, "n1");

            assertStampedRightly(nodes, "n1");
        }
    }

    @Test
    void aFollowerThatIsBehindBesideADeadVoterDoesNotStopTheTime() {
        try (var nodes = new WholeNodes(directory)) {
            nodes.found();
            nodes.sellThrough("n1", "seat:B1");
            nodes.stop("n3");
            nodes.stop("n1");
            nodes.clockErrors.put("n2", Duration.ofDays(-400));
            nodes.start("n1");
            lead(nodes, "n1");
            long later = System.currentTimeMillis() + 1;

            await(() -> {
                nodes.sellThrough("n1", "seat:" + UUID.randomUUID());
                return nodes.node("n1").state().applied().head().timestampMillis() > later;
            });
        }
    }

    @Test
    void aNacksDelayOutlastsAMoveToALeaderWhoseClockIsAhead() throws IOException {
        try (var nodes = new WholeNodes(directory)) {
            nodes.found();
            Consumers consumers = nodes.node("n2").store().consumers();
            nodes.sellThrough("n2", "seat:A1");
            awaitAnswer(() -> consumers.put(ConsumerDefinition.of("mail", Query.ALL), "key", caller()));
            awaitAnswer(() -> receive(consumers).stream()
                    .anyMatch(message -> consumers
                            .settle(
                                    "mail",
                                    List.of(message.receipt().token()),
                                    Nack.failed("down", Duration.ofHours(1)),
                                    caller())
                            .isEmpty()));
            nodes.stop("n1");
            Files.delete(nodes.disk("n1").resolve("clock"));
            nodes.clockErrors.put("n1", Duration.ofDays(400));
            nodes.start("n1");
            lead(nodes, "n1");
            nodes.sellThrough("n1", "seat:A2");

            List<ConsumerMessage> received = new ArrayList<>();
            awaitAnswer(() -> received.addAll(receive(consumers)));

            assertThat(received).map(message -> message.position().value()).containsExactly(2L);
        }
    }

    private static List<ConsumerMessage> receive(Consumers consumers) {
        return consumers.receive("mail", 9, Duration.ofSeconds(1), caller()).messages();
    }

    private static void awaitAnswer(BooleanSupplier call) {
        await(() -> {
            try {
                return call.getAsBoolean();
            } catch (UnavailableException _) {
                return false;
            }
        });
    }

    private static void lead(WholeNodes nodes, String id) {
        await(() -> nodes.leader().equals(id)
                || nodes.node("n2")
                        .administration()
                        .transferLeadership(id)
                        .handle((_, failure) -> failure == null)
                        .join());
    }

    private static void assertStampedRightly(WholeNodes nodes, String id) {
        Instant before = Instant.now();
        nodes.sellThrough(id, "seat:A1");
        await(() -> nodes.status(id).head().value() == 1);

        assertThat(Instant.ofEpochMilli(nodes.node(id).state().applied().head().timestampMillis()))
                .isBetween(before.minus(SLACK), Instant.now().plus(SLACK));
    }

    private static String warnings(WholeNodes nodes, String id) {
        return String.valueOf(nodes.status(id).details().get("warnings"));
    }
}
