package io.kestrel.node.commit;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.admission.ReasonSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.poll.Opinion;
import io.kestrel.node.poll.PollRequest;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.CheckProgress;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.MemoryGrant;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Tells the leader what this voter's index finds for a group, as of the position of the leader's own findings. The work has the
 * bounds of that client's requests.
 */
final class PollService implements PeerNetwork.Handler {
    private static final long LONGEST_WAIT_FOR_INDEX_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Of a count that has ended, and may never be asked for again. */
    private static final long MOST_KEPT_BYTES = HeapLimits.UNFINISHED_CHECKS_BYTES / 2;

    private static final Duration PROGRESS_OUTLIVES_ANSWER = Duration.ofSeconds(10);

    private final NodeEnvironment env;
    private final LocalState state;
    private final BooleanSupplier isIndexDisputed;
    private final RemoteCallers callers;
    private final MemoryAccount.Share bundles;
    private final Workers workers;
    private final UnfinishedChecks unfinished;
    private final IndexLag lag;

    PollService(
            LocalState state,
            BooleanSupplier isIndexDisputed,
            RemoteCallers callers,
            MemoryAccount memory,
            UnfinishedChecks unfinished,
            Workers workers) {
        this.env = workers.env();
        this.lag = new IndexLag(env::nanoTime);
        this.state = state;
        this.isIndexDisputed = isIndexDisputed;
        this.callers = callers;
        this.bundles = memory.newGroup(false).newShare();
        this.unfinished = unfinished;
        this.workers = workers;
    }

    @Override
    public CompletableFuture<byte[]> handleInPlace(ByteBuffer request) {
        return HeapLimits.hasRoomFor(request.remaining())
                ? PeerNetwork.Handler.super.handleInPlace(request)
                : say(Opinion.None.UNABLE);
    }

    @Override
    public CompletableFuture<byte[]> handle(byte[] bytes) {
        PollRequest request = PollRequest.decode(bytes);
        if (request.parts().isEmpty()) return CompletableFuture.completedFuture(new byte[0]);
        if (isIndexDisputed.getAsBoolean() || !HeapLimits.hasRoomFor(bytes.length)) return say(Opinion.None.UNABLE);
        if (state.indexed().current() == null) return sayItLags();

        PollRequest.Part first = request.parts().getFirst();
        var sender = new Caller(first.client(), env.nanoTime() + first.nanosLeft());
        Caller caller = request.isQuick() ? sender.holding(bundles.open()) : callers.open(sender);
        if (!caller.charge().tryGrow(bytes.length)) return say(Opinion.None.BUSY);
        return state.indexed()
                .reach(request.position(), request.timestampMillis(), env.nanoTime() + LONGEST_WAIT_FOR_INDEX_NANOS)
                .handleAsync(
                        (view, behind) -> {
                            if (behind != null) return sayItLags();
                            lag.onCaughtUp();
                            return request.isQuick()
                                    ? findTogether(request.parts(), view, caller.charge())
                                    : findInPool(first, caller);
                        },
                        workers.checks())
                .thenCompose(Function.identity())
                .whenComplete((_, _) -> caller.charge().release());
    }

    private CompletableFuture<byte[]> sayItLags() {
        IndexedLog indexed = state.indexed();
        IndexLag.State now = state.readiness().isReady() ? IndexLag.State.BEHIND : IndexLag.State.NOT_READY;
        if (indexed.current() == null
                && (indexed.generation() > 0 || state.audits().isAuditing())) now = IndexLag.State.LOST;
        return say(lag.answer(now, indexed.end()));
    }

    private CompletableFuture<byte[]> findTogether(List<PollRequest.Part> parts, IndexView view, Charge charge) {
        long nowNanos = env.nanoTime();
        boolean mayRead = state.readiness().diskFault() == null;
        Map<Long, BundleLookUp> byHead = new HashMap<>();
        List<CompletableFuture<Opinion>> opinions = new ArrayList<>(parts.size());
        for (PollRequest.Part part : parts) {
            BundleLookUp index = byHead.computeIfAbsent(
                    part.asOf(),
                    asOf -> new BundleLookUp(
                            state,
                            workers,
                            view,
                            asOf,
                            view.end().closedKeys(),
                            view.end().rules()));
            var caller = new Caller(part.client(), nowNanos + part.nanosLeft(), charge);
            var found = index.find(Intake.read(part.body(), part.isLone()), caller, mayRead);
            opinions.add(
                    found == null
                            ? CompletableFuture.completedFuture(Opinion.None.NEEDS_TIME)
                            : found.thenApply(findings ->
                                    findings == null ? Opinion.None.NEEDS_TIME : opinionOf(findings, view)));
        }
        return CompletableFuture.allOf(opinions.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> Opinion.encode(opinions.stream()
                        .map(done -> done.getNow(Opinion.None.BUSY))
                        .toList()));
    }

    private CompletableFuture<byte[]> findInPool(PollRequest.Part part, Caller caller) {
        if (state.readiness().diskFault() != null) return say(Opinion.None.UNABLE);
        var grant = new ChargedGrant(caller.charge());
        return workers.resolves()
                .submit(caller, () -> findAcrossAttempts(part, caller, grant))
                .exceptionally(_ -> grant.hasRefusedForGood() ? Opinion.None.UNABLE : Opinion.None.BUSY)
                .thenCompose(PollService::say);
    }

    private Opinion findAcrossAttempts(PollRequest.Part part, Caller caller, MemoryGrant grant) {
        FlatGroup group = Intake.layOut(
                part.body(),
                part.isLone(),
                bytes -> grant.take(Math.max(0, bytes - caller.charge().bytes())));
        String key = group.text(group.key(0));
        int generation = state.indexed().generation();
        IndexView view = state.indexed().view();
        var findings = new Findings(group, earlier -> grant.take(ReasonSize.of(earlier)), grant);
        CheckProgress earlier = unfinished.get(key, generation);
        if (earlier != null && earlier.reach() <= part.asOf())
            findings.continueFrom(earlier, view.end().rules());
        try {
            long beganNanos = env.nanoTime();
            Opinion opinion = find(findings, part, view);
            // The append's time may have run out meanwhile, and then its resend brings the same question.
            if (earlier != null || env.nanoTime() - beganNanos > UnfinishedChecks.LEAST_KEPT_NANOS) {
                CheckProgress progress = findings.progress();
                if (earlier != null || progress.bytes() <= MOST_KEPT_BYTES)
                    unfinished.save(key, caller.token(), generation, progress);
                workers.deadlines().after(PROGRESS_OUTLIVES_ANSWER, () -> unfinished.forget(key));
            }
            return opinion;
        } catch (OutOfTimeException | UnavailableException unfinishedCheck) {
            unfinished.save(key, caller.token(), generation, findings.progress());
            throw unfinishedCheck;
        }
    }

    private static Opinion find(Findings findings, PollRequest.Part part, IndexView view) {
        findings.advance(
                IndexHistory.asOf(view, part.asOf(), view.end().closedKeys()),
                view.end().rules());
        return opinionOf(findings, view);
    }

    private static Opinion opinionOf(Findings findings, IndexView view) {
        return new Opinion.Found(findings.digest(), view.end().chain().hash());
    }

    private static CompletableFuture<byte[]> say(Opinion ofAll) {
        return CompletableFuture.completedFuture(Opinion.encode(List.of(ofAll)));
    }
}
