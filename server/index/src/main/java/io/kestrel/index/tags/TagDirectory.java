package io.kestrel.index.tags;

import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the {@link Chain} of runs, and their files. Look-ups take no lock.
 *
 * <p>The chain always ends where the index's files do. It is <em>whole</em> once it begins where the log does, and only then does
 * it answer. Damage empties it, after which flushes go on adding to its end, and {@link RunUpkeep} builds the start again.
 */
final class TagDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(TagDirectory.class);
    private static final int MOST_REPORTS = 16;

    final CheckedFiles checked;
    private final RunFolder folder;
    private final Boundary origin;
    private final List<String> reports = new ArrayList<>();
    private volatile Chain chain;
    private boolean closed;

    TagDirectory(Path path, Boundary origin, Boundary end, CheckedFiles checked) throws IOException {
        this.folder = new RunFolder(path);
        this.origin = origin;
        this.checked = checked;
        List<DamagedRunException> damage = new ArrayList<>();
        this.chain = folder.chainTo(end, checked, damage);
        try {
            for (DamagedRunException found : damage) {
                report(found);
                folder.setAside(found.file);
            }
            folder.deleteAllBut(chain, origin);
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    Path path() {
        return folder.path();
    }

    Boundary origin() {
        return origin;
    }

    Chain chain() {
        return chain;
    }

    boolean isOrigin(Boundary boundary) {
        return boundary.position() == origin.position();
    }

    synchronized void append(Run run) {
        chain = chain.plus(run);
    }

    /** Puts a run in place of those that it was merged from, or in front. It is deleted if damage has emptied the chain since. */
    void replace(List<Run> inputs, Run output) throws IOException {
        Chain changed;
        output.takeOverFrom(inputs);
        synchronized (this) {
            changed = chain.replacing(inputs, output);
            if (changed != null) chain = changed;
        }
        delete(changed == null ? List.of(output) : inputs, changed != null);
    }

    /** The chain, whose runs the caller must release. */
    synchronized Chain retain() {
        if (closed) throw new IndexClosedException();
        chain.runs().forEach(Run::retain);
        return chain;
    }

    synchronized void dropUnlessWhole() throws IOException {
        if (isOrigin(chain.start())) return;
        List<Run> dropped = chain.runs();
        chain = new Chain(List.of(), chain.end());
        delete(dropped, false);
    }

    void onDamage(DamagedRunException damage) {
        List<Run> dropped;
        synchronized (this) {
            dropped = chain.runs();
            if (closed || dropped.stream().noneMatch(run -> run.file.equals(damage.file))) return;
            chain = new Chain(List.of(), chain.end());
            report(damage);
        }
        try {
            try {
                folder.setAside(damage.file);
            } finally {
                delete(dropped, false);
            }
        } catch (IOException e) {
            LOG.warn("Cannot remove the tag summaries in {}: {}", path(), e.toString());
        }
    }

    private void report(DamagedRunException damage) {
        LOG.warn("A file of tag summaries is damaged. They are built again from the index: {}", damage.getMessage());
        if (reports.size() < MOST_REPORTS) reports.add(String.valueOf(damage.getMessage()));
    }

    /** The damage that has been found since the last call. */
    synchronized List<String> takeReports() {
        List<String> taken = List.copyOf(reports);
        reports.clear();
        return taken;
    }

    /** The youngest goes first, so that a crash leaves no end of a chain whose start is gone. */
    private static void delete(List<Run> runs, boolean standIn) throws IOException {
        runs.forEach(run -> run.retire(standIn));
        for (Run run : runs.reversed()) Disk.deleteTree(run.file);
    }

    synchronized void close() {
        if (!closed) chain.runs().forEach(Run::release);
        closed = true;
    }
}
