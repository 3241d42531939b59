package io.kestrel.node.followup;

import io.kestrel.log.batch.ControlRecord.FollowUpEnded;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries declines from the serial step, which must not wait for the node's log, to that log. Of a flood it names only some. */
public final class DeclineLog {
    private static final Logger LOG = LoggerFactory.getLogger(DeclineLog.class);

    private static final int NAMED_AT_ONCE = 100;

    private final Queue<FollowUpEnded> waiting = new ArrayBlockingQueue<>(NAMED_AT_ONCE);
    private final AtomicLong unnamed = new AtomicLong();

    void add(FollowUpEnded decline) {
        if (!waiting.offer(decline)) unnamed.incrementAndGet();
    }

    public void flush() {
        for (int left = waiting.size(); left > 0 && waiting.poll() instanceof FollowUpEnded decline; left--)
            LOG.warn(
                    "The follow-up of position {} was not appended: {}. See 'kestrel follow-up declined'.",
                    decline.turn().position(),
                    // It quotes a tag, which must not forge a line.
                    decline.reason().replaceAll("[\\p{C}\\p{Z}]+", " "));
        long more = unnamed.getAndSet(0);
        if (more > 0) LOG.warn("Rules declined {} more follow-ups. See 'kestrel follow-up declined'.", more);
    }
}
