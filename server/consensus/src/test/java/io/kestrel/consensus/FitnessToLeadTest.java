package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.Noise;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that cannot serve appends leaves the lead to one that can. */
@Tag("slow")
class FitnessToLeadTest {
    @TempDir
    Path directory;

    @Test
    void aLeaderThatCannotServeHandsOverButNotToAnotherThatCannot() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode fit = cluster.others(leader).getLast();
            long term = leader.consensus().term();

            cluster.others(leader).getFirst().serves = false;
            leader.serves = false;

            cluster.await("the fit voter to lead", fit::leads);
            assertThat(fit.consensus().term()).isEqualTo(term + 1);
        }
    }

    @Test
    void withNobodyFitterTheLeaderStaysUntilThereIs() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            TestNode other = cluster.others(leader).getFirst();
            cluster.others(leader).forEach(follower -> follower.serves = false);
            leader.serves = false;

            Eventually.throughout(
                    TestCluster.A_WHILE, () -> assertThat(leader.leads()).isTrue());
            assertThatThrownBy(() -> Eventually.result(leader.consensus().transferLeadership(other.id)))
                    .hasMessageContaining("not ready to lead");

            other.serves = true;
            cluster.await("the fit voter to lead", other::leads);
        }
    }

    @Test
    void aNewcomerIsNotAddedUntilItCouldServe() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();
            cluster.commit("a");
            TestNode newcomer = cluster.newNode();
            newcomer.serves = false;
            newcomer.start();

            CompletableFuture<Void> added = leader.consensus().addVoter(newcomer.id, newcomer.address);
            cluster.await("it to have the log", () -> newcomer.applied().keys.contains("a"));
            Eventually.throughout(
                    TestCluster.A_WHILE,
                    () -> assertThat(leader.consensus().members()).hasSize(3));

            newcomer.serves = true;
            Eventually.result(added);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderWhoseLargeWritesHangGivesWayThoughItsHeartbeatsPass(int voters) {
        try (var cluster = TestCluster.founded(directory, voters)) {
            cluster.commit("a");
            TestNode leader = cluster.leader();

            cluster.wires.dropLargePacketsFrom(leader.address);
            leader.offer("x".repeat(900));

            cluster.commitAmong(cluster.others(leader), "y".repeat(900));
            cluster.assertAllHold("a", "y".repeat(900));
        }
    }

    @Test
    void aLeaderWhoseAppendsWaitForNoKnownReasonGivesWay() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();

            leader.sequencerIsStuck = true;

            cluster.commitAmong(cluster.others(leader), "a");
        }
    }

    @Test
    void aLeaderThatNobodyCanCallGivesWay() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();

            cluster.wires.shutPort(leader.address);

            cluster.commitAmong(cluster.others(leader), "a");
        }
    }

    /** Its heartbeats are answered, and no append arrives that could stall. */
    @Test
    void soDoesOneThatNoLargePacketReaches() {
        try (var cluster = TestCluster.founded(directory, 3)) {
            TestNode leader = cluster.leader();

            cluster.wires.dropLargePacketsTo(leader.address);

            cluster.commitAmong(cluster.others(leader), "a");
        }
    }

    @Test
    void aBatchIsOutsizeOnlyUntilItHasBeenApplied() {
        var patient = new TestCluster(directory, 2);
        patient.tuning = options -> options.withElectionTimeout(Duration.ofSeconds(5));
        try (var cluster = patient.startAndFound()) {
            TestNode leader = cluster.leader();
            long term = leader.applied().leaderTerm;
            Event large = Event.of("large").withData(Data.wrap(Noise.bytes(0, 100_000)));
            cluster.wires.dropLargePacketsFrom(leader.address);

            Batch batch =
                    Batch.seal(leader.applied().head, term, 1, List.of(EncodedAppend.of("large", List.of(large))));
            leader.consensus().propose(term, batch.bytes(), () -> {});

            assertThat(leader.raft().hasOutsizeBatchInFlight()).isTrue();
            cluster.wires.mend();
            cluster.await("it to end", () -> !leader.raft().hasOutsizeBatchInFlight());
        }
    }
}
