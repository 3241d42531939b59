package io.kestrel.node.followup;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.model.FollowUp;
import io.kestrel.node.delay.DelayClock;
import io.kestrel.node.delay.ElapsedTime;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A follow-up whose time has come, as the append that would fire it. Immutable. */
final class DueFollowUp {
    /** Each may cost a read of the disk, which no time limit ends. */
    private static final int MOST_QUICK_NAMES = 256;

    /** Two leaders' timestamps may differ by as much when nothing is wrong. */
    private static final long LONGEST_WAIT_FOR_TIMESTAMP_MILLIS = 2000;

    /** Its identity: its append's timestamp plus its delay, and its position. */
    final FollowUpTurn turn;

    /** By the {@link DelayClock}. */
    private final long firstDueMillis;

    final int bytes;
    final FlatGroup append;
    /** That of the append that carried it. */
    final String writer;

    private DueFollowUp(FollowUpTurn turn, long firstDueMillis, String writer, byte[] source, int at, int length) {
        this.writer = writer;
        this.turn = turn;
        this.firstDueMillis = firstDueMillis;
        this.bytes = length;
        String key = FollowUp.keyOf(turn.dueMillis(), turn.position());
        ByteBuffer message = FollowUpMessage.asAppend(source, at, length, turn.position(), key);
        this.append = FlatGroup.read(message.array(), message.arrayOffset(), message.limit(), true);
    }

    /** @param reading the batch's, if it has one */
    static List<DueFollowUp> allIn(DueRange range, Batch batch, @Nullable ElapsedTime reading) {
        List<DueFollowUp> found = new ArrayList<>(range.count());
        // Only an import gives events times of their own, and its ranges hold one follow-up each.
        long timestampMillis = batch.blockAt(range.last()).timestampMillis(range.last());
        long beganMillis = reading == null ? timestampMillis : reading.millis();
        batch.forEachPart(AppendPart.FOLLOW_UP, (_, last, bytes, at, length) -> {
            if (last < range.first() || last > range.last()) return;
            long afterMillis = FollowUpMessage.afterMillis(bytes, at, length);
            if (beganMillis + afterMillis > range.dueMillis()) return;
            var turn = new FollowUpTurn(timestampMillis + afterMillis, last);
            found.add(new DueFollowUp(
                    turn, range.firstDueMillis(), batch.blockAt(last).writer(last), bytes, at, length));
        });
        if (found.size() != range.count())
            throw new DamagedIndexException(
                    "the follow-ups that it has at position " + range.last() + " are not the log's");
        return found;
    }

    /** Null unless their delay began at a timestamp, and some of the time since was not measured. They are not overdue meanwhile. */
    static @Nullable FollowUpMove awaitingMeasuredTime(DueRange range, Batch batch, DelayClock clock, long logMillis) {
        if (!clock.mayPostpone(range.last())) return null;
        long timestampMillis = batch.blockAt(range.last()).timestampMillis(range.last());
        long dueMillis = clock.measuredDue(
                timestampMillis, allIn(range, batch, null).getLast().turn.dueMillis());
        if (dueMillis <= logMillis) return null;
        var later = new DueRange(dueMillis, range.first(), range.last(), range.count(), range.bytes());
        return new FollowUpMove.Postpone(later, 1);
    }

    /** How long until its events would be stamped a whole delay after its append. Zero or less if they are, or if the clocks are wrong. */
    long waitForTimestamp(long nowMillis, long timestampMillis) {
        long behindMillis = turn.dueMillis() - timestampMillis;
        return nowMillis + behindMillis - firstDueMillis <= LONGEST_WAIT_FOR_TIMESTAMP_MILLIS ? behindMillis : 0;
    }

    boolean hasManyNames() {
        return append.fields() > MOST_QUICK_NAMES;
    }

    FollowUpMove postponedBy(long millis) {
        return new FollowUpMove.Postpone(asRange(), millis);
    }

    DueRange asRange() {
        return DueRange.ofOne(firstDueMillis, turn.position(), bytes);
    }
}
