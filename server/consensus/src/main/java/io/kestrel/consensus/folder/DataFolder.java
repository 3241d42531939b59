package io.kestrel.consensus.folder;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and replaces the identity, vote and checkpoint files. Damage to them is never fatal: the file is set aside, and
 * what it held is recovered or counted as lost. Writes block, and fail with {@link UncheckedIOException}.
 */
public final class DataFolder {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    private final StoredFile<Boolean> identityFile;
    /** Each is overwritten in turn before a vote leaves, so either one alone holds every vote that was cast. */
    private final List<StoredFile<Vote>> voteFiles;

    /** Two, written in turn, so that losing one does not mean applying the whole log again. */
    private final List<StoredFile<Checkpoint>> checkpointFiles;

    /** Missing if the history has no parent. */
    private final StoredFile<Lineage> lineageFile;

    /** A sole voter has nobody to ask. It also outlasts a step into another history, which overwrites the other file first. */
    private final StoredFile<Lineage> lineageCopy;

    /** In the log's own folder, which may be another volume. Missing if only earlier releases have run on that log. */
    private final StoredFile<OwnerMark> logOwnerFile;

    /** That file, if it is {@linkplain #isOutdated outdated}. The log then counts as naming no owner. */
    private final @Nullable Path outdatedOwner;

    private final OwnedMark owned;
    private final List<String> setAside = new ArrayList<>();
    private volatile @Nullable Identity identity;
    private volatile @Nullable Lineage lineage;
    private volatile Checkpoint bootCheckpoint = Checkpoint.START;
    private volatile @Nullable Vote recalledVote;
    private volatile boolean logIsUnproved;
    private volatile boolean logIsAdopted;
    private int nextCheckpointFile;

    private DataFolder(Path directory) {
        IntSupplier version = StoredFile.versionFor(directory);
        identityFile = StoredFile.read(directory.resolve("identity"), version, DataFolder::requireNoMore);
        voteFiles = List.of(
                StoredFile.read(directory.resolve("vote"), version, Vote::readFrom),
                StoredFile.read(directory.resolve("vote-copy"), version, Vote::readFrom));
        checkpointFiles = List.of(
                StoredFile.read(directory.resolve("checkpoint-a"), version, Checkpoint::readFrom),
                StoredFile.read(directory.resolve("checkpoint-b"), version, Checkpoint::readFrom));
        lineageFile = StoredFile.read(directory.resolve("lineage"), version, Lineage::readFrom);
        lineageCopy = StoredFile.read(directory.resolve("lineage-left"), version, Lineage::readFrom);
        StoredFile<OwnerMark> found = StoredFile.read(logOwnerIn(directory), version, OwnerMark::readFrom);
        owned = new OwnedMark(directory.resolve("log"));
        outdatedOwner =
                found.owner() instanceof Identity owner && isOutdated(owner, directory) ? logOwnerIn(directory) : null;
        logOwnerFile = outdatedOwner == null ? found : StoredFile.unread(outdatedOwner, version);
        identity = files().map(StoredFile::owner)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        lineage =
                lineageCopy.content() instanceof Lineage copy && copy.history().equals(history())
                        ? copy
                        : lineageFile.content();
        logIsUnproved = history() != null && logOwnerFile.owner() == null;
        logIsAdopted = logOwnerFile.content() == OwnerMark.ADOPTED;
    }

    /**
     * Only reads.
     *
     * @throws StartupException if any file names another cluster or node, or the log is another history's
     */
    public static DataFolder inspect(Path directory, String cluster, String node) {
        DataFolder folder = inspect(directory);
        for (Identity owner :
                folder.files().map(StoredFile::owner).filter(Objects::nonNull).toList()) {
            if (owner.cluster().equals(cluster) && owner.node().equals(node)) continue;
            throw new StartupException(("%s belongs to node %s of cluster %s, but this is node %s of cluster %s. "
                            + "Nothing was changed. Correct --id and --cluster, or mount this node's own disk.")
                    .formatted(directory, owner.node(), owner.cluster(), node, cluster));
        }
        return folder;
    }

    /** The same, whichever node it belongs to. */
    static DataFolder inspect(Path directory) {
        DataFolder folder = new DataFolder(directory);
        folder.requireOwnLog(directory);
        return folder;
    }

    /** The other files begin with a copy of the identity, which may be from before the node lost data. */
    private static boolean requireNoMore(Decoder in) {
        if (in.hasMore()) throw new MalformedException("these are another file's bytes");
        return true;
    }

