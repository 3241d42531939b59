package io.kestrel.node.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.DroppedLogException;
import io.kestrel.model.BatchPage;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.state.AppliedBatches;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Unavailable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Hands out the log for backups. It reads the applied log, since the end of the files may never commit. */
public final class LogExport {
    private static final int PAGE_BYTES = 1 << 20;

    private LogExport() {}

    public static BatchPage after(LocalState state, byte[] encodedHead) {
        if (encodedHead.length != ChainHead.BYTES)
            throw InvalidRequestException.malformed("after", "must be " + ChainHead.BYTES + " bytes");
        ChainHead after = ChainHead.readFrom(ByteBuffer.wrap(encodedHead));
        state.readiness().require();
        ChainHead head = state.applied().head();
        if (head.isBefore(after)) throw Unavailable.behind(after.position());
        try (var turn = LargeEntryLock.forEntryOf(Long.MAX_VALUE)) {
            List<byte[]> page = new ArrayList<>();
            var batches = new AppliedBatches(state.applied(), after);
            for (long bytes = 0; bytes < PAGE_BYTES && batches.next() instanceof Batch next; ) {
                if (next.bytes().length > HeapLimits.LARGEST_EXPORT_BYTES) throw HeapLimits.tooSmallToExport();
                turn.leaveBehind(next.bytes());
                page.add(next.bytes());
                bytes += next.plainBytes();
                if (head.isBefore(next.head())) head = next.head();
            }
            return new BatchPage(page, head.hash().toString());
        } catch (DroppedLogException dropped) {
            throw Unavailable.outOfReach(dropped);
        } catch (DamagedLogException e) {
            throw new UnavailableException("this part of the node's log is being repaired", Duration.ofSeconds(1));
        }
    }
}
