package io.kestrel.node.commit;

import io.kestrel.model.AppendResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Unavailable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A bundle that another node has sent, until each of its appends is answered. They have one place in the sweep of deadlines. Those
 * that came with findings also have one charge for each token, until they {@link PendingAppend#leaveBundle leave}.
 */
final class Arrival implements PendingAppend.Source, Deadlines.Watched {

    /** What one token's appends share. */
    private static final class Shared {
        final Charge charge;
        long bytes;

        Shared(Charge charge) {
            this.charge = charge;
        }
    }

    private final RemoteCallers callers;
    private final Replies.Reply reply;
    private final boolean isRelayed;
    private final Map<Long, Shared> byToken = new LinkedHashMap<>();

    /** One that has its answer is let go, since it is no longer charged for. */
    private final @Nullable PendingAppend[] unanswered;

    private final boolean[] shares;

    /** How many do, and one more until the bundle is {@link #unpacked}. */
    private int sharing = 1;

    private boolean hadSharers;
    private int open;
    private long soonestNanos;

    Arrival(int requests, boolean isRelayed, RemoteCallers callers, Replies.Reply reply, long nowNanos) {
        this.callers = callers;
        this.reply = reply;
        this.isRelayed = isRelayed;
        this.unanswered = new PendingAppend[requests];
        this.shares = new boolean[requests];
        this.open = requests;
        this.soonestNanos = nowNanos + Long.MAX_VALUE / 4;
    }

    @Override
    public boolean isRelayed() {
        return isRelayed;
    }

    /** For the thread that unpacks it, as are the next three. */
    Charge sharedChargeOf(long token) {
        return sharedOf(token).charge;
    }

    void add(int place, PendingAppend pending, boolean sharesItsCharge) {
        pending.cameIn(this, place);
        if (sharesItsCharge) sharedOf(pending.caller.token()).bytes += RequestSize.of(pending.group);
        synchronized (this) {
            unanswered[place] = pending;
            shares[place] = sharesItsCharge;
            if (sharesItsCharge) sharing++;
            hadSharers |= sharesItsCharge;
            if (pending.giveUpNanos() - soonestNanos < 0) soonestNanos = pending.giveUpNanos();
        }
        var _ = pending.answer.thenAccept(answers -> onAnswered(place, answers, Charge.NONE));
    }

    /** For a request that never became an append here. One refusal stands for every member. */
    void refuse(int place, UnavailableException why, Charge own) {
        onAnswered(place, List.of(why.asRefusal()), own);
    }

    /** Charges for those that share, and refuses those of a token that has no room. */
    void unpacked(List<PendingAppend> sharers) {
        byToken.forEach((token, shared) -> {
            if (shared.charge.tryGrow(shared.bytes)) return;
            for (PendingAppend pending : sharers) {
                if (pending.caller.token() == token) pending.giveUp(Unavailable.overloaded());
            }
        });
        if (stopSharing()) reply.sendSoon();
    }

    @Override
    public boolean separate(int place) {
        synchronized (this) {
            if (!shares[place] || !(unanswered[place] instanceof PendingAppend pending)) return true;
            Caller alone = callers.open(pending.caller);
            if (!alone.charge().tryGrow(RequestSize.of(pending.group))) return false;
            pending.caller = alone;
            shares[place] = false;
        }
        if (stopSharing()) reply.sendSoon();
        return true;
    }

    /** A refusal waits for the verdicts of the others, since the first reply frees the bundle's room in its front's window. */
    private void onAnswered(int place, List<AppendResult> answers, Charge ifNoAppend) {
        Charge charge;
        boolean shared;
        boolean othersShare;
        synchronized (this) {
            shared = shares[place];
            charge = unanswered[place] instanceof PendingAppend pending ? pending.caller.charge() : ifNoAppend;
            unanswered[place] = null;
            othersShare = sharing > 0;
            open--;
        }
        boolean mayWait = othersShare && answers.getFirst() instanceof AppendResult.Refused;
        reply.add(place, AnswerSize.charge(charge, answers), shared ? Charge.NONE : charge, mayWait);
        if (shared ? stopSharing() : mayWait && noneShares()) reply.sendSoon();
    }

    private synchronized boolean noneShares() {
        return sharing == 0;
    }

    /** Returns whether that was the last. The front is then to hear of the bundle, even if none of it has an answer yet. */
    private synchronized boolean stopSharing() {
        if (--sharing > 0) return false;
        for (Shared shared : byToken.values()) shared.charge.release();
        if (hadSharers) reply.owesOne();
        return true;
    }

    private Shared sharedOf(long token) {
        return byToken.computeIfAbsent(token, _ -> new Shared(callers.openShared(token)));
    }

    /** It ends the work for an append at its deadline, or once its client has gone. */
    @Override
    public boolean isOver(long nowNanos) {
        List<PendingAppend> overdue = new ArrayList<>();
        synchronized (this) {
            if (open == 0 || (nowNanos - soonestNanos < 0 && !callers.haveSomeGone())) return open == 0;
            soonestNanos = nowNanos + Long.MAX_VALUE / 4;
            for (int place = 0; place < unanswered.length; place++) {
                if (!(unanswered[place] instanceof PendingAppend pending)) continue;
                if (!shares[place] && callers.hasGone(pending.caller))
                    pending.caller.charge().abandon();
                if (nowNanos - pending.giveUpNanos() >= 0) overdue.add(pending);
                else if (pending.giveUpNanos() - soonestNanos < 0) soonestNanos = pending.giveUpNanos();
            }
        }
        for (PendingAppend pending : overdue) pending.giveUp(Unavailable.timedOut());
        if (!overdue.isEmpty()) reply.sendSoon();
        return false;
    }
}
