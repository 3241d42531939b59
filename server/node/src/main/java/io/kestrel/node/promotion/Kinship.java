package io.kestrel.node.promotion;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.model.Ancestor;
import io.kestrel.node.tree.ReplicaRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * How an archive's history is related to a read replica's. Either may have missed a vouch.
 *
 * @param continuesTheReplica false if the replica's history gave up the archive's end, so that only older entries may be taken
 * @param later the archive's lineage, if its history began from the replica's
 */
record Kinship(boolean continuesTheReplica, @Nullable Lineage later) {
    /** @throws ArchiveException if nothing may be taken from it */
    static Kinship of(Archive archive, ReplicaRecord replica, SegmentLog log) throws IOException {
        Fingerprint end = archive.log().end().lastListed();
        Kinship kinship = byHistory(archive, replica, end, log);
        boolean differs = end.index() <= log.lastIndex()
                && !log.repair().readableFingerprint(end.index()).orElse(end).equals(end);
        if (kinship.continuesTheReplica && differs) throw differentLogs();
        return kinship;
    }

    private static Kinship byHistory(Archive archive, ReplicaRecord replica, Fingerprint end, SegmentLog log)
            throws IOException {
        if (archive.history().equals(replica.history())) return new Kinship(true, null);
        if (replica.lineage() instanceof Lineage own && own.forkOfTheLogFrom(archive.history()) instanceof Fork left)
            return new Kinship(own.carriesOn(archive.history(), end.chain()) || goesOnBeyond(left, archive, log), null);
        Lineage later = lineageOf(archive);
        if (later != null && later.forkOfTheLogFrom(replica.history()) instanceof Fork fork) {
            if (fork.endsBefore(log.head())) throw differentLogs();
            // Otherwise it is a rehearsal's.
            if (fork.keepsTheLog() || fork.parentDead()) return new Kinship(true, later);
        }
        if (later != null
                && Ancestor.named(replica.history(), later.ancestors())
                        .filter(Ancestor::sameCluster)
                        .isPresent()) {
            throw new ArchiveException(
                    "A restore replaced the replica's history, %s, by this archive's, %s. Do not promote this folder. Use 'kestrel restore' on this archive."
                            .formatted(replica.history(), archive.history()));
        }
        throw new ArchiveException(
                "It is an archive of history %s, but the replica's is %s. Give this cluster's own archive."
                        .formatted(archive.history(), replica.history()));
    }

    /** A copy that lacks its list of histories bears the name of an ancestor. But none has an entry from beyond its fork. */
    private static boolean goesOnBeyond(Fork fork, Archive archive, SegmentLog log) throws IOException {
        if (log.lastIndex() <= fork.base().index()) return false;
        try {
            return new ArchiveReader(archive.log(), log.fingerprintAt(log.lastIndex())).nextRecord() != null;
        } catch (ArchiveException ofAnotherLog) {
            return false;
        }
    }

    private static @Nullable Lineage lineageOf(Archive archive) throws IOException {
        try {
            return archive.lineage() instanceof byte[] stored ? Lineage.parse(stored) : null;
        } catch (DamagedBlockException _) {
            throw new ArchiveException(
                    "Its folder histories/ is damaged or missing, so nothing says how its history follows from the replica's. Use another copy, or 'kestrel restore'.");
        }
    }

    static ArchiveException differentLogs() {
        return new ArchiveException(
                "It and the replica hold different logs, as after a rollback of the voters. Choose one: leave out --archive, or use 'kestrel restore'.");
    }
}
