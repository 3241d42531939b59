package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.AdoptionRequest;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import io.kestrel.model.Vouch;
import io.kestrel.node.state.LocalState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first start after {@code a69ddc4f}, whose logs name no owner and whose checkpoints name only an index and a term. */
class OwnerlessLogTest {
    private static final LogOptions OPTIONS = LogOptions.tiny().withSegmentBytes(64 << 10);
    private static final List<String> THREE = List.of("n1", "n2", "n3");

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSoleVoterRefusesAForeignLogWhoseTermsFit(boolean withEvents) throws IOException {
        try (var voters = new InProcessVoters(root, 1)) {
            voters.sell(2);
            stopAsEarlierRelease(voters, "n1");
            mountForeignLog(voters.folder("n1"), withEvents);

            assertThatThrownBy(() -> voters.start("n1")).hasMessageContainingAll("names no owner", "another log");
        }
    }

    /** The checkpoint says nothing of its log but an index and a term, so only an operator can tell. */
    @Test
    void andServesNothingFromOneIfItsIndexHasNoFiles() throws IOException {
        try (var voters = new InProcessVoters(root, 1)) {
            voters.sell(2);
            stopAsEarlierRelease(voters, "n1");
            mountForeignLog(voters.folder("n1"), true);
            Disk.deleteTree(voters.folder("n1").resolve("index"));

            voters.start("n1");

            await(() -> String.valueOf(voters.status("n1").waitingFor()).contains("kestrel member adopt"));
            assertThat(voters.status("n1").ready()).isFalse();
            assertThat(voters.folder("n1").resolve("log/owner")).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void votersThatAllStartOnTheirOwnLogsServeOnceAdopted(int count) throws IOException {
        try (var voters = new InProcessVoters(root, count)) {
            List<String> ids = List.of("n1", "n2", "n3").subList(0, count);
            voters.sell(2);
            for (String id : ids) stopAsEarlierRelease(voters, id);

            adoptAndStart(voters, ids);

            awaitSales(voters, ids, 2);
            for (String id : ids)
                assertThat(voters.folder(id).resolve("log/owner")).exists();
        }
    }

    @Test
    void aForeignLogDoesNotWinAnElectionBeforeItsChainHasBeenCompared() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            List<String> ids = List.of("n1", "n2", "n3");
            voters.sell(2);
            awaitSales(voters, ids, 2);
            // A node may apply an entry before its own disk has it.
            await(() -> voters.node("n1").state().log().head().position() == 2);
            ChainHead sold = voters.node("n1").state().log().head();
            for (String id : ids) stopAsEarlierRelease(voters, id);
            mountForeignLog(voters.folder("n1"), true);

            adoptAndStart(voters, List.of("n1"));
            // Nobody has answered, so it cannot have heard of a difference.
            assertThat(voters.node("n1").healing().isDisputed()).isTrue();
            adoptAndStart(voters, List.of("n2", "n3"));
            vouchOnceItCountsAsEmpty(voters, "n1");

            awaitSales(voters, ids, 2);
            for (String id : ids)
                assertThat(voters.node(id).state().log().batchAt(2).head()).isEqualTo(sold);
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** Up to the checkpoint, the two clusters have the same terms and the same chain. */
    enum Covering {
        NO_ENTRY,
        NO_EVENT,
        /** As when both were restored from one backup. */
        THE_SAME_EVENTS
    }

    @ParameterizedTest
    @EnumSource
    void norIfOnlyItsBarriersDiffer(Covering covering) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            ChainHead sold = stopAllWithCheckpoints(voters, covering);
            mountLogWithOtherBarriers(voters.folder("n1"), covering == Covering.THE_SAME_EVENTS, 0);

            adoptAndStart(voters, THREE);
            vouchOnceItCountsAsEmpty(voters, "n1");

            await(() -> THREE.stream().allMatch(id -> voters.status(id).ready()));
            for (String id : THREE)
                assertThat(voters.node(id).state().log().head()).isEqualTo(sold);
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** Raft would take it for a log whose first entries were never committed, and whose later ones were. */
    @Test
    void norIfItsTermsDifferAndNoVoterHasACheckpoint() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            ChainHead sold = stopAllWithCheckpoints(voters, Covering.NO_ENTRY);
            mountLogWithOtherBarriers(voters.folder("n1"), false, 20);

            adoptAndStart(voters, THREE);

            await(() -> voters.status("n1").ready()
                    || voters.node("n1").healing().details().toString().contains("move it elsewhere"));
            assertThat(voters.node("n1").healing().isDisputed()).isTrue();
            voters.stop("n1");
            Disk.deleteTree(voters.folder("n1").resolve("log"));
            voters.start("n1");
            awaitSales(voters, THREE, 2);
            assertThat(voters.node("n1").state().log().head()).isEqualTo(sold);
        }
    }

