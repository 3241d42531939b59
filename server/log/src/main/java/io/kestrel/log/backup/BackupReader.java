package io.kestrel.log.backup;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads a backup from its first event, and checks every byte on the way. It changes nothing. */
public final class BackupReader {
    private BackupReader() {}

    /** The manifest of a backup whose last run finished. */
    public static BackupManifest requireFinished(Path folder) {
        BackupManifest manifest = BackupManifest.readFrom(folder)
                .orElseThrow(() -> new BackupException(folder + " is not a backup: it has no manifest."));
        if (!manifest.running()) return manifest;
        String earlier = manifest.finishedAt() < 0
                ? "No run has finished yet"
                : "The last that finished reached position " + manifest.finishedAt();
        throw new BackupException(("The backup in %s is unfinished: a run was interrupted, or is still going. %s. "
                        + "Take what has been saved with 'kestrel restore --through %d'.")
                .formatted(folder, earlier, manifest.saved().position()));
    }

    /** Also of an unfinished one. Empty if its manifest is missing or damaged. */
    public static Optional<UUID> historyOf(Path folder) {
        try {
            return BackupManifest.readFrom(folder).map(BackupManifest::history);
        } catch (BackupException _) {
            return Optional.empty();
        }
    }

    /** Reads all that {@code manifest} promises. The last batch is vouched for only once this returns. */
    public static void readAll(Path folder, BackupManifest manifest, Consumer<Batch> reader) {
        if (!walk(folder, head -> !head.isBefore(manifest.saved()), reader).equals(manifest.saved())) {
            throw new BackupException("The files in %s are not the ones that its manifest describes. Use another copy."
                    .formatted(folder));
        }
    }

    /** Reads the batches that end at or before {@code position}, so no append is split. It needs no manifest. */
    public static void readThrough(Path folder, long position, Consumer<Batch> reader) {
        var reached = new AtomicLong();
        try {
            walk(folder, head -> head.position() > position, batch -> {
                reached.set(batch.lastPosition());
                if (batch.lastPosition() <= position) reader.accept(batch);
            });
        } catch (BackupException endOrDamage) {
            // Beyond the last event that was asked for it reads on only to keep whatever control records it can.
            if (reached.get() < position) throw endOrDamage;
        }
    }

    private static ChainHead walk(Path folder, Predicate<ChainHead> farEnough, Consumer<Batch> reader) {
        ChainHead head = ChainHead.EMPTY;
        while (!farEnough.test(head)) head = BatchFile.read(BatchFile.toRead(folder, head), head, farEnough, reader);
        return head;
    }
}
