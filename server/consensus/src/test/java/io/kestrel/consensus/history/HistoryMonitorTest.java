package io.kestrel.consensus.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Ports;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Member;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryMonitorTest {
    @Test
    void aCutWhileItReadsTheEndOfTheLogCostsOnlyThatRound(@TempDir Path folder) {
        String address = Ports.freeAddress();
        var nextRound = new CompletableFuture<Void>();
        try (var log = SegmentLog.open(folder.resolve("log"), LogOptions.tiny());
                var network =
                        PeerNetwork.open(PeerOptions.of("test", new Member("n1", address, "", "", true), address))) {
            log.append(List.of(
                    new LogEntry(1, 1, LogEntry.Kind.NO_OP, new byte[0]),
                    new LogEntry(2, 1, LogEntry.Kind.NO_OP, new byte[0])));
            HistoryMonitor.Subject voter = voterThatReadsItsStatusBy(() -> {
                long last = log.lastIndex();
                if (last == 1) nextRound.complete(null);
                else log.truncateAfter(1);
                assertThat(log.fingerprintAt(last).index()).isOne();
            });
            var fence = new HistoryFence(
                    folder,
                    Map.of(),
                    DataFolder.inspect(folder, "test", "n1"),
                    network,
                    new AddressBook(Map.of(), Map.of()));
            var monitor = new HistoryMonitor(voter, fence, network, Quorum.LARGEST_MINORITY, Runnable::run);

            monitor.start(_ -> {}, nextRound::completeExceptionally);

            try {
                assertThat(nextRound).succeedsWithin(Duration.ofMinutes(1));
            } finally {
                monitor.stop();
            }
        }
    }

    private static HistoryMonitor.Subject voterThatReadsItsStatusBy(Runnable reading) {
        Class<HistoryMonitor.Subject> type = HistoryMonitor.Subject.class;
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> switch (method.getName()) {
                    case "departure" -> Departure.NONE;
                    case "hasLeader" -> false;
                    case "historyStatus" -> {
                        reading.run();
                        yield null;
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                }));
    }
}
