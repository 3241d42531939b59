package io.kestrel.consensus.seal;

import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Checksummed;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The least that a data folder holds, if it has forgotten nothing that left this machine.
 *
 * @param folder its path
 * @param whereabouts names the machine's boot and the folder's own files, which a copy does not share
 * @param sealedAt where the log ended when a process here was last confirmed, or the barrier that one had heard of
 * @param committed the last entry that was applied here, which the disk need not hold yet
 * @param witness the last of those that can be known by its contents
 * @param outweighsMark its folder was marked as having lost data, and its floor stands in for all that was lost
 * @param compared the log was found not to be behind its archive, so the next process need not wait for that
 * @param ancestors the histories that its own has replaced; null if an earlier release wrote it
 */
record Seal(
        String folder,
        String whereabouts,
        long votedTerm,
        LogPoint floor,
        LogPoint lastEntry,
        LogPoint sealedAt,
        LogPoint committed,
        Witness witness,
        boolean outweighsMark,
        boolean compared,
        Departure departure,
        @Nullable List<UUID> ancestors,
        Succession succession) {
    /** A later release may add fields at the end without raising it, since those are skipped. */
    private static final long FORMAT_VERSION = 2;

    /**
     * What an old disk is to remember of this. Only a committed entry becomes its floor: the last one may never have reached
     * another node, and then no candidate could ever get its vote.
     */
    Vote bind(Vote stored, String node) {
        // Whom it voted for is not known, and a vote for itself refuses every other.
        long term = Math.max(votedTerm, lastEntry.term());
        Vote last = term > stored.term() ? stored.castFor(node, term) : stored;
        return last.withFloor(floor).withFloor(committed).havingForgotten(lastEntry);
    }

    /** Whether the node has gone on from that history in this seal's. One that is made before its folder enters names nothing. */
    boolean hasGoneOnFrom(UUID history) {
        return ancestors != null && ancestors.contains(history) && (votedTerm > 0 || lastEntry.index() > 0);
    }

    Seal withAncestors(List<UUID> known) {
        return new Seal(
                folder,
                whereabouts,
                votedTerm,
                floor,
                lastEntry,
                sealedAt,
                committed,
                witness,
                outweighsMark,
                compared,
                departure,
                known,
                succession);
    }

    byte[] toBytes() {
        Encoder out = new Encoder(384)
                .number(FORMAT_VERSION)
                .text(folder)
                .text(whereabouts)
                .number(votedTerm);
        for (LogPoint point : List.of(floor, lastEntry, sealedAt, committed)) point.writeTo(out);
        witness.writeTo(out).flag(outweighsMark).flag(compared);
        if (ancestors != null) {
            departure.writeTo(out).number(ancestors.size());
            ancestors.forEach(out::uuid);
            succession.writeTo(out);
        }
        return Checksummed.close(out);
    }

    /** Null if the bytes are damaged, or of another format. */
    static @Nullable Seal parse(byte[] bytes) {
        try {
            Decoder in = Checksummed.open(bytes);
            if (in.number() != FORMAT_VERSION) return null;
            return new Seal(
                    in.text(),
                    in.text(),
                    in.number(),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    Witness.readFrom(in),
                    in.flag(),
                    in.flag(),
                    in.hasMore() ? Departure.readFrom(in) : Departure.NONE,
                    in.hasMore() ? readAncestors(in) : null,
                    in.hasMore() ? Succession.readFrom(in) : Succession.NONE);
        } catch (MalformedException _) {
            return null;
        }
    }

    static List<UUID> readAncestors(Decoder in) {
        List<UUID> ancestors = new ArrayList<>();
        for (long left = in.number(); left > 0; left--) ancestors.add(in.uuid());
        return ancestors;
    }
}
