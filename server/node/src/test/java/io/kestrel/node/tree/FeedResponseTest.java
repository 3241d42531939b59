package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.Member;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedResponseTest {
    private static final int ENTRY_BYTES = 8 << 20;

    /** A small node has room for a large entry and for the answer that holds it, but not for a third copy. */
    @Test
    void encodingCopiesTheEntriesOnce() {
        var tip = new Fingerprint(1, 1, ChainHead.EMPTY);
        var entries = List.of(new LogEntry(1, 1, LogEntry.Kind.BATCH, new byte[ENTRY_BYTES]));
        var sender = new Member("n1", "a:1", "b:2", "c:3", true);
        var answer = new FeedResponse(FeedResponse.Verdict.SAME, sender, tip, 0, null, List.of(), entries, null, tip);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        byte[] bytes = answer.encode();

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(ENTRY_BYTES * 3L / 2);
        assertThat(bytes.length).isGreaterThan(ENTRY_BYTES);
    }
}
