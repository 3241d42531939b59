package io.kestrel.node.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Hands out the log for backups. It reads the applied log, since the end of the files may never commit. */
public final class LogExport {
    private static final int PAGE_BYTES = 1 << 20;

    private LogExport() {}

    public static List<byte[]> from(LocalState state, long position) {
        if (position < 1) throw InvalidRequestException.malformed("position", "must be 1 or more");
        if (state.readiness().require().head() < position) throw Unavailable.behind(position);
        try {
            Batch first = state.applied().batchAt(position);
            List<byte[]> page = new ArrayList<>(List.of(first.bytes()));
            var following = new AppliedBatches(state.applied(), first.lastPosition());
            long bytes = first.bytes().length;
            while (following.next() instanceof Batch next && (bytes += next.bytes().length) <= PAGE_BYTES)
                page.add(next.bytes());
            return page;
        } catch (DamagedLogException e) {
            throw new UnavailableException("this part of the node's log is being repaired", Duration.ofSeconds(1));
        }
    }
}