    @ParameterizedTest
    @EnumSource
    void butTheVotersOwnLogsPassThoughOneIsEmptied(Covering covering) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            stopAllWithCheckpoints(voters, covering);
            Disk.deleteTree(voters.folder("n3"));

            adoptAndStart(voters, List.of("n1", "n2"));
            voters.start("n3");
            vouchOnceItCountsAsEmpty(voters, "n3");

            awaitSales(voters, THREE, 2);
        }
    }

    /** No majority holds the first barrier, but the other voter has nothing to lose. */
    @Test
    void andSoDoesOneOfTwoBesideAnEmptiedOne() throws IOException {
        try (var voters = new InProcessVoters(root, 2)) {
            voters.sell(2);
            awaitSales(voters, List.of("n1", "n2"), 2);
            List.of("n2", "n1").forEach(voters::stop);
            rewindCheckpoint(voters, "n1", Covering.NO_EVENT);
            Disk.deleteTree(voters.folder("n2"));

            List.of("n1", "n2").forEach(voters::start);

            await(() -> !voters.node("n1").healing().isDisputed());
        }
    }

    /** The operator adopts a foreign log too, so that only the voters can tell. */
    private static void adoptAndStart(InProcessVoters voters, List<String> ids) throws IOException {
        for (String id : ids) AdoptionRequest.file(voters.folder(id));
        ids.forEach(voters::start);
    }

    /** It then adds nothing, and two voters without seals are too few. */
    private static void vouchOnceItCountsAsEmpty(InProcessVoters voters, String emptied) {
        await(() -> "lost_data".equals(voters.status(emptied).details().get("standing")));
        for (String id : THREE) {
            if (!id.equals(emptied))
                voters.node(id).administration().vouch(Vouch.PLAIN).join();
        }
    }

    /** Returns the chain after two sales, which a barrier follows. */
    private static ChainHead stopAllWithCheckpoints(InProcessVoters voters, Covering covering) throws IOException {
        voters.sell(2);
        voters.stop("n1");
        voters.start("n1");
        awaitSales(voters, THREE, 2);
        long barrier = voters.node("n1").state().log().lastIndex();
        for (String id : THREE)
            await(() -> DataFolder.inspect(voters.folder(id), "test", id)
                            .lastCheckpoint()
                            .index()
                    >= barrier);
        ChainHead sold = voters.node("n1").state().log().head();
        THREE.forEach(voters::stop);
        for (String id : THREE) rewindCheckpoint(voters, id, covering);
        return sold;
    }

    private static void rewindCheckpoint(InProcessVoters voters, String id, Covering covering) throws IOException {
        Path place = voters.folder(id);
        DataFolder folder = DataFolder.inspect(place, "test", id);
        Checkpoint last = folder.lastCheckpoint();
        try (SegmentLog log = SegmentLog.open(place.resolve("log"), OPTIONS)) {
            long index = covering == Covering.NO_EVENT ? lastIndexBeforeEvents(log) : last.index();
            Checkpoint earlier = covering == Covering.NO_ENTRY
                    ? Checkpoint.START
                    : new Checkpoint(index, log.termAt(index), last.voters(), last.addresses(), Map.of());
            folder.saveCheckpoint(earlier);
            folder.saveCheckpoint(earlier);
        }
        Disk.deleteTree(place.resolve("index"));
        Files.delete(place.resolve("log/owner"));
        Files.deleteIfExists(place.resolve("log/owned"));
        SealDirectory.usual().removeSealsOf(place);
    }

    private static long lastIndexBeforeEvents(SegmentLog log) {
        long index = 0;
        while (log.chainAt(index + 1).position() == 0) index++;
        return index;
    }

    /** It ends with an event of a later term than any voter's. */
    private void mountLogWithOtherBarriers(Path folder, boolean withSales, long laterTerms) throws IOException {
        Path place = folder.resolve("log");
        Path moved = Files.move(place, root.resolve("own-log"));
        try (SegmentLog own = SegmentLog.open(moved, OPTIONS);
                SegmentLog foreign = SegmentLog.open(place, OPTIONS)) {
            long last = withSales ? own.lastIndex() : lastIndexBeforeEvents(own);
            for (long index = 1; index <= last; index++) {
                LogEntry entry = own.entry(index);
                boolean differs = entry.kind() == LogEntry.Kind.BARRIER
                        && (!withSales || own.chainAt(index).equals(own.head()));
                byte[] payload = differs ? new Barrier(Set.of(index), Map.of()).toBytes() : entry.payload();
                foreign.append(List.of(new LogEntry(index, entry.term() + laterTerms, entry.kind(), payload)));
            }
            long term = own.termAt(own.lastIndex()) + laterTerms + 5;
            var append = EncodedAppend.of("foreign", List.of(Event.of("Foreign")));
            byte[] batch = Batch.seal(foreign.head(), term, 1, List.of(append)).bytes();
            foreign.append(List.of(new LogEntry(last + 1, term, LogEntry.Kind.BATCH, batch)));
        }
        SegmentLog.open(place, OPTIONS).close();
    }

    private static void awaitSales(InProcessVoters voters, List<String> ids, long sales) {
        await(() -> ids.stream()
                .map(voters::status)
                .allMatch(status -> status.ready() && status.head().value() == sales));
    }

    private static void stopAsEarlierRelease(InProcessVoters voters, String id) throws IOException {
        Path place = voters.folder(id);
        LocalState state = voters.node(id).state();
        await(() -> state.indexer().reached() == 2 && state.applied().durableThrough() == 2);
        long applied = state.log().lastIndex();
        await(() -> DataFolder.inspect(place, "test", id).lastCheckpoint().index() >= applied);
        voters.stop(id);
        DataFolder folder = DataFolder.inspect(place, "test", id);
        Checkpoint last = folder.lastCheckpoint();
        var earlier = new Checkpoint(last.index(), last.term(), last.voters(), last.addresses(), Map.of());
        folder.saveCheckpoint(earlier);
        folder.saveCheckpoint(earlier);
        Files.delete(place.resolve("log/owner"));
        Files.deleteIfExists(place.resolve("log/owned"));
        SealDirectory.usual().removeSealsOf(place);
    }

    /** With the terms of the node's own log and none of its entries, and then one of a later term than any voter's. */
    private void mountForeignLog(Path folder, boolean withEvents) throws IOException {
        Path place = folder.resolve("log");
        List<Long> terms = new ArrayList<>();
        try (SegmentLog own = SegmentLog.open(place, OPTIONS)) {
            for (long index = 1; index <= own.lastIndex(); index++) terms.add(own.termAt(index));
        }
        terms.add(terms.getLast() + 5);
        Files.move(place, root.resolve("own-log"));
        try (SegmentLog foreign = SegmentLog.open(place, OPTIONS)) {
            for (long term : terms) {
                long index = foreign.lastIndex() + 1;
                var append = EncodedAppend.of("foreign " + index, List.of(Event.of("Foreign")));
                byte[] batch =
                        Batch.seal(foreign.head(), term, index, List.of(append)).bytes();
                foreign.append(List.of(
                        withEvents
                                ? new LogEntry(index, term, LogEntry.Kind.BATCH, batch)
                                : new LogEntry(index, term, LogEntry.Kind.NO_OP, new byte[0])));
            }
        }
        SegmentLog.open(place, OPTIONS).close();
    }
}