    private static Path logOwnerIn(Path directory) {
        return directory.resolve("log").resolve("owner");
    }

    /**
     * An earlier release does not know the log's owner, and leaves it behind at each accepted loss. Only if that release wrote the
     * checkpoints of the present history can this be so. Otherwise the log is from a history that was given up.
     */
    private boolean isOutdated(Identity owner, Path directory) {
        if (!(lineageFile.content() instanceof Lineage origin)
                || origin.history().equals(owner.history())) return false;
        List<StoredFile<Boolean>> checkpoints = Stream.of("checkpoint-a", "checkpoint-b")
                .map(name -> StoredFile.read(directory.resolve(name), Checkpoint::isOfAnEarlierRelease))
                .filter(stored ->
                        stored.owner() instanceof Identity own && own.history().equals(origin.history()))
                .toList();
        return !checkpoints.isEmpty()
                && checkpoints.stream()
                        .allMatch(stored -> Boolean.TRUE.equals(stored.content())
                                && stored.owner() instanceof Identity own
                                && own.cluster().equals(owner.cluster())
                                && own.node().equals(owner.node())
                                && own.founders().equals(owner.founders()));
    }

    /** Raft would take a foreign log for its own, and the longest log wins an election. */
    private void requireOwnLog(Path directory) {
        if (!(logOwnerFile.owner() instanceof Identity owner) || !(identity instanceof Identity own)) return;
        boolean sameNode = owner.cluster().equals(own.cluster()) && owner.node().equals(own.node());
        // A crash can interrupt the step into a new history, which the log takes first.
        boolean entering = lineageFile.content() instanceof Lineage next
                && (next.forkFrom(own.history()) != null
                        || (lineageFile.owner() instanceof Identity writer
                                && writer.history().equals(own.history())))
                && next.history().equals(owner.history());
        if (sameNode && (owner.history().equals(own.history()) || entering)) return;
        throw new StartupException(
                ("%s belongs to node %s of cluster %s in history %s, but the rest of %s to node %s of cluster %s in history %s. "
                                + "Nothing was changed. Mount this node's own log, or move that one elsewhere, and the node will catch up.")
                        .formatted(
                                directory.resolve("log"),
                                owner.node(),
                                owner.cluster(),
                                owner.history(),
                                directory,
                                own.node(),
                                own.cluster(),
                                own.history()));
    }

    /** Only reads. A damaged file might have said so too. */
    public static boolean mayHaveHistory(Path directory) {
        return new DataFolder(directory)
                .files()
                .anyMatch(stored -> stored.damaged()
                        || (stored.owner() instanceof Identity owner && owner.stage() != Identity.Stage.PLEDGED));
    }

    /**
     * Takes the identity from a folder that pledged to a founding and never saw it finish. It has neither voted nor taken an
     * entry, and a restored log with no pledge never joins that history, so the log may change afterwards.
     */
    public static void withdrawPledge(Path directory) throws IOException {
        check(!mayHaveHistory(directory), "only a pledge can be withdrawn");
        for (String name : List.of("vote", "vote-copy", "identity")) Files.deleteIfExists(directory.resolve(name));
        Disk.syncDirectory(directory);
    }

    /** Only reads. Whether the folder has a voter's files, which say that it joined as one that lost data and has promised nothing. */
    public static boolean hasOnlyBegunToJoin(Path directory) {
        var folder = new DataFolder(directory);
        return folder.identity instanceof Identity known
                && known.stage() == Identity.Stage.JOINED
                && known.lostData()
                && folder.voteAsFound().term() == 0;
    }

    /**
     * Makes a stopped node's folder such a one again. The mark comes first: with it the node counts for no more than an empty disk,
     * which has forgotten its votes too.
     */
    public void forgetPromises() {
        setLostData(true);
        saveVote(Vote.NONE);
    }

    /** Removes the files of such a folder. The identity goes last, so that this can be repeated. */
    public static void undoJoining(Path directory) {
        check(hasOnlyBegunToJoin(directory), "a voter's promises cannot be undone");
        List.of(new OwnedMark(directory.resolve("log")).file(), logOwnerIn(directory))
                .forEach(DataFolder::remove);
        Stream.of("checkpoint-a", "checkpoint-b", "vote", "vote-copy", "lineage", "lineage-left", "identity")
                .map(directory::resolve)
                .forEach(DataFolder::remove);
    }

