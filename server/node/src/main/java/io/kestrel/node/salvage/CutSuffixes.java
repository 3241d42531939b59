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
 * gives way like it. So the suffix is copied first, and unless it is shown never to have committed, the status says so until an operator has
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
        for (boolean first = true; !copyAfter(index, committedIndex, true); first = false) awaitRoom(first);
    }

    /**
     * The same, for what a new history leaves out on an operator's word.
     *
     * @param afterALoss then the lost disks may have helped to commit any of it
     */
    public void keepBeyondFork(long index, boolean afterALoss) {
        long committedIndex = afterALoss ? log.lastIndex() : 0;
        for (boolean first = true; !copyAfter(index, committedIndex, false); first = false) awaitRoom(first);
    }

    /**
     * The same, for a log that nothing else is using. If the disk has no room for the whole copy, the log's end is copied and dropped
     * piece by piece until the rest fits.
     *
     * @param beforeDropping runs before the log loses a piece
     */
    public void moveAfter(long index, long committedIndex, Runnable beforeDropping) {
        if (isIntact()) noteForkAfter(index);
        for (boolean first = true; !copyAfter(index, committedIndex, isIntact()); ) {
            if (moveAPieceAfter(index, committedIndex, beforeDropping)) continue;
            awaitRoom(first);
            first = false;
        }
    }

    /** Where both sides of a fork began with the same term, Raft has cut too little. */
    private void noteForkAfter(long index) {
        try {
            for (CutName name : CutName.allIn(folder)) {
                if (name.state() == State.UNCHECKED
                        && name.unsettled() instanceof UnsettledSuffix suffix
                        && suffix.afterIndex() > index)
                    name.moveTo(new UnsettledSuffix(index, suffix.lastTerm()), State.UNCHECKED, folder);
            }
        } catch (IOException e) {
            if (!Disk.isFull(e)) throw new UncheckedIOException("cannot write in " + folder, e);
        }
    }

    private boolean moveAPieceAfter(long index, long committedIndex, Runnable beforeDropping) {
        for (long entries = (log.lastIndex() - index) / 2; entries > 0 && isIntact(); entries /= 2) {
            long after = log.lastIndex() - entries;
            if (!copyAfter(after, committedIndex, true) || !isIntact()) continue;
            beforeDropping.run();
            log.giveUpAfter(after);
            return true;
        }
        return false;
    }

    /** A copy leaves out what is damaged, whose bytes must be kept. */
    private boolean isIntact() {
        return log.repair().brokenAtIndex() == 0
                && log.repair().damagedSegments().isEmpty();
    }

    private void awaitRoom(boolean first) {
        if (first) LOG.warn("The disk is full. The log is cut once there is room for a copy in {}.", folder);
        LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }

    /** False if the disk has no room for it. */
    private boolean copyAfter(long index, long committedIndex, boolean isReplaced) {
        try {
            if (new CutCopier(log, folder).copyAfter(index, committedIndex, isReplaced) instanceof CutName name)
                LOG.warn(
                        "This node's log is cut after entry {}. It held {}, and {} has a copy.",
                        index,
                        name.contents(),
                        name.in(folder));
            return true;
        } catch (IOException e) {
            if (closed || !Disk.isFull(e)) throw new UncheckedIOException("cannot write in " + folder, e);
            return false;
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
        boolean isLost =
                !isBack && (!(name.unsettled() instanceof UnsettledSuffix suffix) || suffix.mayHaveCommitted(log));
        Path moved = name.moveTo(isLost ? State.LOST : State.KEPT, folder);
        if (isLost && CutName.of(moved) instanceof CutName lost) LOG.error("{}", alarm(lost));
    }

    private String alarm(CutName name) {
        return ("This node held possibly committed entries that the cluster has lost, among %s. Clients may have been told of them. "
                        + "Read them with `kestrel salvage %s`, and end this alarm by adding --clear. See docs/recovery.md.")
                .formatted(name.contents(), name.in(folder));
    }
}
