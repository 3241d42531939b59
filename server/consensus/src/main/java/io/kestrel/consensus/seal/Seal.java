package io.kestrel.consensus.seal;

import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import java.util.Arrays;
import java.util.zip.CRC32C;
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
        boolean outweighsMark) {
    /** The previous release reads no other, and no byte more. So whatever is added goes into the {@link SealAnnex}. */
    private static final long FORMAT_VERSION = 1;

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

    /** Without what is in the {@link SealAnnex}. Always as many for one folder, so that one write replaces the whole. */
    byte[] toBytes() {
        Encoder out = new Encoder(256).number(FORMAT_VERSION).text(folder).text(whereabouts);
        return withChecksum(sealedAt.writeTo(lastEntry.writeTo(floor.writeTo(out.number(votedTerm)))));
    }

    /** Null if the bytes are damaged, or of another format. */
    static @Nullable Seal parse(byte[] bytes) {
        try {
            Decoder in = new Decoder(bytes);
            if (in.number() != FORMAT_VERSION) return null;
            Seal seal = new Seal(
                    in.text(),
                    in.text(),
                    in.number(),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    LogPoint.START,
                    Witness.NONE,
                    false);
            return Arrays.equals(seal.toBytes(), bytes) ? seal : null;
        } catch (MalformedException _) {
            return null;
        }
    }

    Seal with(SealAnnex annex) {
        return new Seal(
                folder,
                whereabouts,
                votedTerm,
                floor,
                lastEntry,
                sealedAt,
                annex.committed(),
                annex.witness(),
                annex.outweighsMark());
    }

    static byte[] withChecksum(Encoder out) {
        return out.number(checksum(out.toBytes())).toBytes();
    }

    private static long checksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return checksum.getValue();
    }
}
