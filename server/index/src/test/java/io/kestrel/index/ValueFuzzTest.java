package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.Mutations;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.encoding.Varints;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** RocksDB's checksums come first, so this is about what they let through. */
class ValueFuzzTest {
    @Test
    void aMangledValueIsReadOrCalledDamagedAndNothingElse() {
        var block = new Varints.Writer()
                .add(0)
                .add(100)
                .add(1)
                .add(2)
                .add(30)
                .add(2 * 101 + 1)
                .add(2);
        for (int step = 1; step < 10; step++) block.add(40L * step).add(step % 3);

        fuzz(block.take(), value -> PostingBlock.decode(value, false));
        fuzz(new IndexCheckpoint(new ChainHead(7, new ChainHash(1, -2), 3), 4, 5).encode(), IndexCheckpoint::decode);
        fuzz(new TailCompactionMark(7, new byte[] {1, 2}).encode(), TailCompactionMark::decode);
    }

    private static void fuzz(byte[] value, Consumer<byte[]> decoder) {
        decoder.accept(value);
        int refused = 0;
        for (long seed = 0; seed < 30_000; seed++) {
            try {
                decoder.accept(Mutations.of(value, seed));
            } catch (DamagedIndexException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 29_000);
    }
}
