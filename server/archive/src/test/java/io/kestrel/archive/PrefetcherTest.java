package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
    /** A virtual thread keeps its carrier while it waits for a file, and a share may never answer. */
    @Test
    void noReadIsMadeOnAVirtualThread() throws IOException {
        ByteSource saysWhoReads =
                (_, _) -> new byte[] {(byte) (Thread.currentThread().isVirtual() ? 1 : 0)};

        assertThat(Prefetcher.stream(saysWhoReads, 1).readAllBytes()).containsExactly(0);
    }
}
