package io.kestrel.index.tags;

import static io.kestrel.model.Invariants.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs that follow each other with no gap and no overlap, so that each event from {@link #start} to {@code end} is in exactly one.
 *
 * @param runs oldest first
 */
record Chain(List<Run> runs, Boundary end) {
    Chain {
        runs = List.copyOf(runs);
        Boundary next = end;
        for (Run run : runs.reversed()) {
            Boundary through = run.span().through();
            check(
                    through.equals(next),
                    "a run of tag summaries ends at %d, but the next begins at %d",
                    through.position(),
                    next.position());
            next = run.span().after();
        }
    }

    Boundary start() {
        return runs.isEmpty() ? end : runs.getFirst().span().after();
    }

    Chain plus(Run run) {
        Boundary after = run.span().after();
        check(
                after.equals(end),
                "tag summaries after %d cannot follow those through %d",
                after.position(),
                end.position());
        List<Run> longer = new ArrayList<>(runs);
        longer.add(run);
        return new Chain(longer, run.span().through());
    }

    /** With one run in place of several, or in front if it replaces none. Null if it no longer fits. */
    @Nullable
    Chain replacing(List<Run> inputs, Run output) {
        int at = Collections.indexOfSubList(runs, inputs);
        if (at < 0 || (inputs.isEmpty() && !output.span().through().equals(start()))) return null;
        List<Run> changed = new ArrayList<>(runs);
        changed.subList(at, at + inputs.size()).clear();
        changed.add(at, output);
        return new Chain(changed, end);
    }
}
