package io.kestrel.cli.importing;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.importing.ImportException;
import io.kestrel.node.importing.ImportFolder;
import io.kestrel.node.importing.Importer;
import io.kestrel.node.importing.StatedEnd;
import java.io.IOException;
import java.nio.file.Files;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes the files' lines into one folder, up to the first that is bad. */
record ImportRun(List<SourceFile> files, Importer.Settings settings, StatedEnd stated, ImportReporter reporter) {
    record Result(ChainHead head, long added, long raisedTimestamps, Importer.Totals totals, boolean hasProvenEnd) {}

    Result into(ImportFolder folder) throws IOException {
        long totalBytes = totalBytes();
        try (var importer = new Importer(folder, settings)) {
            String fault;
            try (var source = new SourceReader(files, importer)) {
                fault = takeAll(source, importer, totalBytes);
            }
            if (fault != null) {
                importer.save();
                throw new CommandFailure(ExitCode.INVALID, fault + "\n" + stateOf(folder));
            }
            try {
                importer.finish(stated);
            } catch (ImportException e) {
                throw new ImportException(e.getMessage() + "\n" + stateOf(folder));
            }
            return new Result(
                    folder.head(),
                    importer.added(),
                    importer.raisedTimestamps(),
                    importer.totals(),
                    folder.hasProvenEnd());
        }
    }

    /** Returns the first bad line's place and fault, if there is one. */
    private @Nullable String takeAll(SourceReader source, Importer importer, long totalBytes) {
        reporter.step("waiting for the source", 0, 0);
        long linesBefore = 0;
        Set<SourceFile> empty = new LinkedHashSet<>(files);
        while (source.next() instanceof ParsedLines piece) {
            if (piece.beginsFile) linesBefore = 0;
            if (!piece.events.isEmpty()) empty.remove(piece.file);
            if (importer.add(piece.events, piece.lookUps) instanceof Importer.Rejection rejection)
                return at(
                        piece,
                        linesBefore + piece.lineOf(rejection.eventNumber()),
                        rejection.reason().getMessage());
            linesBefore += piece.goodLines();
            if (piece.fault() instanceof String fault) return at(piece, linesBefore + 1, fault);
            String doing = importer.added() == 0 ? "comparing with what was imported" : "importing";
            if (totalBytes > 0) reporter.report(doing, importer.position(), (double) source.bytesRead() / totalBytes);
            else reporter.step(doing, importer.position(), stated.events().orElse(0));
        }
        empty.forEach(file -> importer.onEmptyFile(file.name()));
        return null;
    }

    /** 0 if it is not known. */
    private long totalBytes() throws IOException {
        if (files.stream().anyMatch(SourceFile::isPipe)) return 0;
        long bytes = 0;
        for (SourceFile file : files) bytes += Files.size(file.path());
        return bytes;
    }

    private static String at(ParsedLines piece, long line, @Nullable String fault) {
        return piece.file.name() + ", line " + line + ": " + fault + ".";
    }

    private static String stateOf(ImportFolder folder) {
        return String.format(
                Locale.ROOT,
                "The folder holds %,d events. No node starts on it until a run has succeeded, and the next one carries on from there.",
                folder.head().position());
    }
}
