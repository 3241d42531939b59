package io.kestrel.node.salvage;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.node.salvage.CutName.State;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder {@code cut}. A disk that holds sales which a rolled-back majority has lost looks like one with a stale suffix, and
 * gives way like it. So the suffix is copied first, and if it was known to be committed, the status says so until an operator has
 * dealt with it.
 */
public final class CutSuffixes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CutSuffixes.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

    private final Path folder;
    private final SegmentLog log;
    private final Consumer<Throwable> onFatal;
    private volatile List<CutName> names = List.of();
    private volatile boolean closed;
    private @Nullable Loop loop;

    public CutSuffixes(Path dataFolder, SegmentLog log, Consumer<Throwable> onFatal) {
        this.folder = CutName.folderIn(dataFolder.toAbsolutePath());
        this.log = log;
        this.onFatal = onFatal;
    }

    /**
     * Must come before the entries after {@code index} are cut. It blocks, and on a full disk waits for room.
     *
     * @param committedIndex this node knows its log to have been committed so far
     */
    public void keepAfter(long index, long committedIndex) {
        for (boolean first = true; ; first = false) {
            try {
                if (new CutCopier(log, folder).copyAfter(index, committedIndex) instanceof CutName name)
                    LOG.warn(
                            "This node's log is cut after entry {}. It held {}, and {} has a copy.",
                            index,
                            name.contents(),
                            name.in(folder));
                return;
            } catch (IOException e) {
                if (closed || !Disk.isFull(e)) throw new UncheckedIOException("cannot write in " + folder, e);
                if (first) LOG.warn("The disk is full. The log is cut once there is room for a copy in {}.", folder);
                LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            }
        }
    }

    /** @param holdsEveryCommit whether the log has caught up, and been found to be the cluster's */
    public void watch(BooleanSupplier holdsEveryCommit) {
        look(false);
        loop = new Loop("cut-suffixes", () -> look(holdsEveryCommit.getAsBoolean()), onFatal);
        loop.start();
    }

    public List<String> warnings() {
        return names.stream()
                .filter(name -> name.state() == State.LOST)
                .map(this::alarm)
                .toList();
    }

    /** How many copies are in each state. */
    public Map<String, Object> details() {
        List<CutName> known = names;
        Map<String, Object> details = new LinkedHashMap<>();
        for (State state : State.values()) {
            details.put(
                    state.name().toLowerCase(Locale.ROOT),
                    known.stream().filter(name -> name.state() == state).count());
        }
        return details;
    }

    @Override
    public void close() {
        closed = true;
        if (loop != null) loop.close();
    }

    private long look(boolean holdsEveryCommit) {
        try {
            names = CutName.allIn(folder);
            for (CutName name : names) {
                if (holdsEveryCommit && name.state() == State.UNCHECKED) check(name);
            }
        } catch (IOException | UncheckedIOException e) {
            if (Disk.hasFailed(e)) onFatal.accept(e);
        } catch (DamagedLogException _) {
            // It is checked once the log has been repaired.
        }
        return BETWEEN_LOOKS.toNanos();
    }

    private void check(CutName name) throws IOException {
        boolean isBack = name.index() <= log.lastIndex()
                && log.chainAt(name.index()).hash().toString().equals(name.hash());
        Path moved = name.moveTo(isBack ? State.KEPT : State.LOST, folder);
        if (!isBack && CutName.of(moved) instanceof CutName lost) LOG.error("{}", alarm(lost));
    }

    private String alarm(CutName name) {
        return ("This node held committed entries that the cluster has lost, among %s. Clients may have been told of them. "
                        + "Read them with `kestrel salvage %s`, and end this alarm by adding --clear. See docs/salvage.md.")
                .formatted(name.contents(), name.in(folder));
    }
}
