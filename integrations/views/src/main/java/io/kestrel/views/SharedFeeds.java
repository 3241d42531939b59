package io.kestrel.views;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Lets an instance's partitions share subscriptions, since each needs the whole query. A feed is a subscription with a buffer
 * of its latest deliveries. A reader uses the furthest feed whose buffer covers its position, or else opens one. So partitions
 * that move together cost one subscription, and one that has stopped rejoins the others once it has caught up.
 *
 * <p>One lock guards everything. The client's event loop takes it too, so nothing slow happens under it.
 */
final class SharedFeeds {
    static final long BUFFER_BYTES = 8 << 20;
    private static final int OVERHEAD_BYTES = 128;
    private static final int TEXT_OVERHEAD_BYTES = 48;

    /** A full buffer waits for its slowest reader, which keeps a rebuild on one feed, unless that has stood still so long. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(1);

    private final KestrelClient client;
    private final Query query;
    private final List<Feed> feeds = new ArrayList<>();
    private final Object lock = new Object();

    SharedFeeds(KestrelClient client, Query query) {
        this.client = client;
        this.query = query;
    }

    /** @param history of the positions that it will be given */
    Reader newReader(UUID history) {
        return new Reader(history);
    }

    private static long sizeOf(Event event) {
        long size = OVERHEAD_BYTES + event.data().size() + sizeOf(event.type());
        for (String tag : event.tags()) size += sizeOf(tag);
        for (Map.Entry<String, String> entry : event.metadata().entrySet())
            size += sizeOf(entry.getKey()) + sizeOf(entry.getValue());
        return size;
    }

    private static long sizeOf(String text) {
        return TEXT_OVERHEAD_BYTES + 2L * text.length();
    }

    /** One partition's place. */
    final class Reader implements AutoCloseable {
        private final UUID history;
        private @Nullable Feed feed;
        private Position position = Position.START;
        private long askedNanos;
        private boolean closed;

        private Reader(UUID history) {
            this.history = history;
        }

        /** It covers all that has been delivered. */
        long term() {
            return client.termIn(history);
        }

        /**
         * Waits for consecutive deliveries that reach beyond {@code after}. The first may begin before it.
         *
         * @param enoughEvents it adds no further delivery once it has so many
         * @throws CancellationException once this reader is closed, or the client has moved to a later history
         */
        List<Delivery> next(Position after, long enoughEvents) throws InterruptedException {
            synchronized (lock) {
                position = after;
                while (true) {
                    if (closed) throw new CancellationException("the reader was closed");
                    if (feed != null && feed.failure != null) throw new CompletionException(feed.failure);
                    askedNanos = System.nanoTime();
                    Feed best = join();
                    List<Delivery> found = best.after(after, enoughEvents);
                    best.fetchIfThereIsRoom(found.isEmpty());
                    // Asked last, since the client moves before it delivers anything from beyond the fork point.
                    if (!client.history().equals(Optional.of(history)))
                        throw new CancellationException("the cluster has begun a new history");
                    if (!found.isEmpty()) return found;
                    lock.wait(LONGEST_STALL.toMillis() / 4);
                }
            }
        }

        @Override
        public void close() {
            synchronized (lock) {
                closed = true;
                leave();
                lock.notifyAll();
            }
        }

        private Feed join() {
            Feed best = null;
            for (Feed candidate : feeds) {
                if (candidate.covers(position) && (best == null || candidate.end.isAfter(best.end))) best = candidate;
            }
            if (best == null) {
                best = new Feed(position, history);
                feeds.add(best);
            }
            if (!best.equals(feed)) {
                leave();
                feed = best;
                best.readers.add(this);
            }
            return best;
        }

        private void leave() {
            Feed left = feed;
            feed = null;
            if (left == null) return;
            left.readers.remove(this);
            if (left.readers.isEmpty()) left.end(new CancellationException("the feed has no readers"));
        }
    }

    private record Buffered(Delivery delivery, long bytes) {}

    /** Its buffer holds every match after {@code start}, up to {@code end}. */
    private final class Feed {
        private final Subscription subscription;
        private final NavigableMap<Position, Buffered> buffer = new TreeMap<>();
        private final List<Reader> readers = new ArrayList<>();
        private Position start;
        private Position end;
        private long bytes;
        private boolean fetching;
        private @Nullable Throwable failure;

        Feed(Position after, UUID history) {
            subscription = client.subscribe(query, after, history);
            start = after;
            end = after;
        }

        boolean covers(Position position) {
            return !start.isAfter(position) && !position.isAfter(end);
        }

        List<Delivery> after(Position position, long enoughEvents) {
            List<Delivery> found = new ArrayList<>();
            long events = 0;
            for (Buffered next : buffer.tailMap(position, false).values()) {
                found.add(next.delivery());
                events += next.delivery().events().size();
                if (events >= enoughEvents) break;
            }
            return found;
        }

        /** @param someoneWaits only then is a stalled reader left behind */
        void fetchIfThereIsRoom(boolean someoneWaits) {
            if (fetching || failure != null || readers.stream().noneMatch(reader -> covers(reader.position))) return;
            while (bytes > BUFFER_BYTES) {
                if (isNeeded(buffer.firstKey(), someoneWaits)) return;
                start = buffer.firstKey();
                bytes -= buffer.pollFirstEntry().getValue().bytes();
            }
            fetching = true;
            subscription.nextAsync().whenComplete(this::arrived);
        }

        private boolean isNeeded(Position through, boolean someoneWaits) {
            long nowNanos = System.nanoTime();
            return readers.stream()
                    .filter(reader -> covers(reader.position) && through.isAfter(reader.position))
                    .anyMatch(reader -> !someoneWaits || nowNanos - reader.askedNanos < LONGEST_STALL.toNanos());
        }

        private void arrived(@Nullable Delivery delivery, @Nullable Throwable why) {
            synchronized (lock) {
                fetching = false;
                if (why != null) end(why);
                else if (delivery != null && delivery.through().isAfter(end)) add(delivery);
                fetchIfThereIsRoom(false);
                lock.notifyAll();
            }
        }

        private void add(Delivery delivery) {
            long size = OVERHEAD_BYTES;
            for (StoredEvent event : delivery.events()) size += sizeOf(event.event());
            buffer.put(delivery.through(), new Buffered(delivery, size));
            bytes += size;
            end = delivery.through();
        }

        private void end(Throwable why) {
            if (failure == null) failure = why;
            feeds.remove(this);
            subscription.close();
        }
    }
}
