package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.config.TreeOptions;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FeederTest {
    private static final int ENTRY_BYTES = 100_000;
    private static final int PIECE_BYTES = 10_000;

    @AutoClose
    private final Feeder feeder = new Feeder(
            replica("parent"),
            TreeOptions.VOTER,
            new OneEntry(),
            readReplica(),
            () -> true,
            () -> true,
            ENTRY_BYTES,
            failure -> {});

    @Test
    void childrenTakeTurnsWhenTheirCopiesWouldFillTheHeap() {
        // Both ask before the feeder's first turn, so that no pause of this test can end a lease in between.
        CompletableFuture<byte[]> ada = feeder.answer(request("ada", 0));
        CompletableFuture<byte[]> bo = feeder.answer(request("bo", 0));
        feeder.start();

        assertThat(entriesIn(ada)).hasSize(1);
        assertThat(entriesIn(bo)).isEmpty();

        feeder.answer(request("ada", 1));
        assertThat(entriesIn(feeder.answer(request("bo", 0)))).hasSize(1);
    }

    @Test
    void aChildThatIsSlowToTakeALargeBatchHoldsOnlyAPieceOfItAndHoldsNobodyUp() {
        CompletableFuture<byte[]> slow = feeder.answer(requestForPieces("slow", 0));
        CompletableFuture<byte[]> quick = feeder.answer(requestForPieces("quick", 3 * PIECE_BYTES));
        feeder.start();

        assertThat(slow.join().length).isLessThan(2 * PIECE_BYTES);
        assertThat(FeedResponse.decode(quick.join()).piece())
                .isEqualTo(new EntryPiece(1, 1, ENTRY_BYTES, 3 * PIECE_BYTES, ByteBuffer.allocate(PIECE_BYTES)));
    }

    private static FeedRequest requestForPieces(String child, int receivedBytes) {
        var pieces = new FeedRequest.Pieces(2 * PIECE_BYTES, receivedBytes);
        return new FeedRequest(FeedRequest.Wish.ENTRIES, replica(child), at(0), null, pieces);
    }

    private static List<LogEntry> entriesIn(CompletableFuture<byte[]> answer) {
        return FeedResponse.decode(answer.orTimeout(1, TimeUnit.MINUTES).join()).entries();
    }

    private static FeedRequest request(String child, long lastIndex) {
        return new FeedRequest(
                FeedRequest.Wish.ENTRIES, replica(child), at(lastIndex), null, new FeedRequest.Pieces(ENTRY_BYTES, 0));
    }

    /** Its role is all that a feeder asks of it. */
    private static Consensus readReplica() {
        return (Consensus) Proxy.newProxyInstance(
                Consensus.class.getClassLoader(),
                new Class<?>[] {Consensus.class},
                (_, _, _) -> NodeStatus.Role.REPLICA);
    }

    private static Fingerprint at(long index) {
        return new Fingerprint(index, 1, ChainHead.EMPTY);
    }

    private static Member replica(String id) {
        return new Member(id, id + ":1", id + ":2", id + ":3", false);
    }

    private static final class OneEntry implements FeedSource {
        @Override
        public Fingerprint tip() {
            return at(1);
        }

        @Override
        public Fingerprint fingerprintAt(long index) {
            return at(index);
        }

        @Override
        public @Nullable LogEntry entry(long index, long mostBytes) {
            return mostBytes < ENTRY_BYTES ? null : whole(index);
        }

        @Override
        public EntryPiece piece(long index, int offset, int mostBytes) {
            return EntryPiece.of(whole(index), offset, mostBytes);
        }

        private static LogEntry whole(long index) {
            return new LogEntry(index, 1, LogEntry.Kind.BATCH, new byte[ENTRY_BYTES]);
        }

        @Override
        public long stalenessMillis() {
            return 0;
        }

        @Override
        public int depth() {
            return 1;
        }

        @Override
        public SubtreeSummary fleet(SubtreeSummary own) {
            return own;
        }

        @Override
        public ClusterView clusterView(SubtreeSummary own) {
            return new ClusterView(new UUID(0, 1), 1, null, List.of(), List.of("n1", "parent"), own);
        }

        @Override
        public long newsCount() {
            return 0;
        }
    }
}