    /** Chooses the checkpoint to start from, and works out whether the node has lost anything that it promised to keep. */
    public void recover(SegmentLog log) {
        List<StoredFile<?>> unusable =
                new ArrayList<>(files().filter(StoredFile::damaged).toList());
        boolean lossMayPass = log.lossMayPass();
        boolean entriesLost = log.recovery().mayHaveLostAcknowledgedData() && !lossMayPass;
        for (int slot = 0; slot < checkpointFiles.size(); slot++) {
            Checkpoint checkpoint = checkpointFiles.get(slot).content();
            if (checkpoint == null) continue;
            if (logOwnerFile.owner() == null) new UnclaimedLog(log).requireFits(checkpoint);
            if (!holds(log, checkpoint)) {
                entriesLost = true;
                unusable.add(checkpointFiles.get(slot));
            } else if (checkpoint.index() > bootCheckpoint.index()) {
                bootCheckpoint = checkpoint;
                nextCheckpointFile = 1 - slot;
            }
        }
        // Before this release writes a checkpoint, after which it would pass for another history's.
        if (outdatedOwner != null) List.of(owned.file(), outdatedOwner).forEach(DataFolder::remove);
        Identity known = identity;
        // A founder has had a checkpoint from the start. Without this, a sole voter could elect itself on an
        // empty log.
        entriesLost |= known != null
                && known.stage() == Identity.Stage.FOUNDER
                && log.lastIndex() == 0
                && checkpointFiles.stream().allMatch(stored -> stored.content() == null);
        boolean voteLost = voteFiles.stream().allMatch(stored -> stored.content() == null)
                && (voteFiles.stream().anyMatch(StoredFile::damaged) || log.lastIndex() > 0);
        boolean identityLost = identityFile.owner() == null;
        if (known != null && (entriesLost || voteLost || identityLost)) {
            boolean lost = known.lostData() || entriesLost || lossMayPass || !isOnlyVoter(known, log);
            // The mark goes to disk before the evidence is moved, so that a crash cannot lose both.
            if (identityFile.damaged()) setAside(identityFile);
            else if (identityLost) reportMissing(identityFile);
            unusable.remove(identityFile);
            saveIdentity(known.withLostData(lost));
        } else if (known != null && lossMayPass) {
            // Not on disk, or a restart could not undo it. The log keeps a mark of its own once the loss is for good.
            identity = known.withLostData(true);
        }
        boolean ownerLost = logOwnerFile.damaged() || (logOwnerFile.owner() == null && owned.exists());
        if (ownerLost && reclaim(new UnclaimedLog(log))) unusable.remove(logOwnerFile);
        unusable.forEach(this::setAside);
        for (StoredFile<Vote> stored : voteFiles) {
            if (history() == null || stored.content() != null) continue;
            if (!stored.damaged() && log.lastIndex() > 0) reportMissing(stored);
            stored.file().write(bootVote().writeTo(owner()).toBytes());
        }
        mendLineage();
        boolean claimed = logOwnerFile.owner() instanceof Identity owner
                && owner.history().equals(history())
                && logOwnerFile.content() != OwnerMark.NONE;
        if (history() != null && !claimed && (!logIsUnproved || log.lastIndex() == 0)) claimLog();
        if (claimed) owned.leave();
    }

    /** Writes a lost owner's file again, if the checkpoint shows what it said. */
    private boolean reclaim(UnclaimedLog log) {
        if (history() == null || !log.isProvedBy(bootCheckpoint)) return false;
        logIsAdopted = log.isChainedAt(bootCheckpoint);
        logOwnerFile.file().replaceDamaged(ownerMark(owner(), logIsAdopted));
        logIsUnproved = false;
        return true;
    }

