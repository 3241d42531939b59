package io.kestrel.cli.backup;

import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.ArchivedLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.node.KeptLog;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;

/** How much of an archive to read. No batch is split, so no append is. */
sealed interface RestorePoint {
    record All() implements RestorePoint {}

    record Through(long position) implements RestorePoint {}

    record Until(Instant time) implements RestorePoint {}

    /** What an earlier reading came to, since the archive may have grown meanwhile. */
    record Exactly(ChainHead head) implements RestorePoint {}

    /** @param kept stands in for the segments that it covers, since the name of the next one proves it. The consumer must restore. */
    default void read(ArchivedLog log, KeptLog kept, Consumer<Batch> consumer) throws IOException {
        Fingerprint from = ArchiveReader.lastSegmentEndBefore(kept.lastPosition(), log);
        var reader = new ArchiveReader(log, from);
        ChainHead head = ChainHead.EMPTY;
        boolean isKept = true;
        try {
            while (!equals(new Exactly(head))) {
                isKept &= !head.equals(from.chain());
                if (!((isKept ? kept.nextTowards(from.chain()) : reader.next()) instanceof Batch batch)) break;
                if (endsBefore(batch)) return;
                consumer.accept(batch);
                head = batch.head();
            }
        } catch (ArchiveException damage) {
            // Beyond the last event that was asked for, it reads on only to keep whatever control records it can.
            if (!equals(new Through(head.position()))) throw damage;
        }
        requireReachedAt(head);
    }

    private boolean endsBefore(Batch batch) {
        return switch (this) {
            case All _, Exactly _ -> false;
            case Through(long position) -> batch.lastPosition() > position;
            case Until(Instant time) ->
                Instant.ofEpochMilli(batch.timestampMillis()).isAfter(time);
        };
    }

    /** An archive cannot tell a quiet time from one that it has missed, so it must hold a batch after a time that is asked for. */
    private void requireReachedAt(ChainHead end) {
        boolean reached = switch (this) {
            case All _ -> true;
            case Exactly(ChainHead head) -> head.equals(end);
            case Through(long position) -> position == end.position();
            case Until _ -> false;
        };
        if (reached) return;
        throw new ArchiveException(
                "The archive ends earlier, at position %d and %s. Leave out --through and --until to restore all of it."
                        .formatted(end.position(), Instant.ofEpochMilli(end.timestampMillis())));
    }
}
