package io.kestrel.node.heal;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a log that a majority contradicts may be the right one, and the majority's disks the old ones. It then holds the only
 * proof of that loss. Calls block.
 *
 * @param archivedEnd the last entry that the archive is known to have; null if there is none to ask
 */
record LostCommits(SegmentLog log, RepairPeers voters, Supplier<@Nullable Fingerprint> archivedEnd) {
    enum Finding {
        /** No committed batch would go, or this log is the fork. */
        NONE,
        /** A later leader lacked what had been committed, which no leader of whole disks does. */
        PROVED,
        /** Each side has committed batches that the other lacks, and the archive has not taken the majority's side. */
        AWAITS_THE_ARCHIVE,
        /** The rival has stopped answering. */
        UNKNOWN
    }

    /**
     * @param common the last entry that this log shares with the rival's
     * @param committed the last that this node knows to have been committed
     */
    Finding judge(String rival, long common, long committed) {
        if (committed <= common
                || !(own(committed) instanceof Fingerprint last)
                || (own(common) instanceof Fingerprint shared && shared.chain().equals(last.chain())))
            return Finding.NONE;
        if (!(of(rival, committed) instanceof Fingerprint theirLast)
                || !(of(rival, common + 1) instanceof Fingerprint theirFirst)) return Finding.UNKNOWN;
        if (theirLast.chain().equals(last.chain())) return Finding.NONE;
        if (own(common + 1) instanceof Fingerprint first) {
            boolean isLeftover = theirFirst.term() < first.term()
                    && own(common) instanceof Fingerprint shared
                    && shared.term() == theirFirst.term();
            Fingerprint ofTheirLeader = isLeftover ? firstOfALaterTerm(rival, theirFirst, theirLast) : theirFirst;
            if (ofTheirLeader == null) return Finding.UNKNOWN;
            if (first.term() < ofTheirLeader.term()) return Finding.PROVED;
        }
        if (!(archivedEnd.get() instanceof Fingerprint archived)) return Finding.NONE;
        return archived.index() > common && archived.equals(of(rival, archived.index()))
                ? Finding.NONE
                : Finding.AWAITS_THE_ARCHIVE;
    }

    /**
     * The rival's side of the fork may begin with entries of the last common leader, which this side's leader had replaced. Only
     * the first leader after those tells: any later one may have been elected because this node came back.
     *
     * @return {@code last} if there is none, and null if the rival has stopped answering
     */
    private @Nullable Fingerprint firstOfALaterTerm(String rival, Fingerprint leftover, Fingerprint last) {
        long before = leftover.index();
        Fingerprint found = last;
        while (found.term() > leftover.term() && found.index() - before > 1) {
            if (!(of(rival, (before + found.index()) / 2) instanceof Fingerprint middle)) return null;
            if (middle.term() > leftover.term()) found = middle;
            else before = middle.index();
        }
        return found;
    }

    private @Nullable Fingerprint own(long index) {
        return log.repair().readableFingerprint(index).orElse(null);
    }

    private @Nullable Fingerprint of(String rival, long index) {
        return voters.ask(List.of(rival), index, _ -> false).get(rival) instanceof ChainReport report
                ? report.fingerprint()
                : null;
    }
}
