package io.kestrel.lab.torture.machine;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.disks.NativePowerCut;
import io.kestrel.disks.PowerCut;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.log.segment.SegmentRewrite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A node with its disk and clock. It records when the node ran. Each action does nothing if it has been done already. */
public final class Machine {
    private static final long RUNNING = -1;
    private static final String COMPRESSES = "-D" + Hardware.COMPRESSES_PROPERTY + "=true";
    /** The index's files are written past the faulty disk, so their latest writes count as unsynced, whether or not they were. */
    private static final Duration UNSYNCED_INDEX_WRITES = Duration.ofMillis(300);

    private final LocalNode node;
    private final HistoryWriter history;
    private final Path folder;
    private final Path oldDisk;
    private Controls controls = Controls.SOUND;
    private long stoppedSince = RUNNING;
    private final Map<Path, Path> sealsLeftBehind = new HashMap<>();
    private boolean mayStopByItself;
    private Instant endedAt = Instant.MAX;
    private int crashes;

    public Machine(LocalNode node, HistoryWriter history) {
        this.node = node;
        this.history = history;
        folder = folderOf(node.spec());
        oldDisk = folder.resolve("old-disk");
    }

    /** Makes a node that has not started yet run on {@link Hardware}, provided that its main class mounts it. */
    public static NodeSpec install(NodeSpec spec, boolean lightLoad) {
        write(Controls.SOUND, folderOf(spec));
        return spec.plusJvmFlags(
                "-D" + Hardware.FOLDER_PROPERTY + "=" + folderOf(spec),
                "-D" + Hardware.LIGHT_LOAD_PROPERTY + "=" + lightLoad);
    }

    /** Every other node compresses its old segments at once and under any load, so that faults meet both forms. */
    public static NodeSpec compressingIfOdd(NodeSpec spec) {
        return spec.number() % 2 == 1 ? spec.plusJvmFlags(COMPRESSES) : spec;
    }

    public static NodeSpec withStallableThreads(NodeSpec spec) {
        return spec.plusJvmFlags(ThreadStall.flagFor(folderOf(spec)));
    }

    /** Only one at a time, and only on a node {@link #withStallableThreads}. */
    public ThreadStall stallAThread(String methods, int callsSpared) {
        return ThreadStall.order(folder, methods, callsSpared);
    }

    public boolean compresses() {
        return node.spec().jvmFlags().contains(COMPRESSES);
    }

    /** Whether a compressed segment has been begun, and not yet put in place. */
    public boolean isCompressing() {
        return Stream.ofNullable(node.dataDir().resolve("log").toFile().listFiles())
                .flatMap(Stream::of)
                .anyMatch(file -> SegmentRewrite.isCompressedDraft(file.toPath()));
    }

    public LocalNode node() {
        return node;
    }

    public String id() {
        return node.id();
    }

    /** As the {@link io.kestrel.lab.net.FaultyNetwork} knows it. */
    public int place() {
        return node.spec().number() - 1;
    }

    public boolean isRunning() {
        return node.isAlive() && !node.isPaused();
    }

    public void start() {
        noticeCrash();
        if (node.isAlive()) return;
        history.record(new Fact.Started(id(), history.now()));
        mayStopByItself = false;
        if (!has(Ailment.FAILING_SYNC)) forgetMeeting(Ailment.FAILING_SYNC);
        node.start();
        endedAt = Instant.MAX;
        noteRunning();
    }

    /** These say whether there was a process to act on. */
    public boolean kill() {
        return end(node::kill);
    }

    public boolean stopPolitely() {
        return end(node::stop);
    }

    public boolean freeze() {
        if (!isRunning()) return false;
        noteStopped();
        node.pause();
        return true;
    }

    public void thaw() {
        if (!node.isPaused()) return;
        node.resume();
        noteRunning();
    }

