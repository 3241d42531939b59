package io.kestrel.node.read;

import io.kestrel.index.IndexView;
import io.kestrel.log.Batch;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.state.AppliedLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers selections from one view, until a budget of bytes is spent. It always has room for a first event. */
public final class PageReader {
    /** What an event takes on the wire besides its contents. */
    private static final int FRAMING_BYTES = 64;

    private static final int POSITIONS_AT_ONCE = 1024;

    /** With this many matches among the next few dozen events, one read of their batch beats a read for each. */
    private static final int DENSE_MATCHES = 8;

    private static final int DENSE_SPAN = 64;

    private final IndexView view;
    private final AppliedLog applied;
    private long bytesLeft;
    private @Nullable Batch batch;

    public PageReader(IndexView view, AppliedLog applied, long budgetBytes) {
        this.view = view;
        this.applied = applied;
        this.bytesLeft = budgetBytes;
    }

    public Matches select(Selection selection) {
        long after = selection.after().value();
        long through = Math.min(view.head(), selection.before().value() - 1);
        if (after >= through) return Matches.counted(0);
        if (selection.mode() == Selection.Mode.COUNT)
            return Matches.counted(view.count(selection.query(), after, through));

        boolean backwards = selection.mode() == Selection.Mode.BACKWARDS;
        List<StoredEvent> events = new ArrayList<>();
        while (true) {
            // One more than is wanted, since that one tells whether the answer is cut short.
            int asked = (int) Math.min(POSITIONS_AT_ONCE, selection.limit() - events.size()) + 1;
            long[] positions = view.find(selection.query(), after, through, backwards, asked);
            for (int i = 0; i < positions.length; i++) {
                if (events.size() == selection.limit() || bytesLeft <= 0) return Matches.of(events, true);
                events.add(read(positions, i));
            }
            if (positions.length < asked) return Matches.of(events, false);
            if (backwards) through = positions[asked - 1] - 1;
            else after = positions[asked - 1];
        }
    }

    /** @param lastIsBeyond the last position only shows that more events match */
    Matches page(long[] positions, boolean lastIsBeyond) {
        int wanted = lastIsBeyond ? positions.length - 1 : positions.length;
        List<StoredEvent> events = new ArrayList<>();
        for (int i = 0; i < wanted && bytesLeft > 0; i++) events.add(read(positions, i));
        return Matches.of(events, events.size() < positions.length);
    }

    private StoredEvent read(long[] positions, int i) {
        long position = positions[i];
        if (batch == null || position < batch.firstPosition() || position > batch.lastPosition()) {
            boolean dense = i + DENSE_MATCHES < positions.length
                    && Math.abs(positions[i + DENSE_MATCHES] - position) <= DENSE_SPAN;
            batch = dense ? applied.batchAt(position) : null;
        }
        StoredEvent stored = batch != null ? batch.event(position) : applied.event(position);
        bytesLeft -= FRAMING_BYTES + Limits.sizeOf(stored.event());
        return stored;
    }
}
