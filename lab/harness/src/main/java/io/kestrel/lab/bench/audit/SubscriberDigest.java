package io.kestrel.lab.bench.audit;

import io.kestrel.client.EventVisitor;
import io.kestrel.model.Delivery;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A digest of all that one subscriber was given. Thread-safe. */
public final class SubscriberDigest {
    /** A set of events with their positions, in sixteen bytes. */
    static final class Digest {
        long count;
        long sum;

        void add(long placed) {
            count++;
            sum += placed;
        }
    }

    /** A digest as it travels between processes. */
    public record Summary(
            @Nullable String tag,
            long count,
            long sum,
            long through,
            @Nullable String fault) {}

    private final @Nullable String tag;
    private final Digest seen = new Digest();
    private long through;
    private @Nullable String fault;

    SubscriberDigest(@Nullable String tag, long after) {
        this.tag = tag;
        through = after;
    }

    public synchronized void saw(Delivery delivery) {
        for (StoredEvent event : delivery.events()) saw(event.position().value(), Fingerprints.placed(event));
        through = Math.max(through, delivery.through().value());
    }

    /** Does what {@link #saw} does, for a subscriber that is shown events in place. For one thread. */
    public class Visitor implements EventVisitor {
        private final Fingerprints.OfParts parts = new Fingerprints.OfParts();
        private long position;

        @Override
        public void begin(long newPosition, long timestampMillis) {
            position = newPosition;
        }

        @Override
        public void type(byte[] bytes, int offset, int length) {
            parts.type(bytes, offset, length);
        }

        @Override
        public void tag(byte[] bytes, int offset, int length) {
            parts.tag(bytes, offset, length);
        }

        @Override
        public void data(byte[] bytes, int offset, int length) {
            parts.data(bytes, offset, length);
        }

        @Override
        public void id(UUID id) {}

        @Override
        public void metadata(String name, String value) {}

        @Override
        public void end() {
            saw(position, parts.placedAt(position));
        }

        @Override
        public void through(Position reached) {
            saw(new Delivery(List.of(), reached));
        }
    }

    private synchronized void saw(long position, long placed) {
        if (position <= through) failed("was given position " + position + " after " + through);
        through = position;
        seen.add(placed);
    }

    public synchronized void failed(String how) {
        if (fault == null) fault = how;
    }

    @Nullable
    String tag() {
        return tag;
    }

    synchronized Summary summary() {
        return new Summary(tag, seen.count, seen.sum, through, fault);
    }

    synchronized void adopt(Summary other) {
        seen.count = other.count;
        seen.sum = other.sum;
        through = other.through;
        fault = other.fault;
    }

    public synchronized boolean isDone(long head) {
        return through >= head || fault != null;
    }

    synchronized void compare(Digest log, long head, Violations violations) {
        String who = "a subscriber to " + (tag == null ? "everything" : tag);
        if (fault != null) {
            violations.add(who + " " + fault);
        } else if (through != head) {
            violations.add(who + " reached " + through + ", but the log ends at " + head);
        } else if (seen.count != log.count) {
            violations.add(who + " saw " + seen.count + " events, but the log has " + log.count);
        } else if (seen.sum != log.sum) {
            violations.add(who + " saw other events than the log has");
        }
    }
}
