package io.kestrel.node.archive;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveEnd;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.CommittedEntries;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.compress.DamagedBlockException;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the archive that a history may write. A plain vouch keeps the whole log, so its history carries the earlier one's archive
 * on, once it has found that to be a beginning of its own log. Calls block.
 *
 * @param lineage null if the history has no ancestor
 */
record ArchiveSuccession(UUID history, @Nullable Lineage lineage) {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveSuccession.class);

    /** Whether only plain vouches lead here from that history. */
    boolean carriesOn(UUID ancestor) {
        return lineage != null && lineage.carriesOn(ancestor, ChainHead.EMPTY);
    }

    /** Whether that archive, of whatever history, shows that a restore or a promotion has taken the place of this one's cluster. */
    boolean isReplacedAccordingTo(Archive found) throws IOException {
        if (found.wasWrittenBy(history) || (lineage != null && lineage.forkFrom(found.history()) != null))
            return found.isReplaced();
        try {
            return found.lineage() instanceof byte[] stored && isReplacedBy(Lineage.parse(stored));
        } catch (DamagedBlockException _) {
            return false;
        }
    }

    boolean isReplacedAccordingTo(ObjectStore store) throws IOException {
        return anyIn(store) instanceof Archive found && isReplacedAccordingTo(found);
    }

    private boolean isReplacedBy(Lineage other) {
        return other.replaced().contains(history) && other.forkFrom(history) == null;
    }

    /** @throws ArchiveException if the place holds something that this history must not write to */
    Archive toWriteIn(ObjectStore store, CommittedEntries log) throws IOException {
        if (lineage != null && anyIn(store) instanceof Archive found && carriesOn(found.history())) {
            ArchiveEnd end = found.log().end();
            if (isABeginningOf(log, end, lineage.forkFrom(found.history()))) return withLineage(found);
            // Another voter may have carried it on since it was listed.
            if (anyIn(store) instanceof Archive again && again.history().equals(found.history()))
                throw lostByTheVouch(found.history(), end);
        }
        Archive own = Archive.toExtend(history, Archive.Kind.CLUSTER, store, Duration.ZERO);
        try {
            if (lineage != null) own.mendLineage(lineage.toBytes());
        } catch (IOException failure) {
            LOG.warn("The archive's list of histories cannot be checked. Uploads go on. {}", failure.getMessage());
        }
        return own;
    }

    /** The same archive, which from now on is this history's, and tells a restore where that came from. */
    Archive withLineage(Archive archive) throws IOException {
        return lineage == null
                ? archive
                : archive.carriedOnBy(history, lineage.forks().size(), lineage.toBytes());
    }

    private static @Nullable Archive anyIn(ObjectStore store) throws IOException {
        return Archive.ofAnyHistory(Archive.Kind.CLUSTER, store, Duration.ZERO);
    }

    private static boolean isABeginningOf(CommittedEntries log, ArchiveEnd end, @Nullable Fork fork) {
        return fork != null
                && end.index() <= fork.base().index()
                && (end.lastListed().index() == 0
                        || log.fingerprintAt(end.lastListed().index()).equals(end.lastListed()));
    }

    private static ArchiveException lostByTheVouch(UUID parent, ArchiveEnd end) {
        return new ArchiveException(
                ("It shows that the disks which were vouched for had gone back: history %s had committed entries that this one lacks, and "
                                + "reached position %d. Nothing was changed. Keep it, restore it elsewhere to see what was lost, and "
                                + "choose another folder or prefix.")
                        .formatted(parent, end.lastListed().chain().position()));
    }
}
