package io.kestrel.consensus.previous;

import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Checksummed;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.jspecify.annotations.Nullable;

/**
 * A seal that the previous release left, so that an upgrade counts as a restart and not as a reboot. That release keeps the
 * last three fields in a second file, the annex.
 */
public record PreviousSeal(
        String folder,
        String whereabouts,
        long votedTerm,
        LogPoint floor,
        LogPoint lastEntry,
        LogPoint sealedAt,
        Annex annex) {
    private static final long FORMAT_VERSION = 1;

    public record Annex(LogPoint committed, Witness witness, boolean outweighsMark) {
        static final Annex NONE = new Annex(LogPoint.START, Witness.NONE, false);
    }

    public static Path annexOf(Path seal) {
        return seal.resolveSibling(seal.getFileName() + "-annex");
    }

    /** Null if it is missing, damaged or of another format. */
    public static @Nullable PreviousSeal read(Path file) {
        try {
            Decoder in = fieldsOf(file);
            return new PreviousSeal(
                    in.text(),
                    in.text(),
                    in.number(),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    LogPoint.readFrom(in),
                    readAnnexOf(file));
        } catch (IOException | MalformedException _) {
            return null;
        }
    }

    /** An annex names the file that it belongs to, and the one that this was about to replace. */
    private static Annex readAnnexOf(Path seal) {
        try {
            Decoder in = fieldsOf(annexOf(seal));
            String key = String.valueOf(
                    Files.readAttributes(seal, BasicFileAttributes.class).fileKey());
            String owner = in.text();
            String predecessor = in.text();
            if (!key.equals(owner) && !key.equals(predecessor)) return Annex.NONE;
            return new Annex(LogPoint.readFrom(in), Witness.readFrom(in), in.flag());
        } catch (IOException | MalformedException _) {
            return Annex.NONE;
        }
    }

    private static Decoder fieldsOf(Path file) throws IOException {
        Decoder in = Checksummed.open(Files.readAllBytes(file));
        if (in.number() != FORMAT_VERSION) throw new MalformedException("it is of another format");
        return in;
    }
}
