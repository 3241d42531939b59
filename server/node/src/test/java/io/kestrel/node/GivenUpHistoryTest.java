package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static io.kestrel.node.WholeNodes.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.model.Vouch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read replica that reaches only one of the addresses that it knows, and finds another history there. */
class GivenUpHistoryTest {
    /** Longer than a replica rests between two searches for a parent. */
    private static final Duration A_WHILE = Duration.ofMillis(3500);

    @TempDir
    Path directory;

    @Test
    void itStopsServingForGoodIfThatHistoryWasBegunFromItsOwn() {
        try (var nodes = withReplica()) {
            nodes.stop("n3");
            nodes.sellThrough("n1", "seat:lost");
            await(() -> nodes.status("r4").head().value() == 2);
            List<String> lost = List.of("n1", "n2");
            lost.forEach(nodes::stop);
            lost.forEach(nodes::moveToNewMachine);
            VOTERS.forEach(nodes::start);
            await(() -> VOTERS.stream().allMatch(id -> nodes.status(id).history() != null));
            nodes.node("n3").administration().vouch(Vouch.PLAIN).join();
            nodes.node("n1").administration().vouch(Vouch.ACCEPTING_LOSS).join();
            nodes.sellThrough("n3", "seat:new");

            await(() -> !nodes.status("r4").ready());
            assertThat(nodes.status("r4").waitingFor())
                    .contains(
                            "its voters now have history " + nodes.status("n3").history());

            nodes.stop("n3");
            assertStays(nodes, false);
        }
    }

    @Test
    void itStopsServingIfThatHistoryWasRestoredFromItsOwn() throws IOException {
        try (var nodes = withReplica()) {
            List<Batch> backup = List.of(nodes.node("r4").state().applied().batchAt(1));
            nodes.sellThrough("n1", "seat:lost");
            await(() -> nodes.status("r4").head().value() == 2);
            VOTERS.forEach(nodes::stop);

            nodes.restoreAt("n3", backup);
            nodes.sellThrough("n3", "seat:new");

            await(() -> !nodes.status("r4").ready());
            assertThat(nodes.status("r4").waitingFor())
                    .contains(
                            "its voters now have history " + nodes.status("n3").history());
        }
    }

    @Test
    void itStopsServingThoughTheRestoredVoterHasNoLeader() throws IOException {
        try (var nodes = withReplica()) {
            List<Batch> backup = List.of(nodes.node("r4").state().applied().batchAt(1));
            nodes.sellThrough("n1", "seat:lost");
            await(() -> nodes.status("r4").head().value() == 2);
            nodes.stop("r4");
            VOTERS.forEach(nodes::stop);
            nodes.restoreAll(backup);
            nodes.sellThrough("n3", "seat:new");
            await(() -> nodes.status("n3").head().value() == 2);
            VOTERS.forEach(nodes::stop);

            nodes.startReplica("r4");
            nodes.start("n3");

            await(() -> String.valueOf(nodes.status("r4").waitingFor()).contains("its voters now have history"));
        }
    }

    @Test
    void itGoesOnIfAVoterReturnsWithTheHistoryThatItsOwnWasRestoredFrom() throws IOException {
        try (var nodes = new WholeNodes(directory)) {
            nodes.found();
            nodes.sellThrough("n3", "seat:kept");
            await(() -> nodes.status("n3").head().value() == 1);
            List<Batch> backup = List.of(nodes.node("n3").state().applied().batchAt(1));
            VOTERS.forEach(nodes::stop);
            Path oldDisk = nodes.disk("n3");
            nodes.restoreAll(backup);
            nodes.sellThrough("n3", "seat:new");
            nodes.startReplica("r4");
            await(() -> nodes.status("r4").ready() && nodes.status("r4").head().value() == 2);
            VOTERS.forEach(nodes::stop);

            nodes.mount("n3", oldDisk);
            nodes.start("n3");

            assertStays(nodes, true);
        }
    }

    @Test
    void itGoesOnIfThatOtherClusterHasEventsToo() {
        try (var nodes = withReplica()) {
            VOTERS.forEach(nodes::stop);

            nodes.foundAnotherClusterAt("n3");
            nodes.sellThrough("n3", "seat:kept");

            assertStays(nodes, true);
        }
    }

    @Test
    void itGoesOnIfTheMachineMerelyServesAnotherCluster() {
        try (var nodes = withReplica()) {
            VOTERS.forEach(nodes::stop);
            nodes.foundAnotherClusterAt("n3");

            assertStays(nodes, true);
        }
    }

    private WholeNodes withReplica() {
        var nodes = new WholeNodes(directory);
        nodes.found();
        nodes.sellThrough("n3", "seat:kept");
        nodes.startReplica("r4");
        await(() -> nodes.status("r4").ready());
        return nodes;
    }

    private static void assertStays(WholeNodes nodes, boolean ready) {
        for (long start = System.nanoTime(); System.nanoTime() - start < A_WHILE.toNanos(); ) {
            assertThat(nodes.status("r4").ready()).isEqualTo(ready);
            LockSupport.parkNanos(10_000_000);
        }
    }
}
