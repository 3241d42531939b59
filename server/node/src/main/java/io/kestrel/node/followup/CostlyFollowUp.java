package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.Caller;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.sequencer.Findings;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One follow-up that is read, resolved and polled apart from the others, in the fair queue of costly appends. */
final class CostlyFollowUp {
    /** It goes on from there at its next turn. */
    private static final Duration LONGEST_ATTEMPT = Duration.ofHours(1);

    /** A follow-up's tags and the names of its query, at three bytes each or more. */
    private static final int MOST_FIELDS = 40_000;

    /**
     * <pre>
     * AT_WORK    -> READY       its findings are agreed
     * AT_WORK    -> UNFINISHED  it lost its place in the queue, or was outrun
     * AT_WORK    -> FAILED      it found no room, or the index was closed. It starts anew.
     * READY      -> UNFINISHED  it is offered. If it has another turn, the serial step has sent it back.
     * UNFINISHED -> AT_WORK
     * </pre>
     */
    enum Stage {
        AT_WORK,
        READY,
        UNFINISHED,
        FAILED
    }

    private final FollowUpTools tools;
    private final FollowUpStep step;
    private final Supplier<DueFollowUp> read;
    private final Charge charge;
    private final ChargedGrant grant;
    private final int generation;
    private volatile Stage stage = Stage.UNFINISHED;
    private @Nullable DueFollowUp followUp;
    private @Nullable Findings findings;

    CostlyFollowUp(FollowUpTools tools, FollowUpStep step, Supplier<DueFollowUp> read, Charge charge) {
        this.tools = tools;
        this.step = step;
        this.read = read;
        this.charge = charge;
        this.grant = new ChargedGrant(charge);
        this.generation = tools.state().indexed().generation();
    }

    static long bytesToCharge(int bytes) {
        return Charge.ofRequest(bytes, Math.min(bytes / 3, MOST_FIELDS));
    }

    Stage stage() {
        return stage != Stage.AT_WORK && generation != tools.state().indexed().generation() ? Stage.FAILED : stage;
    }

    void work() {
        stage = Stage.AT_WORK;
        Caller caller = tools.callerWithin(LONGEST_ATTEMPT, charge);
        var _ = tools.workers()
                .resolves()
                .submit(caller, () -> resolve(caller))
                .thenCompose(Function.identity())
                .whenComplete((reached, failure) -> {
                    if (failure != null) stage = grant.hasRefused() ? Stage.FAILED : Stage.UNFINISHED;
                    // At once, since it would fall further behind until its next turn.
                    else if (reached == Stage.UNFINISHED && !step.waitlist.isClosed()) work();
                    else stage = reached;
                });
    }

    private CompletableFuture<Stage> resolve(Caller caller) {
        if (followUp == null) followUp = read.get();
        if (findings == null) findings = new Findings(followUp.append, _ -> {}, grant);
        step.waitlist.remove(findings);
        IndexView view = tools.state().indexed().view();
        findings.advance(new IndexHistory(view), step.rules(view)).prepare();
        return tools.crossCheck()
                .poll(findings, step.waitlist, caller, null)
                .thenApply(mayBeJudged -> mayBeJudged ? Stage.READY : Stage.UNFINISHED);
    }

    FollowUpMove offer(Runnable onEnded) {
        stage = Stage.UNFINISHED;
        return new FollowUpMove.Judge(Objects.requireNonNull(followUp), Objects.requireNonNull(findings), onEnded);
    }

    /** Work that is under way ends at its next pause. */
    void release() {
        if (stage != Stage.AT_WORK && findings != null) step.waitlist.remove(findings);
        charge.abandon();
        charge.release();
    }
}
