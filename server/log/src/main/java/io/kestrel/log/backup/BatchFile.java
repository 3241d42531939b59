package io.kestrel.log.backup;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.MalformedBatchException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One file of a backup: batches, each after its length. It is named by its first position, and never changes. */
final class BatchFile {
    private BatchFile() {}

    static Path after(Path folder, long position) {
        return folder.resolve(String.format(Locale.ROOT, "%020d.batches", position + 1));
    }

    /** A file of control records alone leaves its first position to the next file, which adds the time of the head before it. */
    static Path laterAtSamePosition(Path folder, ChainHead before) {
        return folder.resolve(
                String.format(Locale.ROOT, "%020d.%d.batches", before.position() + 1, before.timestampMillis()));
    }

    static Path toRead(Path folder, ChainHead before) {
        Path later = laterAtSamePosition(folder, before);
        return Files.exists(later) ? later : after(folder, before.position());
    }

    /** Gives {@code reader} each batch that is whole and chains, until that is {@code farEnough}. Returns the chain's new end. */
    static ChainHead read(Path file, ChainHead before, Predicate<ChainHead> farEnough, Consumer<Batch> reader) {
        ChainHead head = before;
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file), 1 << 20))) {
            long left = Files.size(file);
            do {
                int length = left < Integer.BYTES ? -1 : in.readInt();
                left -= Integer.BYTES;
                if (length < 0 || length > left) throw damaged(file, head, "it is cut short");
                Batch batch = Batch.parse(in.readNBytes(length));
                left -= length;
                if (!head.accepts(batch)) throw damaged(file, head, "it does not continue the events before it");
                reader.accept(batch);
                head = batch.head();
            } while (left > 0 && !farEnough.test(head));
            return head;
        } catch (NoSuchFileException _) {
            throw damaged(file, head, "it is missing");
        } catch (MalformedBatchException e) {
            throw damaged(file, head, "a batch is wrong, " + e.getMessage());
        } catch (IOException e) {
            throw damaged(file, head, "it cannot be read, " + e);
        }
    }

    private static BackupException damaged(Path file, ChainHead soundThrough, String why) {
        return new BackupException(
                ("The backup is damaged at %s: %s. If the cluster still runs, take a new backup in another folder. "
                                + "Otherwise use another copy, or give up all later events with 'kestrel restore --through %d'.")
                        .formatted(file, why, soundThrough.position()));
    }
}
