package io.kestrel.cli.importing;

import io.kestrel.model.InvalidRequestException;
import io.kestrel.node.importing.Importer;
import io.kestrel.node.importing.SourceLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive lines of one file, as far as they are good. Lines are numbered from 1 within the piece. */
final class ParsedLines {
    final SourceFile file;
    final boolean beginsFile;
    final Importer.KeyLookUps lookUps;
    final List<SourceLine> events = new ArrayList<>();
    private int[] lineOfEvent = new int[1024];
    private int lines;
    private @Nullable String fault;

    ParsedLines(SourceFile file, boolean beginsFile, Importer.KeyLookUps lookUps) {
        this.file = file;
        this.beginsFile = beginsFile;
        this.lookUps = lookUps;
    }

    /** @param faultAfter what is wrong with the line that follows these, if anything is */
    ParsedLines parse(byte[] bytes, int length, @Nullable String faultAfter) {
        var parser = new LineParser();
        fault = faultAfter;
        try {
            for (int from = 0, to; from < length; from = to + 1, lines++) {
                to = endOfLine(bytes, from, length);
                if (parser.parse(bytes, from, to) instanceof SourceLine event) add(event);
            }
        } catch (InvalidRequestException e) {
            fault = e.getMessage();
        }
        lookUps.make(events);
        return this;
    }

    int goodLines() {
        return lines;
    }

    int lineOf(int eventNumber) {
        return lineOfEvent[eventNumber];
    }

    /** What is wrong with the line after the good ones. */
    @Nullable
    String fault() {
        return fault;
    }

    private void add(SourceLine event) {
        if (events.size() == lineOfEvent.length) lineOfEvent = Arrays.copyOf(lineOfEvent, 2 * events.size());
        lineOfEvent[events.size()] = lines + 1;
        events.add(event);
    }

    private static int endOfLine(byte[] bytes, int from, int length) {
        for (int at = from; at < length; at++) {
            if (bytes[at] == '\n') return at;
        }
        return length;
    }
}
