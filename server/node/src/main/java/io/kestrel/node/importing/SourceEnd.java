package io.kestrel.node.importing;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.node.importing.SourceLine.Next;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What the source's latest line says must follow it. An export may come in pieces, one to a run, so a file remembers two things: by
 * being there, that the source is an export; and by its content, the end of the log at which a run lacked a record.
 */
final class SourceEnd {
    private static final int FORMAT_VERSION = 1;

    private final Path path;
    private final CheckedFile file;
    private boolean isOfAnExport;
    private Next next = Next.UNSAID;

    /** Whether this run begins where an earlier one lacked a record, and has yet to bring one. */
    private boolean owesARecord;

    SourceEnd(Path directory) {
        path = directory.resolve("source-end");
        file = new CheckedFile(path, FORMAT_VERSION);
        isOfAnExport = Files.exists(path);
    }

    void resumeAt(ChainHead head) {
        try {
            owesARecord = Arrays.equals(file.readIfShaped(_ -> true).orElse(null), nameOf(head));
        } catch (DamagedFileException _) {
            owesARecord = true;
        }
    }

    void pass(SourceLine line) {
        // An export that found nothing new does not make up for the end of the one before it.
        if (line instanceof SourceLine.NothingNew && line.next() == Next.UNSAID) return;
        next = line.next();
        isOfAnExport |= next != Next.UNSAID;
    }

    void onNewRecord() {
        owesARecord = false;
    }

    /** An export is never empty, even if it finds nothing. */
    boolean isOfAnExport() {
        return isOfAnExport;
    }

    boolean awaitsAnEvent() {
        return next == Next.EVENT;
    }

    /** Null unless the next line must be a record. */
    @Nullable
    String whyARecordIsDue() {
        if (next == Next.RECORD) return "the line before says \"more\"";
        return owesARecord ? "an earlier run broke off there. Give what followed, or begin one event earlier" : null;
    }

    /** @param lacking the end of the log, if a record must follow it */
    void save(@Nullable ChainHead lacking) {
        if (lacking != null) file.write(nameOf(lacking));
        else if (!Files.exists(path)) saveAsWhole();
    }

    void saveAsWhole() {
        if (isOfAnExport) file.write(new byte[0]);
    }

    private static byte[] nameOf(ChainHead head) {
        return head.hash().toString().getBytes(StandardCharsets.UTF_8);
    }
}