    /** Kills the node and drops what it had not synced. Returns how many changes that was. */
    public int cutPower(PowerCut.Survivors survivors, RandomGenerator random) {
        kill();
        node.loseSeal();
        try {
            Instant since = endedAt.minus(UNSYNCED_INDEX_WRITES);
            // Not counted, so that a cut which found nothing else still counts as a miss.
            NativePowerCut.apply(node.dataDir().resolve("index"), since, random);
            return PowerCut.apply(folder.resolve(Hardware.UNDO_FOLDER), survivors, random);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void wipe() {
        kill();
        node.wipe();
        Folders.delete(folder.resolve(Hardware.UNDO_FOLDER));
    }

    /** Leaves the node with an empty disk, and keeps the full one as evidence. */
    public void setDiskAside() {
        kill();
        move(node.dataDir(), folder.resolve("last-disk"));
        wipe();
    }

    /** Undoes {@link #setDiskAside}, if that was done. */
    public void takeDiskBack() {
        if (!Files.exists(folder.resolve("last-disk"))) return;
        wipe();
        Folders.copy(folder.resolve("last-disk"), node.dataDir());
    }

    /** Its stopping by itself is no crash from now on. */
    public void expectToStop() {
        mayStopByItself = true;
    }

    /** Its disk and its seal stay as they are, out of its sight, until it {@linkplain #moveBack moves back}. */
    public void moveToAnEmptyMachine() {
        kill();
        for (Path seal : SealDirectory.usual().sealsOf(node.dataDir())) {
            sealsLeftBehind.put(seal, move(seal, seal.resolveSibling(seal.getFileName() + ".left")));
        }
        move(node.dataDir(), folder.resolve("left-disk"));
        wipe();
    }

    public void moveBack() {
        wipe();
        node.loseSeal();
        move(folder.resolve("left-disk"), node.dataDir());
        sealsLeftBehind.forEach((seal, left) -> move(left, seal));
        sealsLeftBehind.clear();
    }

    public boolean hasOldDisk() {
        return Files.exists(oldDisk);
    }

    /** As a snapshot of a virtual machine would, without the node's knowing. */
    public void copyDisk() {
        if (!Files.exists(node.dataDir())) return;
        boolean frozenForThis = freeze();
        Patience.pause(Duration.ofMillis(100));
        Folders.copy(node.dataDir(), oldDisk);
        if (frozenForThis) thaw();
    }

    public void rollBack() {
        wipe();
        if (hasOldDisk()) Folders.copy(oldDisk, node.dataDir());
    }

    public void afflict(Ailment ailment, UnaryOperator<Controls> settings) {
        noticeCrash();
        if (!has(ailment)) forgetMeeting(ailment);
        controls = settings.apply(controls.with(ailment));
        write(controls, folder);
    }

    public void cure(Ailment ailment) {
        controls = controls.without(ailment);
        write(controls, folder);
    }

    public boolean has(Ailment ailment) {
        return controls.ailments().contains(ailment);
    }

    /** Whether the node ran into the ailment since it was last afflicted with it. */
    public boolean met(Ailment ailment) {
        return Files.exists(ailment.markerIn(folder));
    }

    /** Whether it keeps stopping by itself, so that there is no point in waiting for it. */
    public boolean keepsCrashing() {
        return crashes > 1;
    }

    public void noteReady() {
        crashes = 0;
        mayStopByItself = false;
    }

    /** Ends its part in the history. */
    public void retire() {
        kill();
        noteRunning();
    }

    @Override
    public String toString() {
        return id();
    }

    private boolean end(Runnable how) {
        noticeCrash();
        if (!node.isAlive()) return false;
        endedAt = Instant.now();
        history.observe(Promise.NO_CRASHES, true, id() + " ran until it was stopped");
        noteStopped();
        how.run();
        return true;
    }

    private void noticeCrash() {
        if (!node.endedByItself() || mayStopByItself) return;
        mayStopByItself = true;
        // Of all that ails a disk, only a sync that has really failed may stop its node.
        if (met(Ailment.FAILING_SYNC)) return;
        history.observe(Promise.NO_CRASHES, false, id() + " stopped by itself. " + node.describe());
        crashes++;
    }

    private void forgetMeeting(Ailment ailment) {
        try {
            Files.deleteIfExists(ailment.markerIn(folder));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void noteStopped() {
        if (stoppedSince == RUNNING) stoppedSince = history.now();
    }

    private void noteRunning() {
        if (stoppedSince != RUNNING) history.record(new Fact.Stopped(id(), stoppedSince, history.now()));
        stoppedSince = RUNNING;
    }

    private static Path move(Path from, Path to) {
        try {
            return Files.move(from, to);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path folderOf(NodeSpec spec) {
        return spec.dataDir().resolveSibling("machines").resolve(spec.id());
    }

    private static void write(Controls controls, Path folder) {
        try {
            controls.writeTo(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
