package io.kestrel.node.pool;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.pool.SurveyWire.PoolOpinion;
import io.kestrel.node.pool.SurveyWire.PoolQuestion;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Workers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Tells the leader what this voter's index has for a pool. */
public final class PoolSurveyService implements PeerNetwork.Handler {
    /** As long as a poll of findings waits for an index that is stuck or starting. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final PoolOpinion BUSY = PoolOpinion.getDefaultInstance();
    private static final PoolOpinion UNABLE =
            PoolOpinion.newBuilder().setUnable(true).build();

    private final LocalState state;
    private final BooleanSupplier isIndexDisputed;
    private final PoolMemory memory;
    private final Workers workers;
    private final PoolSurvey survey;

    public PoolSurveyService(LocalState state, BooleanSupplier isIndexDisputed, PoolMemory memory, Workers workers) {
        this.state = state;
        this.isIndexDisputed = isIndexDisputed;
        this.memory = memory;
        this.workers = workers;
        this.survey = new PoolSurvey(state.indexed(), workers);
    }

    @Override
    public CompletableFuture<byte[]> handle(byte[] request) {
        PoolQuestion question;
        try {
            question = PoolQuestion.parseFrom(request);
        } catch (InvalidProtocolBufferException e) {
            return CompletableFuture.failedFuture(e);
        }
        if (isIndexDisputed.getAsBoolean() || state.readiness().diskFault() != null)
            return CompletableFuture.completedFuture(UNABLE.toByteArray());

        var head = new ChainHead(question.getPosition(), ChainHash.ZERO, question.getTimestampMillis());
        ChainHead endBefore = state.indexed().end();
        return state.indexed()
                .reach(head.position(), head.timestampMillis(), workers.env().nanoTime() + PATIENCE_NANOS)
                .handle((_, behind) -> behind == null
                        ? opinionOn(question.getName(), head)
                        : CompletableFuture.completedFuture(hasMovedSince(endBefore) ? BUSY : UNABLE))
                .thenCompose(opinion -> opinion.thenApply(PoolOpinion::toByteArray));
    }

    private boolean hasMovedSince(ChainHead end) {
        return state.readiness().isReady() && !state.indexed().end().equals(end);
    }

    private CompletableFuture<PoolOpinion> opinionOn(String name, ChainHead head) {
        PoolMemory.Grant grant = memory.new Grant();
        return survey.read(name, head, grant)
                .thenCompose(found -> found.map(
                                pool -> survey.count(pool, head, () -> true).thenApply(pool::digest))
                        .orElseGet(() -> CompletableFuture.completedFuture(PoolSurvey.NO_POOL)))
                .handle((digest, failure) -> {
                    grant.release();
                    if (failure == null)
                        return PoolOpinion.newBuilder().setDigest(digest).build();
                    return grant.canNeverFit() ? UNABLE : BUSY;
                });
    }
}
