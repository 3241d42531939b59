package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Event;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An append, timed until a live subscription through the same interface has delivered it. The calls of a batch share a
 * tag and a subscription. An answer is the append's last position, and the {@link Digest} of what was delivered there.
 */
final class Following implements Operation<Following.Echo> {
    record Echo(Feed feed, List<Event> events) implements Call {
        @Override
        public String make(Caller caller) {
            feed.open(caller);
            long last = caller.append(events);
            return last + " " + feed.await(last, events.size());
        }

        @Override
        public Map<String, Object> toJson() {
            Map<String, Object> json = new HashMap<>(HttpBodies.events(events));
            json.put("tag", feed.tag);
            json.put("after", feed.after);
            return json;
        }
    }

    /** One batch's subscription, which ends when it has delivered all of the batch's events. */
    static final class Feed {
        private static final Duration LONGEST_BATCH = Duration.ofHours(1);

        private final String tag;
        private final long after;
        private final Map<Long, CompletableFuture<StoredEvent>> arrivals = new ConcurrentHashMap<>();
        private final AtomicInteger toCome = new AtomicInteger();
        private boolean opened;
        private long reached;
        private volatile boolean inOrder = true;

        private Feed(String tag, long after) {
            this.tag = tag;
            this.after = after;
        }

        private synchronized void open(Caller caller) {
            if (opened) return;
            opened = true;
            Thread.startVirtualThread(() -> caller.subscribe(tag, after, LONGEST_BATCH, this::arrived));
        }

        private boolean arrived(StoredEvent event) {
            if (event.position().value() <= reached) inOrder = false;
            reached = event.position().value();
            arrival(reached).complete(event);
            return toCome.decrementAndGet() > 0;
        }

        private String await(long last, int count) {
            arrival(last).orTimeout(Call.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
            List<StoredEvent> events = new ArrayList<>();
            for (long position = last - count + 1; position <= last; position++) {
                CompletableFuture<StoredEvent> arrival = arrivals.remove(position);
                if (arrival != null && arrival.isDone()) events.add(arrival.join());
            }
            return inOrder ? Digest.of(events) : "out of order";
        }

        private CompletableFuture<StoredEvent> arrival(long position) {
            return arrivals.computeIfAbsent(position, _ -> new CompletableFuture<>());
        }
    }

    private final Inputs inputs;
    private final Ledger ledger;
    private @Nullable Feed feed;
    private int batches;

    Following(Inputs inputs, Ledger ledger) {
        this.inputs = inputs;
        this.ledger = ledger;
    }

    @Override
    public String name() {
        return "follow";
    }

    @Override
    public Echo next() {
        if (feed == null) feed = new Feed("feed:" + batches++, ledger.highestAcknowledged());
        List<Event> events = inputs.append(feed.tag);
        feed.toCome.addAndGet(events.size());
        return new Echo(feed, events);
    }

    @Override
    public void check(List<Echo> calls, List<Answer> answers) {
        feed = null;
        for (int i = 0; i < calls.size(); i++) {
            List<Event> events = calls.get(i).events;
            String value = answers.get(i).value();
            if (value == null) {
                ledger.inDoubt(events);
                continue;
            }
            long last = Long.parseLong(value, 0, value.indexOf(' '), 10);
            Appending.acknowledge(ledger, events, last);
            String expected = last + " " + Digest.of(events, last);
            if (!value.equals(expected))
                ledger.wrongAnswer("a live subscription gave '%s', not '%s'".formatted(value, expected));
        }
    }
}
