package io.kestrel.index.tags;

import io.kestrel.index.encoding.TypeCounts;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The sums of several runs' summaries. */
final class MergedSummaries implements Summaries {
    /** The first {@link #open} have not ended, and are in the order of their names. */
    private final RunReader[] readers;

    private int open;
    /** How many stand at the present name. */
    private int tied;

    /** @param audits see {@link RunReader} */
    MergedSummaries(List<Run> runs, boolean audits) {
        this(runs.stream().map(run -> new RunReader(run, audits)));
    }

    MergedSummaries(Stream<RunReader> ofRuns) {
        readers = ofRuns.toArray(RunReader[]::new);
        open = readers.length;
        tied = open;
    }

    @Override
    public boolean next() throws IOException {
        while (tied > 0) advance(--tied);
        if (open == 0) return false;
        do tied++;
        while (tied < open && readers[tied].orderTo(readers[0]) == 0);
        return true;
    }

    private void advance(int index) throws IOException {
        RunReader reader = readers[index];
        boolean goesOn = reader.next();
        int at = index;
        for (; at + 1 < open && (!goesOn || readers[at + 1].orderTo(reader) < 0); at++) readers[at] = readers[at + 1];
        readers[at] = reader;
        if (!goesOn) open--;
    }

    @Override
    public byte[] name() {
        return readers[0].name();
    }

    @Override
    public int nameLength() {
        return readers[0].nameLength();
    }

    @Override
    public void addTo(TypeCounts sum) {
        for (int i = 0; i < tied; i++) readers[i].addTo(sum);
    }
}
