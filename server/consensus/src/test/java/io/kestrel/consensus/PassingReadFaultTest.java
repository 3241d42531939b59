package io.kestrel.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.write.SyncMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a power cut no voter can read the sector that follows its last entry, and so none knows that it is the last. */
class PassingReadFaultTest {
    @TempDir
    Path directory;

    @Test
    void theClusterWaitsAndARestartIsEnoughOnceItHasPassed() throws IOException {
        try (var cluster = TestCluster.founded(directory, 3)) {
            cluster.commit("sold");
            cluster.assertAllHold("sold");
            cluster.nodes.forEach(cluster::isolate);
            for (TestNode node : cluster.nodes) cutThePowerAndSpoilTheEnd(node);
            cluster.wires.mend();
            cluster.nodes.forEach(TestNode::start);
            for (TestNode node : cluster.nodes)
                assertThat(node.consensus().details()).containsEntry("standing", "lost_data");
            cluster.assertNobodyIsConfirmed(cluster.nodes);

            cluster.nodes.forEach(TestNode::stop);
            for (TestNode node : cluster.nodes) node.disk = UnaryOperator.identity();
            cluster.nodes.forEach(TestNode::start);
            cluster.awaitAllConfirmed();
            cluster.assertAllHold("sold");
        }
    }

    private void cutThePowerAndSpoilTheEnd(TestNode node) throws IOException {
        node.stop();
        Path log = node.directory.resolve("log");
        Fingerprint last = Objects.requireNonNull(
                Objects.requireNonNull(SyncMark.read(log)).entry());
        // The mark as a running node syncs it, without the first slot, which the power takes.
        Path markFile = log.resolve("synced");
        Files.delete(markFile);
        try (var mark = new SyncMark(log)) {
            mark.lowerTo(last);
        }
        byte[] slots = Files.readAllBytes(markFile);
        Arrays.fill(slots, 0, 512, (byte) 0);
        Files.write(markFile, slots);

        Path tail = SegmentCatalog.list(log, ChainHead.EMPTY).getLast().file(log);
        long badFrom = Math.ceilDiv(Files.size(tail), BadSectors.BYTES) * BadSectors.BYTES;
        Files.write(tail, Arrays.copyOf(Files.readAllBytes(tail), (int) badFrom + BadSectors.BYTES));
        DiskHealth health = new DiskHealth() {
            @Override
            public void beforeReadingRange(Path file, long from, long to) throws IOException {
                if (file.equals(tail) && to > badFrom) throw new IOException("Input/output error");
            }
        };
        node.disk = new FaultyDisk(directory.resolve(node.id + "-undo"), health, _ -> false)::wrap;
    }
}
