package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.Mutations;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RepairMessageFuzzTest {
    private static final Fingerprint ANCHOR = new Fingerprint(9, 2, ChainHead.EMPTY);

    @Test
    void aMangledMessageIsReadOrRefusedAndNothingElse() {
        var request = new EntryRequest(4, 5, ANCHOR);
        var entries = List.of(
                new LogEntry(4, 1, LogEntry.Kind.BARRIER, new byte[] {1, 2, 3}),
                new LogEntry(5, 2, LogEntry.Kind.NO_OP, new byte[0]));

        fuzz(request, EntryRequest::encode, EntryRequest::decode);
        fuzz(entries, EntryRequest::encodeAnswer, request::decodeAnswer);
        fuzz(new ChainReport(true, false, 7, ANCHOR), ChainReport::encode, ChainReport::decode);
    }

    private static <T> void fuzz(T message, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
        int refused = 0;
        for (long seed = 0; seed < 30_000; seed++) {
            try {
                T decoded = decoder.apply(Mutations.of(encoder.apply(message), seed));
                assertThat(decoder.apply(encoder.apply(decoded)))
                        .as("seed %d", seed)
                        .isEqualTo(decoded);
            } catch (IllegalArgumentException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1000, 29_000);
    }
}
