package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryLink;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaLogTest {
    @Test
    void nothingCanBeServedBeforeItIsSynced(@TempDir Path dir) {
        var self = new Member("r1", "r1:7000", "", "", false);
        try (var network = PeerNetwork.open(PeerOptions.of("test", self, "127.0.0.1:0"));
                var log = SegmentLog.open(dir.resolve("log"), LogOptions.tiny())) {
            try (var tail = new ReplicaLog(log, new AgreedFormat(dir, network), 1 << 20, _ -> {})) {
                tail.start();
                addEntry(tail);
                assertThat(log.lastIndex()).isEqualTo(1);
                addEntry(tail);
                assertThat(log.lastIndex()).isEqualTo(2);
            }

            assertThat(log.lastIndex()).isEqualTo(2);
        }
    }

    private static void addEntry(ReplicaLog tail) {
        Fingerprint last = tail.tip();
        var entry = new LogEntry(last.index() + 1, 1, LogEntry.Kind.NO_OP, new byte[0]);
        tail.add(
                List.of(new ReplicaLog.Received(entry, EntryLink.fingerprintOf(entry, last, last.chain()))),
                () -> false);
    }
}
