package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clocks of n1 and n2 have stepped forward. n3's is right, so it has nothing to tell a voter that restarts. */
class RestartDuringClockStepTest {
    private static final Duration STEP = Duration.ofHours(1);

    @TempDir
    Path directory;

    private WholeNodes nodes;
    private volatile CompletableFuture<Void> pauseOfN2 = CompletableFuture.completedFuture(null);

    @BeforeEach
    void stepTwoClocks() {
        nodes = new WholeNodes(directory, this::withPausingClock);
        nodes.found();
        await(() -> nodes.leader().equals("n3")
                || nodes.node(nodes.leader())
                        .administration()
                        .transferLeadership("n3")
                        .handle((_, failure) -> failure == null)
                        .join());
        nodes.clockErrors.put("n1", STEP);
        nodes.clockErrors.put("n2", STEP);
        await(() -> holdsBack("n1") && holdsBack("n2"));
    }

    @AfterEach
    void stop() {
        pauseOfN2.complete(null);
        nodes.close();
    }

    @Test
    void aVoterLearnsOfTheStepFromOneThatAnswersLate() throws IOException {
        restartN1WhileN2IsPaused();
        pauseOfN2.complete(null);
        await(() -> holdsBack("n1"));

        nodes.stop("n2");
        nodes.start("n2");
        await(() -> holdsBack("n2"));

        assertThat(timeOfASale("seat:A1")).isBefore(Instant.now().plusSeconds(60));
    }

    @Test
    void votersThatRestartTogetherStillHoldItBack() {
        List.of("n1", "n2").forEach(nodes::stop);
        List.of("n1", "n2").forEach(nodes::start);

        await(() -> holdsBack("n1") && holdsBack("n2"));
        assertThat(timeOfASale("seat:A1")).isBefore(Instant.now().plusSeconds(60));
    }

    @Test
    void soDoesANewVoterWhoseCommandLineNamesNoOther() {
        nodes.clockErrors.put("n4", STEP);
        nodes.moveToNewMachine("n4");
        nodes.startAlone("n4");

        await(() -> nodes.node(nodes.leader())
                .administration()
                .addVoter("n4", nodes.address("n4"))
                .handle((_, failure) -> failure == null)
                .join());

        await(() -> holdsBack("n4"));
    }

    /** Or a crash just after the answer would bring the step back. */
    @Test
    void aConfirmationIsOnAMajorityOfDisksBeforeItIsAnswered() {
        await(() -> notesAStep("n1") && notesAStep("n2"));
        nodes.stop("n3");

        await(() -> nodes.node("n1")
                .administration()
                .confirmClock()
                .handle((_, failure) -> failure == null)
                .join());

        assertThat(List.of("n1", "n2")).noneMatch(this::notesAStep);
    }

    @Test
    void aVoterThatMissedItSetsNobodyBack() {
        await(() -> notesAStep("n1")
                && notesAStep("n2")
                && ClockNote.in(nodes.disk("n1")).agreed());
        nodes.stop("n2");
        nodes.clockErrors.put("n3", STEP);
        await(() -> nodes.node("n1")
                .administration()
                .confirmClock()
                .handle((_, failure) -> failure == null)
                .join());
        // The first to hear it may be outvoted for a round.
        long settledNanos = System.nanoTime() + Duration.ofMillis(1500).toNanos();
        for (String id : List.of("n1", "n3"))
            await(() -> System.nanoTime() - settledNanos > 0
                    && ClockNote.in(nodes.disk(id)).agreed());
        List.of("n1", "n3").forEach(nodes::stop);

        List.of("n2", "n1").forEach(nodes::start);
        await(() -> warnings("n1").contains("clock"));
        nodes.start("n3");

        await(() -> !notesAStep("n2"));
        assertThat(holdsBack("n1")).isFalse();
    }

    private boolean notesAStep(String id) {
        return ClockNote.in(nodes.disk(id)).heldBackMillis() > 0;
    }

    private void restartN1WhileN2IsPaused() throws IOException {
        nodes.stop("n1");
        Files.delete(nodes.disk("n1").resolve("clock"));
        pauseOfN2 = new CompletableFuture<>();
        nodes.start("n1");
        await(() -> warnings("n1").contains("ahead of the other voters'"));
    }

    private NodeConfig withPausingClock(NodeConfig config) {
        if (!config.peer().self().id().equals("n2")) return config;
        return config.withClock(() -> {
            pauseOfN2.join();
            return config.clock().instant();
        });
    }

    private Instant timeOfASale(String seat) {
        nodes.sellThrough("n3", seat);
        await(() -> nodes.status("n3").head().value() > 0);
        return Instant.ofEpochMilli(nodes.node("n3").state().applied().head().timestampMillis());
    }

    private boolean holdsBack(String id) {
        return warnings(id).contains("confirm-clock");
    }

    private String warnings(String id) {
        return String.valueOf(nodes.status(id).details().get("warnings"));
    }
}