    private static void remove(Path file) {
        try {
            if (Files.deleteIfExists(file)) Disk.syncOnce(() -> Disk.syncDirectory(file.resolveSibling(".")));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + file, e);
        }
    }

    /** Whether the log names no owner. One with entries is claimed only once it has taken a barrier of this history. */
    public boolean isLogUnproved() {
        return logIsUnproved;
    }

    public Candidacy.Log logStatus() {
        if (logIsAdopted) return Candidacy.Log.ADOPTED;
        return logIsUnproved ? Candidacy.Log.OWNERLESS : Candidacy.Log.OF_AN_EARLIER_RELEASE;
    }

    /** Names this node and its history in the log's folder. */
    public synchronized void claimLog() {
        writeLogOwner(owner(), logIsAdopted);
        logIsUnproved = false;
    }

    /** The same, for a log that the present rules of membership cover. */
    public synchronized void adoptLog() {
        writeLogOwner(owner(), true);
        logIsAdopted = true;
        logIsUnproved = false;
    }

    private void writeLogOwner(Encoder owner, boolean adopted) {
        logOwnerFile.file().write(ownerMark(owner, adopted));
        owned.leave();
    }

    private static byte[] ownerMark(Encoder owner, boolean adopted) {
        return owner.text((adopted ? OwnerMark.ADOPTED : OwnerMark.CLAIMED).text)
                .toBytes();
    }

    /** A node that has always voted alone has promised nothing to anyone but in its log. */
    private boolean isOnlyVoter(Identity known, SegmentLog log) {
        List<String> alone = List.of(known.node());
        return known.stage() == Identity.Stage.FOUNDER
                && List.copyOf(known.founders().keySet()).equals(alone)
                && bootCheckpoint.addresses().isEmpty()
                && namesOnly(Voters.of(alone), log);
    }

    /** Whether no change of membership follows the checkpoint. */
    private boolean namesOnly(Voters voters, SegmentLog log) {
        try {
            return LongStream.rangeClosed(bootCheckpoint.index() + 1, log.lastIndex())
                    .mapToObj(log::entry)
                    .filter(entry -> entry.kind() == LogEntry.Kind.CONFIGURATION)
                    .allMatch(entry ->
                            Voters.readFrom(new Decoder(entry.payload())).equals(voters));
        } catch (DamagedLogException e) {
            return false;
        }
    }

    private static boolean holds(SegmentLog log, Checkpoint checkpoint) {
        try {
            return checkpoint.index() <= log.lastIndex() && log.termAt(checkpoint.index()) == checkpoint.term();
        } catch (DamagedLogException e) {
            return true; // Raft starts only once this has been repaired, and checks it then.
        }
    }

    private void setAside(StoredFile<?> stored) {
        Path place = stored.file().setAside();
        setAside.add(place.toString());
        LOG.warn("A file was damaged or did not fit the log, and is being replaced. Its bytes are now in {}.", place);
    }

    private static void reportMissing(StoredFile<?> stored) {
        LOG.warn("{} was missing, and is being written again.", stored.file());
    }

    private Stream<StoredFile<?>> files() {
        return Stream.of(
                identityFile,
                checkpointFiles.get(0),
                checkpointFiles.get(1),
                voteFiles.get(0),
                voteFiles.get(1),
                lineageFile,
                logOwnerFile);
    }

    /** Null in a folder that has never been asked to found or join a cluster. */
    public @Nullable Identity identity() {
        return identity;
    }

    public @Nullable UUID history() {
        Identity known = identity;
        return known == null || known.stage() == Identity.Stage.PLEDGED ? null : known.history();
    }

    /** Null if the history has no parent, or this node has yet to hear of one. */
    public @Nullable Lineage lineage() {
        return lineage instanceof Lineage found && found.history().equals(history()) ? found : null;
    }

    /** See {@link Lineage#inheritedIndex}. */
    public long inheritedIndex() {
        return lineage() instanceof Lineage own ? own.inheritedIndex() : 0;
    }

    /** For the history that this folder has. */
    public synchronized void saveLineage(Lineage own) {
        check(own.history().equals(Objects.requireNonNull(identity).history()), "the lineage is another history's");
        write(own, lineageCopy);
        write(own, lineageFile);
        lineage = own;
    }

    private void write(Lineage known, StoredFile<Lineage> either) {
        either.file().write(known.writeTo(owner()).toBytes());
    }

    /** The file itself may be of a step that was interrupted, and must then stay. */
    private void mendLineage() {
        if (!(lineage() instanceof Lineage own)) return;
        try {
            if (lineageFile.content() == null) write(own, lineageFile);
            if (!own.equals(lineageCopy.content())) write(own, lineageCopy);
        } catch (UncheckedIOException e) {
            LOG.warn("The list of ancestors stays in one file until the next start.", e);
        }
    }

    /** The later of the two, before either has been held against the log. */
    public Checkpoint lastCheckpoint() {
        return checkpointFiles.stream()
                .flatMap(stored -> Stream.ofNullable(stored.content()))
                .max(Comparator.comparingLong(Checkpoint::index))
                .orElse(Checkpoint.START);
    }

    /**
     * Moves a folder that has been {@linkplain #recover recovered} into a history that follows its own. Inspect it again
     * afterwards.
     *
     * @param whole whether the node has forgotten nothing of the new history, whatever it lost of the old
     */
    public synchronized void enter(Lineage next, boolean whole) {
        Identity known = Objects.requireNonNull(identity);
        if (lineage() instanceof Lineage own) write(own, lineageCopy);
        lineageFile.file().write(next.writeTo(known.encode()).toBytes());
        Identity entered = known.withHistory(next.history()).withLostData(known.lostData() && !whole);
        writeLogOwner(entered.encode(), logIsAdopted);
        saveIdentity(entered);
        // Any of these may one day stand in for the identity, and must not then lead back to the old history.
        write(next, lineageFile);
        saveVote(bootVote().withFloor(next.base()));
        checkpointFiles.forEach(_ -> saveCheckpoint(bootCheckpoint.withoutStartsAfter(next.base())));
        write(next, lineageCopy);
    }

    /** After a vouch its floor is at least the log that was kept, which no leader may lack. */
    public Vote bootVote() {
        Vote vote = recalledVote instanceof Vote recalled ? recalled : voteAsFound();
        return lineage() instanceof Lineage origin ? vote.withFloor(origin.base()) : vote;
    }

    /** Of equals, the first file's, which is written first. */
    private Vote voteAsFound() {
        return voteFiles.stream()
                .flatMap(stored -> Stream.ofNullable(voteIn(stored)))
                .max(Comparator.comparingLong(Vote::term)
                        .thenComparing(Vote::floor)
                        .thenComparing(Vote::forgotten)
                        .thenComparingLong(each -> each.witness().index()))
                .orElse(Vote.NONE);
    }

    /** Replaces the {@link #bootVote}, as with what a seal remembers of an old disk's promises. Raft has not started. */
    public void recall(Vote promised) {
        saveVote(promised);
        recalledVote = promised;
    }

    private @Nullable Vote voteIn(StoredFile<Vote> stored) {
        Vote vote = stored.content();
        boolean earlier =
                stored.owner() instanceof Identity owner && !owner.history().equals(history());
        return vote != null && earlier ? vote.carriedInto(history()) : vote;
    }

    public Checkpoint bootCheckpoint() {
        return bootCheckpoint;
    }

    /** For a log that every founder holds, so that its entries count as committed and need not be read. Raft has not started. */
    public void bootFrom(Checkpoint checkpoint) {
        bootCheckpoint = checkpoint;
    }

    /** Rewrites from memory the files that have been damaged since, and says which. */
    public List<String> mend() {
        return files().flatMap(stored -> stored.file().mend().stream()).toList();
    }

    /** Where the files that could not be used at this start are now. */
    public List<String> setAsideAtStart() {
        return List.copyOf(setAside);
    }

    public synchronized void saveIdentity(Identity next) {
        Identity known = identity;
        if (next.stage() == Identity.Stage.FOUNDER && (known == null || known.stage() == Identity.Stage.PLEDGED))
            checkpointFiles
                    .getLast()
                    .file()
                    .write(Checkpoint.START.writeTo(next.encode()).toBytes());
        identityFile.file().write(next.encode().toBytes());
        identity = next;
    }

    /** Whether it has lost data and has not caught up since, though it may count again. */
    public boolean isMarked() {
        return identity instanceof Identity known && known.lostData();
    }

    public synchronized void setLostData(boolean lost) {
        Identity known = identity;
        if (known != null && (lost || known.lostData())) saveIdentity(known.withLostData(lost));
    }

    /** For one thread at a time. It takes no lock here, so that an election never waits for a checkpoint. */
    public void saveVote(Vote vote) {
        byte[] content = vote.writeTo(owner()).toBytes();
        voteFiles.forEach(stored -> stored.file().overwrite(content));
    }

    public synchronized void saveCheckpoint(Checkpoint checkpoint) {
        checkpointFiles
                .get(nextCheckpointFile)
                .file()
                .write(checkpoint.writeTo(owner()).toBytes());
        nextCheckpointFile = 1 - nextCheckpointFile;
    }

    private Encoder owner() {
        return Objects.requireNonNull(identity).encode();
    }
}
