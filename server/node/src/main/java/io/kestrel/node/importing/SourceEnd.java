package io.kestrel.node.importing;

import io.kestrel.log.io.CheckedFile;
import io.kestrel.node.importing.SourceLine.Next;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What the source's latest line says must follow it. An export may come in pieces, one to a run, so a file remembers, by being
 * there, that the source is an export.
 */
final class SourceEnd {
    private static final int FORMAT_VERSION = 1;

    private final CheckedFile file;
    private boolean isOfAnExport;
    private Next next = Next.UNSAID;

    /** Whether this run begins where an earlier one lacked a record, and has yet to bring one. */
    private boolean owesARecord;

    SourceEnd(Path directory) {
        Path path = directory.resolve("source-end");
        file = new CheckedFile(path, FORMAT_VERSION);
        isOfAnExport = Files.exists(path);
    }

    void oweARecord() {
        owesARecord = true;
    }

    void pass(SourceLine line) {
        // An export that found nothing new does not make up for the end of the one before it.
        if (line instanceof SourceLine.NothingNew && line.next() == Next.UNSAID) return;
        next = line.next();
        if (isOfAnExport || next == Next.UNSAID) return;
        file.write(new byte[0]);
        isOfAnExport = true;
    }

    void onNewRecord() {
        owesARecord = false;
    }

    /** An export is never empty, even if it finds nothing. */
    boolean isOfAnExport() {
        return isOfAnExport;
    }

    boolean isMarkedAsTheEnd() {
        return next == Next.NOTHING;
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
}
