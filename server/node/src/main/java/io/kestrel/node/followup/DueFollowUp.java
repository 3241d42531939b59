package io.kestrel.node.followup;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.model.FollowUp;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A follow-up whose time has come, as the append that would fire it. Immutable. */
final class DueFollowUp {
    /** Each may cost a read of the disk, which no time limit ends. */
    private static final int MOST_QUICK_NAMES = 256;

    /** With the time at which it first fell due. */
    final FollowUpTurn turn;

    final int bytes;
    final FlatGroup append;
    /** That of the append that carried it. */
    final String writer;

    private DueFollowUp(FollowUpTurn turn, String writer, byte[] source, int at, int length) {
        this.writer = writer;
        this.turn = turn;
        this.bytes = length;
        String key = FollowUp.keyOf(turn.dueMillis(), turn.position());
        ByteBuffer message = FollowUpMessage.asAppend(source, at, length, turn.position(), key);
        this.append = FlatGroup.read(message.array(), message.arrayOffset(), message.limit(), true);
    }

    static List<DueFollowUp> allIn(DueRange range, Batch batch) {
        List<DueFollowUp> found = new ArrayList<>(range.count());
        // Only an import gives events times of their own, and its ranges hold one follow-up each.
        long timestampMillis = batch.blockAt(range.last()).timestampMillis(range.last());
        batch.forEachPart(AppendPart.FOLLOW_UP, (_, last, bytes, at, length) -> {
            if (last < range.first() || last > range.last()) return;
            long dueMillis = timestampMillis + FollowUpMessage.afterMillis(bytes, at, length);
            if (dueMillis <= range.dueMillis())
                found.add(new DueFollowUp(
                        new FollowUpTurn(dueMillis, last), batch.blockAt(last).writer(last), bytes, at, length));
        });
        if (found.size() != range.count())
            throw new DamagedIndexException(
                    "the follow-ups that it has at position " + range.last() + " are not the log's");
        return found;
    }

    /** Null unless an outage has left some of their delay unmeasured. They are not overdue meanwhile. */
    static @Nullable FollowUpMove awaitingMeasuredTime(DueRange range, Batch batch, Outages outages, long logMillis) {
        if (outages.equals(Outages.NONE)) return null;
        long timestampMillis = batch.blockAt(range.last()).timestampMillis(range.last());
        long dueMillis = outages.measuredDue(
                timestampMillis, allIn(range, batch).getLast().turn.dueMillis());
        if (dueMillis <= logMillis) return null;
        var later = new DueRange(dueMillis, range.first(), range.last(), range.count(), range.bytes());
        return new FollowUpMove.Postpone(later, dueMillis - logMillis);
    }

    boolean hasManyNames() {
        return append.fields() > MOST_QUICK_NAMES;
    }

    FollowUpMove postponedBy(long millis) {
        return new FollowUpMove.Postpone(asRange(), millis);
    }

    DueRange asRange() {
        return DueRange.ofOne(turn.dueMillis(), turn.position(), bytes);
    }
}
