package io.kestrel.node.followup;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import io.kestrel.log.batch.ControlRecord.FollowUpEnded.Outcome;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.model.AppendResult;
import io.kestrel.model.FollowUp;
import io.kestrel.node.followup.DeclinedRows.Counts;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The share of declined follow-ups in one epoch's serial step: it keeps their {@link DeclinedRows}.
 *
 * <p><b>Settled once.</b> A decline leaves the follow-up's key free. A retry is an append with that key, and a dismissal abandons it.
 * The sequencer lets one request use a key, and the record of the settlement goes into that request's batch.
 */
public final class DeclinedStep {
    /** Declines that had no row, in the log up to a head. */
    public record Found(List<FollowUpEnded> declines, ChainHead through) {}

    public final DeclineLog log = new DeclineLog();
    public final AmountWatches watches = new AmountWatches();

    private final AtomicReference<@Nullable Counts> counts = new AtomicReference<>();
    private volatile @Nullable Found offered;
    private volatile boolean changed;

    /** Whether it retries or dismisses a follow-up. No client's request has such a key. */
    public static boolean settlesOne(FlatGroup group) {
        int key = group.key(0);
        return group.bytes()[group.offset(key)] == 0 && FollowUp.isKeyOfOne(group.text(key));
    }

    /** With the {@link FollowUpStep}, and like it. */
    void load(IndexView view) {
        counts.compareAndSet(null, Counts.in(view));
    }

    /** Null until they are loaded, and while an offer waits. For any thread. */
    public @Nullable Counts countsIfIdle() {
        return offered == null ? counts.get() : null;
    }

    /** For one thread, which has just had the {@link #countsIfIdle}. */
    public void offer(Found found) {
        offered = found;
    }

    boolean hasWork() {
        return changed || offered != null;
    }

    void onDeclined(FollowUpEnded decline, BatchWriter draft) {
        list(decline, draft);
        log.add(decline);
    }

    /** For a request that {@link #settlesOne}, and has just used its key. */
    public void onSettled(FlatGroup group, BatchWriter draft) {
        FollowUpTurn turn = FollowUpTurn.ofKey(group.text(group.key(0)));
        DeclinedRows.settling(new FollowUpEnded(turn, group.isAbandon(0) ? Outcome.DISMISSED : Outcome.RETRIED, ""))
                .forEach(draft::add);
        change(counts().plus(0, 1));
    }

    /** After all else that the round does to follow-ups. */
    void endRound(BatchWriter draft) {
        if (offered instanceof Found found) {
            found.declines.forEach(decline -> list(decline, draft));
            change(new Counts(counts().listed(), counts().settled(), found.through));
            offered = null;
        }
        if (changed) draft.add(counts().setting());
        changed = false;
    }

    /** As the log keeps it. */
    public static String describe(AppendResult.Reason reason) {
        if (reason instanceof AppendResult.BrokenRule broken)
            return "the rule %s declined it, since %s has a balance of %d"
                    .formatted(broken.rule(), broken.tag(), broken.balance());
        if (reason instanceof AppendResult.MissingAmount missing)
            return "the rule %s declined it, since it has no amount for %s".formatted(missing.rule(), missing.tag());
        return reason.toString();
    }

    private void list(FollowUpEnded decline, BatchWriter draft) {
        draft.add(DeclinedRows.listing(decline));
        change(counts().plus(1, 0));
    }

    private void change(Counts now) {
        counts.set(now);
        changed = true;
    }

    private Counts counts() {
        return Objects.requireNonNull(counts.get());
    }
}
