package io.kestrel.consensus.seal;

import io.kestrel.consensus.previous.PreviousSeal;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Checksummed;
import io.kestrel.consensus.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;

/** Seals as {@code 2f8ca06c} writes them. */
public final class EarlierSeals {
    enum Annex {
        OWN,
        /** A process died between its two renames. */
        OF_ITS_SUCCESSOR,
        OF_ANOTHER_FILE
    }

    private EarlierSeals() {}

    /** With an annex that is another file's, so that the seal names no commit. */
    public static void rewrite(Path dataFolder) throws IOException {
        rewrite(dataFolder, Annex.OF_ANOTHER_FILE);
    }

    static void rewrite(Path dataFolder, Annex whose) throws IOException {
        for (Path file : SealDirectory.usual().sealsOf(dataFolder)) {
            Seal seal = Objects.requireNonNull(SealDirectory.read(file));
            Encoder out = new Encoder()
                    .number(1)
                    .text(seal.folder())
                    .text(seal.whereabouts())
                    .number(seal.votedTerm());
            for (LogPoint point : List.of(seal.floor(), seal.lastEntry(), seal.sealedAt())) point.writeTo(out);
            Files.write(file, Checksummed.close(out));
            Object key = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
            Encoder annex = new Encoder()
                    .number(1)
                    .text(whose == Annex.OWN ? String.valueOf(key) : "another")
                    .text(whose == Annex.OF_ITS_SUCCESSOR ? String.valueOf(key) : "");
            seal.witness().writeTo(seal.committed().writeTo(annex)).flag(seal.outweighsMark());
            Files.write(PreviousSeal.annexOf(file), Checksummed.close(annex));
        }
    }
}
