package io.kestrel.consensus;

import static io.kestrel.consensus.TestCluster.A_WHILE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower holds another batch than the leader under the same index and term, as after a rollback. Nothing here heals it. */
class ForkedFollowerTest {
    @TempDir
    Path directory;

    /** A leader that has had nothing to send meanwhile goes on without a probe. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itCountsAsNoCopyOfWhatComesAfterItsEnd(boolean leaderMissedIt) {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("a");
            TestNode leader = cluster.leader();
            TestNode forked = cluster.others(leader).getFirst();
            TestNode other = cluster.others(leader).getLast();
            cluster.await(
                    "the whole log",
                    () -> forked.log().lastIndex() == leader.log().lastIndex());
            forked.kill();
            replaceTheBatch(forked);
            if (leaderMissedIt) cluster.commit("b");

            forked.start();
            long giveUpNanos = System.nanoTime() + A_WHILE.toNanos();
            cluster.await(
                    "its chance to rejoin",
                    () -> forked.consensus().confirmed() || System.nanoTime() - giveUpNanos > 0);
            other.kill();
            leader.offer("on one disk");

            Eventually.throughout(
                    A_WHILE, () -> assertThat(leader.applied().keys).doesNotContain("on one disk"));
        }
    }

    /** Its seal lets it count at once, so only the probe keeps it from acknowledging. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void norDoesOneThatDiffersOnlyInABarrier() {
        try (var cluster = TestCluster.sealed(directory, 3)) {
            cluster.commit("a");
            TestNode leader = cluster.leader();
            TestNode forked = cluster.others(leader).getFirst();
            TestNode other = cluster.others(leader).getLast();
            long barrier = Eventually.result(leader.consensus().barrier(leader.applied().leaderTerm));
            cluster.await("the whole log", () -> forked.log().lastIndex() >= barrier);
            forked.kill();
            replaceTheBarrier(forked, barrier);
            forked.start();
            other.kill();

            leader.offer("on one disk");

            Eventually.throughout(
                    A_WHILE, () -> assertThat(leader.applied().keys).doesNotContain("on one disk"));
        }
    }

    private static void replaceTheBarrier(TestNode node, long index) {
        byte[] another = new Barrier(Set.of(1L), Map.of()).toBytes();
        try (var log = SegmentLog.open(node.directory.resolve("log"), node.logOptions)) {
            List<LogEntry> forged = LongStream.rangeClosed(index, log.lastIndex())
                    .mapToObj(log::entry)
                    .map(entry ->
                            entry.index() == index ? new LogEntry(index, entry.term(), entry.kind(), another) : entry)
                    .toList();
            log.truncateAfter(index - 1);
            log.append(forged);
        }
    }

    private static void replaceTheBatch(TestNode node) {
        try (var log = SegmentLog.open(node.directory.resolve("log"), node.logOptions)) {
            List<LogEntry> forged = LongStream.rangeClosed(1, log.lastIndex())
                    .mapToObj(log::entry)
                    .dropWhile(entry -> entry.kind() != LogEntry.Kind.BATCH)
                    .map(entry -> entry.kind() != LogEntry.Kind.BATCH
                            ? entry
                            : new LogEntry(
                                    entry.index(),
                                    entry.term(),
                                    entry.kind(),
                                    TestNode.batch(log.chainAt(0), entry.term(), "z")
                                            .bytes()))
                    .toList();
            log.truncateAfter(forged.getFirst().index() - 1);
            log.append(forged);
        }
    }
}
