package io.kestrel.consensus.seal;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one process's {@link Seal}: rejoin rule 6. Whatever goes wrong here, the seal is removed, and the next start is
 * treated like one after a reboot. Only failing to remove it is an error.
 */
public final class Sealer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);

    private final SealDirectory directory;
    private final Path dataFolder;
    private final String folderName;
    private @Nullable Path file;
    private String whereabouts = "";
    private Vote vote = Vote.NONE;
    private LogPoint lastEntry = LogPoint.START;
    private LogPoint inherited = LogPoint.START;
    private LogPoint committed = LogPoint.START;
    private Witness witness = Witness.NONE;
    private boolean marked;
    private boolean confirmed;
    private volatile boolean compared;
    private boolean closed;
    private boolean hasSealed;
    private @Nullable FileChannel channel;
    private @Nullable UUID leaving;
    private volatile @Nullable Path kept;
    private volatile String state = "none yet";
    private volatile @Nullable String forgotten;

    public Sealer(SealDirectory directory, Path dataFolder) {
        this.directory = directory;
        this.dataFolder = dataFolder;
        folderName = SealDirectory.nameOf(dataFolder);
    }

    /**
     * Must come before this process promises anything. If the last one's seal proves the disk, this carries the seal on,
     * and returns where the log ended when it was last confirmed. Otherwise it removes the seal: a process that may have an
     * old disk must leave nothing that would bless it at the next start.
     *
     * @param recall stores what a seal proves that the disk has forgotten, so that the proof outlasts the seal
     */
    public synchronized @Nullable LogPoint start(
            Identity identity, Vote storedVote, SegmentLog log, Consumer<Vote> recall) {
        requireOpen();
        vote = storedVote;
        marked = identity.lostData();
        lastEntry = new LogPoint(log.lastIndex(), log.termAt(log.lastIndex()));
        Path own = directory.fileOf(identity.history(), identity.node());
        if (storedVote.forgotten().isAfter(lastEntry)) forgotten = lacking(storedVote.forgotten());
        String unusable = prepare();
        if (directory.isWithinReach())
            new Consent(directory, dataFolder, identity.node()).endOutside(identity.history());
        if (unusable == null) directory.removeSealsOfOtherHistories(dataFolder, own, identity.node());
        HeldFiles.endOutside(dataFolder, identity.history());
        if (unusable != null) {
            if (Files.isWritable(own)) SealDirectory.remove(own);
            giveUp(unusable);
            return null;
        }
        file = own;
        Seal found = SealDirectory.read(own);
        String doubt = found == null ? null : forgottenSince(found, log);
        // Emptying a node is how an operator gives up what it had committed, so then the seal does not keep it from
        // serving.
        boolean emptied = identity.lostData() && log.lastIndex() == 0;
        Witness witnessed = found == null || emptied ? Witness.NONE : found.witness();
        if (found != null && doubt != null) {
            forgotten = doubt;
            vote = found.bind(storedVote, identity.node()).havingWitnessed(witnessed);
            recall.accept(vote);
        } else if (found != null) {
            doubt = doubtAbout(found);
            // A leader confirms an entry that the others hold, even if its own disk never gets it.
            if (found.committed().isAfter(LogPoint.later(lastEntry, vote.floor()))) {
                vote = storedVote.withFloor(found.committed()).havingWitnessed(witnessed);
                recall.accept(vote);
            }
        }
        if (found == null || doubt != null) {
            SealDirectory.remove(own);
            if (doubt != null) LOG.warn("{} counts as restarted on an old disk, because {}.", identity.node(), doubt);
            return null;
        }
        inherited = found.sealedAt();
        committed = found.committed();
        witness = found.witness();
        compared = found.compared();
        open(own);
        return inherited;
    }

    /** Comes after the vote is synced, and before it leaves. */
    public synchronized void onVoteStored(Vote stored) {
        requireOpen();
        vote = stored;
        write();
    }

    /** Comes after an append is synced and before it is acknowledged, but before a truncation. */
    public synchronized void onLogEndsAt(LogPoint last) {
        requireOpen();
        lastEntry = last;
        write();
    }

    /**
     * Comes before any client hears of that entry.
     *
     * @param contents null if they would not tell it from another log's
     */
    public synchronized void onCommitted(LogPoint entry, @Nullable Witness contents) {
        if (!entry.isAfter(committed)) return;
        committed = entry;
        if (contents != null) witness = contents;
        write();
    }

    /** Rule 9. That barrier has committed and is its floor on disk, so from here on the disk answers for all of its promises. */
    public synchronized void onHeardOfBarrier(LogPoint barrier) {
        inherited = LogPoint.later(inherited, barrier);
        keep();
    }

    public synchronized void onConfirmed() {
        confirmed = true;
        marked = false;
        keep();
    }

    /** This log is not behind its archive. A seal that is kept now, or later, says so. */
    public synchronized void onCompared() {
        compared = true;
        write();
    }

    public boolean isCompared() {
        return compared;
    }

    private void keep() {
        if (channel == null && file != null) {
            open(file);
        } else {
            write();
        }
    }

    /** Removes the seal, and keeps no other. Comes before a process that may be an old one stores anything more. */
    public synchronized void discard() {
        if (file != null) SealDirectory.remove(file);
        letGo();
        state = "none yet";
    }

    /** Known even if no seal is kept. Nothing later has left this node. */
    public synchronized Vote lastVote() {
        return vote;
    }

    /** Known even if no seal is kept. Nothing later has been acknowledged. */
    public synchronized LogPoint lastEntry() {
        return lastEntry;
    }

    /** The last entry that this process, or one whose seal it carries on, knew to be committed. The disk may lack it. */
    public synchronized LogPoint lastCommit() {
        return committed;
    }

    /** Whether this process has kept a seal at any time. */
    public synchronized boolean hasSealed() {
        return hasSealed;
    }

    /** What the disk has forgotten, if a seal has proved it to be an old one. */
    public @Nullable String forgotten() {
        return forgotten;
    }

    /** For an operator: whether a restart of this process would count at once. */
    public String state() {
        return kept instanceof Path own && Files.notExists(own)
                ? "removed from " + directory.path() + " by another program, so the next start counts as a reboot"
                : state;
    }

    /** The next voter in this process may be of another history, and must then be able to end this seal. */
    public synchronized void onLeaving(UUID history) {
        leaving = history;
    }

    /** The seal stays. A vote or an append that ends after this fails, so that it is never acknowledged. */
    @Override
    public synchronized void close() {
        closed = true;
        if (leaving != null && channel != null) {
            HeldFiles.hold(dataFolder, leaving, channel);
            channel = null;
        }
        letGo();
    }

    private void requireOpen() {
        if (closed) throw new UncheckedIOException("the seal is closed", new ClosedChannelException());
    }

    private void letGo() {
        file = null;
        kept = null;
        close(channel);
        channel = null;
    }

    private @Nullable String prepare() {
        if (directory.prepare() instanceof String problem) return problem;
        try {
            whereabouts = SealDirectory.whereabouts(dataFolder);
            return null;
        } catch (IOException e) {
            return e.toString();
        }
    }

    private @Nullable String doubtAbout(Seal seal) {
        if (marked && !seal.outweighsMark()) return "it has lost data";
        boolean same = seal.folder().equals(folderName) && seal.whereabouts().equals(whereabouts);
        return same ? null : "its folder is not the one that it last ran on";
    }

    private @Nullable String forgottenSince(Seal seal, SegmentLog log) {
        if (seal.votedTerm() > vote.term() || seal.floor().isAfter(vote.floor())) return "its disk lacks its last vote";
        LogPoint promised = seal.lastEntry();
        return promised.index() <= log.lastIndex() && log.termAt(promised.index()) == promised.term()
                ? null
                : lacking(promised);
    }

    private static String lacking(LogPoint entry) {
        return "its disk lacks entry " + entry.index() + ", which it had stored";
    }

    /** Always a new file, so that no process that came before can still write to it. */
    private void open(Path own) {
        Path draft = own.resolveSibling(own.getFileName() + ".new");
        try {
            Files.deleteIfExists(draft);
            channel = FileChannel.open(draft, CREATE_NEW, WRITE);
            writeTo(channel, seal().toBytes());
            Files.move(draft, own, StandardCopyOption.ATOMIC_MOVE);
            kept = own;
            hasSealed = true;
            state = "kept in " + directory.path();
        } catch (IOException e) {
            giveUp(e.toString());
        }
    }

    private void write() {
        try {
            if (channel != null) writeTo(channel, seal().toBytes());
        } catch (IOException e) {
            giveUp(e.toString());
        }
    }

    private Seal seal() {
        // Only a confirmed process knows that the node has not run elsewhere since.
        LogPoint sealedAt = confirmed ? lastEntry : inherited;
        return new Seal(
                folderName,
                whereabouts,
                vote.term(),
                vote.floor(),
                lastEntry,
                sealedAt,
                committed,
                witness,
                marked,
                compared);
    }

    /** One small write to memory, which no signal can tear. */
    private static void writeTo(FileChannel target, byte[] content) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(content);
        while (bytes.hasRemaining()) target.write(bytes, bytes.position());
    }

    private void giveUp(String problem) {
        if (file != null) SealDirectory.remove(file);
        letGo();
        state = "cannot be kept in " + directory.path() + ": " + problem;
        LOG.warn("The seal {}. Every restart will count as a reboot. Name a folder in memory with --seal-dir.", state);
    }

    private static void close(@Nullable FileChannel opened) {
        try {
            if (opened != null) opened.close();
        } catch (IOException _) {
            // All that was written is in the file already.
        }
    }
}
