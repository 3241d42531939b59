package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import io.kestrel.node.api.PeerServices;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The header of this log's second entry is damaged, and the only voter that answers lacks the third. */
class LogRepairerTest {
    /** A call that times out on a busy machine is made again. */
    private static final int ATTEMPTS = 20;

    @TempDir
    Path root;

    @Test
    void anEntryOfTheSameTermIsTaken() throws IOException {
        List<LogEntry> own = sales("A1", 1);
        assertThat(repaired(own, own.subList(0, 2), 0)).containsExactly(own.get(1));
    }

    @Test
    void butNotFromALogThatHasForked() throws IOException {
        assertThat(repaired(sales("A1", 1), sales("B7", 1).subList(0, 2), 2)).isEmpty();
    }

    @Test
    void beforeTheFirstEntryOfATermACommittedOneIsTaken() throws IOException {
        List<LogEntry> own = sales("A1", 2);
        assertThat(repaired(own, own.subList(0, 2), 2)).containsExactly(own.get(1));
    }

    @Test
    void butNoneThatMayStillBeReplaced() throws IOException {
        List<LogEntry> own = sales("A1", 2);
        assertThat(repaired(own, own.subList(0, 2), 1)).isEmpty();
    }

    /** The voter that does not answer may hold the rest. */
    @Test
    void aRemovedVoterThatStillCallsIsNoReasonToGiveUpTheRest() throws IOException {
        List<LogEntry> own = sales("A1", 1);
        writeDamaged(own);

        try (var log = open("own", List.of());
                var shorter = open("theirs", own.subList(0, 1));
                var network = listen("n1");
                var laggard = listen("n2");
                var silent = listen("n3");
                var removed = listen("n4");
                var service = new RepairService(
                        shorter, _ -> new ChainReport(true, false, 1, shorter.fingerprintAt(1)), () -> false)) {
            UUID history = UUID.randomUUID();
            List.of(network, laggard, removed).forEach(each -> each.setHistory(history));
            List.of(laggard, removed).forEach(service::serveOn);
            var voters = new RepairPeers(
                    "n1",
                    network,
                    Map.of(
                            "n1",
                            network.self().peerAddress(),
                            "n2",
                            laggard.self().peerAddress(),
                            "n3",
                            silent.self().peerAddress()),
                    () -> false);
            var repairer = new LogRepairer(log.repair(), voters, null, new Incidents(), () -> 1, new NoResync());

            for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
                removed.call(
                                network.self().peerAddress(),
                                PeerServices.CHAIN_REPORT,
                                new byte[0],
                                Duration.ofSeconds(5))
                        .exceptionally(_ -> null)
                        .join();
                repairer.mendAll(false);
                repairer.giveUpIfNobodyHasIt();
            }

            assertThat(voters.withCallers()).contains(removed.self().peerAddress());
        }
    }

    private void writeDamaged(List<LogEntry> own) throws IOException {
        open("own", own).close();
        Path file = new Segment(1, 1).file(root.resolve("own"));
        byte[] bytes = Files.readAllBytes(file);
        bytes[RecordHeader.BYTES + own.getFirst().payload().length + 30] ^= 1;
        Files.write(file, bytes);
    }

    /** Returns what has been written into the hole. */
    private List<LogEntry> repaired(List<LogEntry> own, List<LogEntry> theirs, long theyCommitted) throws IOException {
        writeDamaged(own);

        try (var log = open("own", List.of());
                var theirLog = open("theirs", theirs);
                var network = listen("n1");
                var theirNetwork = listen("n2");
                var service = new RepairService(
                        theirLog,
                        index ->
                                new ChainReport(true, false, theyCommitted, theirLog.fingerprintAt(Math.min(index, 2))),
                        () -> false)) {
            service.serveOn(theirNetwork);
            var voters = new RepairPeers(
                    "n1", network, Map.of("n2", theirNetwork.self().peerAddress()), () -> false);
            var incidents = new Incidents();
            var repairer = new LogRepairer(log.repair(), voters, null, incidents, () -> Long.MAX_VALUE, new NoResync());
            for (int attempt = 0; attempt < ATTEMPTS; attempt++) repairer.mendAll(false);
            return incidents.repairedEntries.get() == 0 ? List.of() : List.of(log.entry(2));
        }
    }

    private static List<LogEntry> sales(String secondSeat, long thirdTerm) {
        List<LogEntry> entries = new ArrayList<>();
        ChainHead head = ChainHead.EMPTY;
        for (String seat : List.of("A0", secondSeat, "A2")) {
            long index = entries.size() + 1L;
            long term = index == 3 ? thirdTerm : 1;
            Batch batch =
                    Batch.seal(head, term, index, List.of(EncodedAppend.of("key", List.of(Event.of("Sold", seat)))));
            entries.add(new LogEntry(index, term, LogEntry.Kind.BATCH, batch.bytes()));
            head = batch.head();
        }
        return entries;
    }

    private SegmentLog open(String name, List<LogEntry> more) {
        var log = SegmentLog.open(root.resolve(name), LogOptions.tiny());
        if (!more.isEmpty()) log.append(more);
        return log;
    }

    static PeerNetwork listen(String id) throws IOException {
        while (true) {
            String address;
            try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                address = "127.0.0.1:" + free.getLocalPort();
            }
            try {
                return PeerNetwork.open(PeerOptions.of("test", new Member(id, address, "", "", true), address));
            } catch (StartupException _) {
                // Another test took the port meanwhile.
            }
        }
    }

    private static final class NoResync implements Resync {
        @Override
        public void refetchAfter(long index) {
            throw new AssertionError();
        }

        @Override
        public void discardAfter(long index) {
            throw new AssertionError();
        }
    }
}
