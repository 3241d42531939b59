package io.kestrel.log.batch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class FollowUpMessageTest {
    @Test
    void theAppendThatFiresALargeOneCostsOneCopy() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Event picture = Event.of("Picture").withData(Data.wrap(new byte[1 << 20]));
        byte[] stored = FollowUpMessage.encode(FollowUp.after(
                Duration.ofSeconds(15), Collections.nCopies(7, picture).toArray(Event[]::new)));

        long before = threads.getCurrentThreadAllocatedBytes();
        ByteBuffer append = FollowUpMessage.asAppend(stored, 0, stored.length, 1, "key");

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8 << 20);
        assertThat(append.limit()).isGreaterThan(7 << 20);
    }
}
