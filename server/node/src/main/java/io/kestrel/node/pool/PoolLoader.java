package io.kestrel.node.pool;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.poll.DigestPoll;
import io.kestrel.node.poll.DigestPoll.Word;
import io.kestrel.node.poll.IndexDisputes;
import io.kestrel.node.pool.SurveyWire.PoolOpinion;
import io.kestrel.node.pool.SurveyWire.PoolQuestion;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.pick.PoolLayout;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** On the leader, finds what a pool is at one of its heads, and has a second index agree. No method blocks. */
public final class PoolLoader {
    /** A voter that takes longer counts as silent. The leader waits so long only if no other agrees. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(3);

    private static final Duration PATIENCE_A_TAG = Duration.ofNanos(500_000);

    /** @param isAgreed false if no other voter had an index to ask */
    @SuppressWarnings("ArrayRecordComponent")
    record Counted(long[] balances, boolean isAgreed) {}

    final Workers workers;
    final PoolMemory memory;
    final PoolSurvey survey;

    private final Consensus consensus;
    private final Peers network;
    private final IndexDisputes disputes;

    public PoolLoader(
            Consensus consensus,
            Peers network,
            IndexedLog indexed,
            IndexDisputes disputes,
            PoolMemory memory,
            Workers workers) {
        this.consensus = consensus;
        this.network = network;
        this.disputes = disputes;
        this.memory = memory;
        this.workers = workers;
        this.survey = new PoolSurvey(indexed, workers);
    }

    /**
     * @param pool null if the leader's index has none of that name
     * @param isCurrent false from before a change of the pool or its rules can commit, and once the leader's epoch has ended
     */
    CompletableFuture<Counted> count(
            String name, @Nullable PoolLayout pool, ChainHead head, BooleanSupplier isCurrent) {
        Duration patience = LEAST_PATIENCE.plus(PATIENCE_A_TAG.multipliedBy(pool == null ? 0 : pool.places()));
        Map<String, CompletableFuture<Word>> words = askTheOthers(name, head, patience);
        // A deposed leader may have asked about a log that has gone on without it.
        Supplier<CompletableFuture<Boolean>> wereComparable =
                () -> consensus.confirmLeadership().thenApply(_ -> isCurrent.getAsBoolean());

        CompletableFuture<long[]> counted =
                pool == null ? CompletableFuture.completedFuture(new long[0]) : survey.count(pool, head, isCurrent);
        return counted.thenCompose(balances -> DigestPoll.of(
                        pool == null ? PoolSurvey.NO_POOL : pool.digest(balances), words, disputes, wereComparable)
                .thenApply(result -> new Counted(balances, result == DigestPoll.Result.AGREED)));
    }

    private Map<String, CompletableFuture<Word>> askTheOthers(String name, ChainHead head, Duration patience) {
        byte[] question = PoolQuestion.newBuilder()
                .setName(name)
                .setPosition(head.position())
                .setTimestampMillis(head.timestampMillis())
                .build()
                .toByteArray();
        Map<String, CompletableFuture<Word>> words = new TreeMap<>();
        for (Member voter : consensus.members()) {
            if (voter.id().equals(network.self().id())) continue;
            words.put(
                    voter.id(),
                    network.call(voter.peerAddress(), PeerServices.POOL_SURVEY, question, patience)
                            .handle((answer, failure) -> failure == null ? wordIn(answer) : DigestPoll.None.SILENT));
        }
        return words;
    }

    private static Word wordIn(byte[] answer) {
        try {
            PoolOpinion opinion = PoolOpinion.parseFrom(answer);
            if (opinion.hasDigest()) return new DigestPoll.Digest(opinion.getDigest());
            return opinion.getUnable() ? DigestPoll.None.UNABLE : DigestPoll.None.BUSY;
        } catch (InvalidProtocolBufferException _) {
            return DigestPoll.None.BUSY;
        }
    }
}
