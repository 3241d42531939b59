package io.kestrel.node.commit;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.AppendResult;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.Failures;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.turns.Loss;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/**
 * Lets a follower turn doomed appends away itself. Counts only grow, so a condition that its committed prefix breaks
 * is broken for good. A crowd of losers then costs the leader one shared question instead of an append each.
 */
final class FollowerPrecheck {
    private static final int LOSERS_REMEMBERED = 1 << 14;

    private final IndexedLog indexed;
    private final ReadIndex readIndex;
    private final Answers answers;
    private final Failures failures;
    private final Consumer<PendingAppend> toLeader;
    private final AtomicLongArray recentLosers = new AtomicLongArray(LOSERS_REMEMBERED);

    FollowerPrecheck(
            IndexedLog indexed,
            ReadIndex readIndex,
            Answers answers,
            Failures failures,
            Consumer<PendingAppend> toLeader) {
        this.indexed = indexed;
        this.readIndex = readIndex;
        this.answers = answers;
        this.failures = failures;
        this.toLeader = toLeader;
    }

    void screen(PendingAppend pending) {
        if (pending.group.clauses(0).isEmpty() || !isDoomed(pending)) {
            toLeader.accept(pending);
            return;
        }
        // The key comes before the condition, and it may have been acknowledged just beyond this node's head.
        readIndex
                .get(pending.caller)
                .thenCompose(head -> indexed.reach(head.position(), head.timestampMillis(), pending.giveUpNanos())
                        .thenApply(_ -> turnAway(pending, head)))
                .whenComplete((turnedAway, _) -> {
                    if (!Boolean.TRUE.equals(turnedAway)) toLeader.accept(pending);
                });
    }

    /** Looks only in memory. A look at the disk would be wasted on the many appends that are not doomed. */
    private boolean isDoomed(PendingAppend pending) {
        try {
            if (!Resolver.isSmall(pending)) return false;
            Findings findings = Resolver.briefly(indexed.view(), pending.findings::advance);
            return findings.isDoomed() && findings.furthestAfter() <= findings.asOf();
        } catch (OutOfTimeException needsTheDisk) {
            return false;
        } catch (RuntimeException failure) {
            failures.explain(failure);
            return false;
        }
    }

    private boolean turnAway(PendingAppend pending, FreshHead head) {
        if (!isDoomed(pending)) return false;
        List<AppendResult> verdict = Sequencer.turnAway(pending.findings);
        ConflictedAppend conflicted = Objects.requireNonNull(ConflictedAppend.among(pending, verdict));
        if (conflicted.takesTurns() && belongsInLine(conflicted.loss(indexed.view()), head)) return false;
        if (pending.letGo()) answers.give(pending, verdict, 0);
        return true;
    }

    /** Lines are the leader's, so that there is one for each tag. It also has to see who comes back and loses again. */
    private boolean belongsInLine(Loss loss, FreshHead head) {
        boolean lostBefore = recentLosers.getAndSet(Long.hashCode(loss.loser()) & (LOSERS_REMEMBERED - 1), loss.loser())
                == loss.loser();
        return lostBefore || head.queuedContests().contains(TurnKeeper.idOf(loss.contest()));
    }
}
