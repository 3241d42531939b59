package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.UnlinkedOutline;
import io.kestrel.model.NodeStatus;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnchorKeeperTest {
    @TempDir
    Path folder;

    /** Or a leader could find a majority for entries that only a minority still has, and anchor those. */
    @Test
    @SuppressWarnings("NullAway")
    void aFollowerOffersNoOutlineOfEntriesThatItHasGivenUp() {
        try (var log = SegmentLog.open(folder, LogOptions.tiny())) {
            // A follower that has found no anchor asks nobody.
            var keeper = new AnchorKeeper(log, follower(), null, new Incidents(), null);
            log.append(beginningOfTerm(1));
            UnlinkedOutline givenUp = awaitOutline(keeper);

            log.truncateAfter(0);
            assertThat(keeper.outline()).isNull();
            log.append(beginningOfTerm(2));
            assertThat(keeper.outline()).isNull();

            assertThat(awaitOutline(keeper).digest()).isNotEqualTo(givenUp.digest());
        }
    }

    private static UnlinkedOutline awaitOutline(AnchorKeeper keeper) {
        for (int turn = 0; turn < 10; turn++) {
            keeper.turn();
            if (keeper.outline() instanceof UnlinkedOutline outline) return outline;
        }
        throw new AssertionError("no outline");
    }

    private static List<LogEntry> beginningOfTerm(long term) {
        byte[] barrier = Barrier.PLAIN.withFormat(EntryFormat.CHAINED_ENTRIES).toBytes();
        return List.of(
                new LogEntry(1, term, LogEntry.Kind.CONFIGURATION, new byte[1]),
                new LogEntry(2, term, LogEntry.Kind.BARRIER, barrier));
    }

    private static Consensus follower() {
        return (Consensus) Proxy.newProxyInstance(
                Consensus.class.getClassLoader(),
                new Class<?>[] {Consensus.class},
                (_, method, _) -> method.getName().equals("role") ? NodeStatus.Role.FOLLOWER : (Object) 1L);
    }
}
