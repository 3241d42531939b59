package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.Clause;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.read.PageReader;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.turns.Loss;
import io.kestrel.sequencer.turns.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A group with final answers, in which {@code member} has a broken clause. At most one member ever has. */
record ConflictedAppend(
        PendingAppend pending, List<AppendResult> answers, int member, List<Clause> clauses, BrokenClause broken) {
    private static final int MOST_MISSED_EVENTS = 256;
    private static final int MOST_MISSED_BYTES = 1 << 20;
    private static final long MOST_LOSS_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    static @Nullable ConflictedAppend among(PendingAppend pending, List<AppendResult> answers) {
        for (int member = 0; member < answers.size(); member++) {
            if (answers.get(member) instanceof Conflict conflict && conflict.cause() instanceof BrokenClause broken) {
                return new ConflictedAppend(pending, answers, member, Decoded.clauses(pending.group, member), broken);
            }
        }
        return null;
    }

    Clause clause() {
        return clauses.get(broken.clause());
    }

    boolean wantsMissed() {
        return pending.group.wantsMissed(member);
    }

    /** @throws OutOfTimeException if it would hold up the thread through which every other loser passes */
    Loss loss(IndexView view, NodeEnvironment env) {
        return env.until(
                env.nanoTime() + MOST_LOSS_NANOS,
                () -> Loss.of(
                        clause(),
                        broken,
                        Sender.of(pending.caller.client(), pending.group, member),
                        new IndexHistory(view)));
    }

    /**
     * Only one rival wins each round of a plain condition, which is what turns are for. Many can win under a tolerant
     * one, and members that did commit must not wait to hear it.
     */
    boolean takesTurns() {
        return member == 0 && clause().tolerate() == 0;
    }

    /** Names a newer event that breaks the clause too. A client that reads at least that far does not lose to it again. */
    ConflictedAppend brokenAt(long position) {
        if (position <= broken.position().value()) return this;
        BrokenClause newer = new BrokenClause(broken.clause(), Position.of(position));
        return new ConflictedAppend(pending, answersWith(new Conflict(newer)), member, clauses, newer);
    }

    List<AppendResult> answersWithMissed(IndexView view, AppliedLog applied) {
        if (missedTooMany(view))
            return answersWith(new Conflict(broken, new Missed(List.of(), Position.of(view.head()), true)));

        PageReader reader = new PageReader(view, applied, MOST_MISSED_BYTES);
        TreeMap<Position, StoredEvent> missed = new TreeMap<>();
        Position completeThrough = Position.END;
        for (Clause clause : clauses) {
            Matches matches = reader.select(
                    Selection.events(clause.query()).after(clause.after()).limit(MOST_MISSED_EVENTS));
            for (StoredEvent event : matches.events()) missed.put(event.position(), event);
            if (!matches.truncated()) continue;
            Position last = matches.events().isEmpty()
                    ? clause.after()
                    : matches.events().getLast().position();
            if (completeThrough.isAfter(last)) completeThrough = last;
        }
        // Other clauses' later events would leave a hole, which a client that reads on from the last one never fills.
        List<StoredEvent> oldest =
                List.copyOf(missed.headMap(completeThrough, true).values());
        if (clauses.size() > 1) oldest = reader.asOneQuery(oldest, missed.higherKey(completeThrough));
        boolean truncated = !completeThrough.equals(Position.END);
        return answersWith(new Conflict(broken, new Missed(oldest, Position.of(view.head()), truncated)));
    }

    /** Asks only the index. A loser who cannot catch up from the answer reads again, so a part would be read in vain. */
    private boolean missedTooMany(IndexView view) {
        for (Clause clause : clauses) {
            long[] missed =
                    view.find(clause.query(), clause.after().value(), view.head(), false, MOST_MISSED_EVENTS + 1);
            if (missed.length > MOST_MISSED_EVENTS) return true;
        }
        return false;
    }

    private List<AppendResult> answersWith(Conflict conflict) {
        List<AppendResult> changed = new ArrayList<>(answers);
        changed.set(member, conflict);
        return changed;
    }
}
