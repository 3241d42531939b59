package io.kestrel.views;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.kestrel.model.Delivery;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.views.Failures.Blame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that claims one partition and applies its events, until it is stopped or finds the checkpoint changed. It is never
 * interrupted, since that would close any file or socket that its handler is using.
 */
final class PartitionWorker {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionWorker.class);

    /** However long an event's retries have become, the end of an outage is noticed this soon. */
    private static final Duration LONGEST_OUTAGE_PAUSE = Duration.ofSeconds(1);

    private final View view;
    private final SharedFeeds.Reader feed;
    private final PartitionWriter writer;
    private final int partition;
    private final Runnable onCommit;
    private final Thread thread;
    private final CountDownLatch stopped = new CountDownLatch(1);
    private volatile @Nullable String trouble;
    private volatile boolean hasClaimed;
    private volatile Position position = Position.START;
    private volatile @Nullable Attempt attempt;

    private int batchSize;
    private int eventFailures;
    private int outageFailures;

    PartitionWorker(View view, SharedFeeds.Reader feed, PartitionWriter writer, int partition, Runnable onCommit) {
        this.view = view;
        this.feed = feed;
        this.writer = writer;
        this.partition = partition;
        this.onCommit = onCommit;
        this.batchSize = view.batchSize();
        this.thread = new Thread(this::run, "kestrel-view-" + view.name() + "-" + partition);
        thread.setDaemon(true);
    }

    void start() {
        thread.start();
    }

    /** A transaction that is under way still ends as it would have. */
    void stop() {
        stopped.countDown();
        feed.close();
    }

    boolean hasClaimed() {
        return hasClaimed;
    }

    /** As far as it has committed. */
    Position position() {
        return position;
    }

    boolean hasEnded() {
        return !thread.isAlive();
    }

    void awaitEnd(long deadlineNanos) throws InterruptedException {
        NANOSECONDS.timedJoin(thread, deadlineNanos - System.nanoTime());
    }

    /** Gives up a transaction that has lasted this long, and stops. Returns whether it did. */
    boolean abandonAfter(Duration patience) {
        Attempt now = attempt;
        if (now == null || now.isAbandoned() || !now.hasLasted(patience)) return false;
        stop();
        now.abandon(thread.getName() + "-rollback");
        return true;
    }

    /** Whether its transaction has lasted this long, or has been given up but has yet to end. */
    boolean isOverdue(Duration patience) {
        Attempt now = attempt;
        return now != null && (now.isAbandoned() || now.hasLasted(patience));
    }

    /** What keeps this worker from the database or the log, if anything does. */
    @Nullable
    String trouble() {
        Attempt now = attempt;
        if (trouble != null || now == null || !now.hasLasted(view.lease())) return trouble;
        return "Partition " + partition + " has spent longer than a lease on the events after position " + position
                + ". Its handler, or the database, may hang.";
    }

    private void run() {
        try {
            Optional<Position> claimed = writer.claim();
            if (claimed.isEmpty()) return;
            position = claimed.get();
            hasClaimed = true;
            LOG.info("{} takes partition {} after position {}", view, partition, position);
            follow();
        } catch (Exception e) {
            if (isStopped()) return;
            trouble = Failures.describe(e);
            LOG.warn("{} will start partition {} again: {}", view, partition, trouble);
        }
    }

    private void follow() throws InterruptedException {
        long enoughEvents = (long) view.batchSize() * view.partitioning().count();
        try (feed) {
            while (!isStopped()) {
                List<Delivery> deliveries = feed.next(position, enoughEvents);
                Position through = deliveries.get(deliveries.size() - 1).through();
                writer.setTerm(feed.term());
                if (!applyAll(ownEvents(deliveries), through)) return;
            }
        }
    }

    private List<StoredEvent> ownEvents(List<Delivery> deliveries) {
        List<StoredEvent> own = new ArrayList<>();
        for (Delivery delivery : deliveries) {
            for (StoredEvent event : delivery.events()) {
                boolean mine = view.partitioning().partitionOf(event.event()) == partition;
                if (mine && event.position().isAfter(position)) own.add(event);
            }
        }
        return Collections.unmodifiableList(own);
    }

    /** Returns false if this worker must end. A commit whose answer was lost ends it too, and its successor reads the truth. */
    private boolean applyAll(List<StoredEvent> events, Position through) throws InterruptedException {
        int done = 0;
        while (through.isAfter(position)) {
            if (isStopped()) return false;
            int end = done + Math.min(batchSize, events.size() - done);
            List<StoredEvent> batch = events.subList(done, end);
            Position to = end == events.size() ? through : events.get(end - 1).position();
            try {
                Optional<Position> reached = apply(batch, to);
                if (reached.isEmpty()) return false;
                to = reached.get();
                batchSize = (int) Math.min(2L * batchSize, view.batchSize());
            } catch (Exception | Error failure) {
                if (!parkOrPause(batch, failure)) continue;
                to = batch.get(0).position();
            }
            while (done < end && !events.get(done).position().isAfter(to)) done++;
            position = to;
            eventFailures = 0;
            outageFailures = 0;
            trouble = null;
            onCommit.run();
        }
        return true;
    }

    private Optional<Position> apply(List<StoredEvent> batch, Position to) throws Exception {
        writer.yieldToASuccessor();
        Attempt begun = writer.newAttempt();
        attempt = begun;
        try {
            return writer.apply(position, batch, to, begun);
        } finally {
            attempt = null;
        }
    }

    /** Returns true if the batch was one event, which is now parked. Otherwise it is time to try again. */
    private boolean parkOrPause(List<StoredEvent> batch, Throwable failure) throws InterruptedException {
        // Halving finds the event at fault and commits those before it. It also eases a deadlock or a timeout.
        if (!batch.isEmpty()) batchSize = Math.max(1, batch.size() / 2);
        Blame blame = Failures.blame(failure);
        if (blame == Blame.OUTAGE || batch.isEmpty()) {
            trouble = Failures.describe(failure);
            if (outageFailures++ == 0) LOG.warn("{} retries partition {}: {}", view, partition, trouble);
            Duration pause = view.onFailure().pauseAfter(outageFailures);
            pause(pause.compareTo(LONGEST_OUTAGE_PAUSE) < 0 ? pause : LONGEST_OUTAGE_PAUSE);
            return false;
        }
        trouble = null;
        if (batch.size() > 1) return false;
        if (++eventFailures >= view.onFailure().attempts() && giveUpOn(batch.get(0), failure, blame)) return true;
        pause(view.onFailure().pauseAfter(eventFailures));
        return false;
    }

    /** Parks the event if that is allowed, and says whether it did. Otherwise it records that the partition has stopped. */
    private boolean giveUpOn(StoredEvent event, Throwable failure, Blame blame) {
        String why = Failures.describe(failure);
        try {
            try {
                if (blame == Blame.EVENT && view.onFailure().mostParked() > 0) {
                    if (!writer.park(position, event, why)) return false;
                    LOG.warn("{} has parked the event at position {}", view, event.position(), failure);
                    return true;
                }
            } catch (BlockedException noRoom) {
                why = Failures.describe(noRoom);
            }
            if (eventFailures == view.onFailure().attempts())
                LOG.error("{} has stopped at the event at position {}", view, event.position(), failure);
            writer.recordFailure("The event at position " + event.position() + " keeps failing: " + why);
        } catch (Exception e) {
            trouble = Failures.describe(e);
        }
        return false;
    }

    private void pause(Duration duration) throws InterruptedException {
        boolean unused = stopped.await(duration.toNanos(), NANOSECONDS);
    }

    private boolean isStopped() {
        return stopped.getCount() == 0;
    }
}
