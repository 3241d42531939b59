package io.kestrel.consensus.seal;

import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Checksummed;
import io.kestrel.consensus.wire.Encoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Seals as {@code d09e3105} writes them, which name no ancestors. */
public final class EarlierSeals {
    private EarlierSeals() {}

    /** They then name no commit either. */
    public static void rewrite(Path dataFolder) throws IOException {
        for (Path file : SealDirectory.usual().sealsOf(dataFolder)) {
            Seal seal = Objects.requireNonNull(SealDirectory.read(file));
            Encoder out = new Encoder()
                    .number(2)
                    .text(seal.folder())
                    .text(seal.whereabouts())
                    .number(seal.votedTerm());
            for (LogPoint point : List.of(seal.floor(), seal.lastEntry(), seal.sealedAt(), LogPoint.START))
                point.writeTo(out);
            Files.write(
                    file,
                    Checksummed.close(Witness.NONE.writeTo(out).flag(false).flag(false)));
        }
    }
}
