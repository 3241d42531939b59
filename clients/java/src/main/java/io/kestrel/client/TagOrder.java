package io.kestrel.client;

import io.kestrel.protocol.CallOrder;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has a client's appends that share a tag judged in the order of their calls. Each names the unanswered one before it on each of its
 * tags, and the leader keeps to that. So any number can be under way at once. Only the loop uses it.
 *
 * <p>An append is sent only while its predecessors are under way, and not while one of them waits to be sent again.
 */
final class TagOrder {
    private static final long LEAST_LEFT_NANOS = TimeUnit.SECONDS.toNanos(1);

    enum Mode {
        IN_ORDER,
        ANY_ORDER
    }

    /** An unanswered append. */
    final class Place {
        private final AppendCall call;
        private final long number = nextNumber++;
        private final long enteredNanos = System.nanoTime();
        private final List<Link> links = new ArrayList<>();

        /** Of its latest attempt. An append that has left its place names nobody. */
        @Nullable
        CallOrder order;

        /** Its latest attempt had an order, and has not failed. */
        private boolean underWay;

        private boolean held;

        private Place(AppendCall call) {
            this.call = call;
        }

        /** Returns whether it now waits for a predecessor to be sent again, and so needs no turn of its own among the retries. */
        boolean onAttemptFailed() {
            underWay = false;
            held = links.stream().anyMatch(link -> link.before != null && !link.before.place.underWay);
            return held;
        }

        /** After an outage the oldest is always about to expire. If it were sent, none behind it would ever be judged in time. */
        boolean isTooLateToLead() {
            long nowNanos = System.nanoTime();
            return call.deadlineNanos - nowNanos < Math.min(LEAST_LEFT_NANOS, (nowNanos - enteredNanos) / 4)
                    && links.stream().anyMatch(link -> link.after != null);
        }

        /** @param judged if not, the leader would wait for it in vain, so those that name it are sent again */
        void leave(boolean judged) {
            held = false;
            for (Link link : links) {
                if (link.before != null) link.before.after = link.after;
                if (link.after != null) link.after.before = link.before;
                else if (link.before != null) lastOfTag.put(link.tag, link.before);
                else lastOfTag.remove(link.tag);
            }
            wakeSuccessors(!judged);
        }

        private void wakeSuccessors(boolean alsoUnderWay) {
            for (Link link : links) {
                if (link.after != null && (link.after.place.held || (alsoUnderWay && link.after.place.underWay)))
                    wake(link.after.place);
            }
        }
    }

    /** An append's place in the list of one tag. */
    private static final class Link {
        final Place place;
        final String tag;

        @Nullable
        Link before;

        @Nullable
        Link after;

        Link(Place place, String tag) {
            this.place = place;
            this.tag = tag;
        }
    }

    private final Route route;
    private final Map<String, Link> lastOfTag = new HashMap<>();
    private final Queue<Place> woken = new ArrayDeque<>();
    private long nextNumber = new SecureRandom().nextLong();

    TagOrder(Route route) {
        this.route = route;
    }

    void enter(AppendCall call) {
        if (call.mode == Mode.ANY_ORDER) return;
        List<String> tags = new ArrayList<>();
        call.addTagsTo(tags);
        if (tags.isEmpty()) return;
        Place place = new Place(call);
        for (String tag : new LinkedHashSet<>(tags)) {
            Link link = new Link(place, tag);
            link.before = lastOfTag.put(tag, link);
            if (link.before != null) link.before.after = link;
            place.links.add(link);
        }
        call.place = place;
    }

    /** If so, it is dispatched again when its turn may have come. If not, it must be sent now. */
    boolean holds(AppendCall call) {
        Place place = call.place;
        if (place == null) return false;
        Set<Long> predecessors = new LinkedHashSet<>();
        place.held = false;
        for (Link link : place.links) {
            if (link.before == null) continue;
            predecessors.add(link.before.place.number);
            place.held = !link.before.place.underWay || predecessors.size() > CallOrder.MOST_PREDECESSORS;
            if (place.held) return true;
        }
        place.order = CallOrder.of(place.number, List.copyOf(predecessors));
        place.underWay = true;
        place.wakeSuccessors(false);
        return false;
    }

    private void wake(Place place) {
        place.held = false;
        place.underWay = false;
        if (woken.isEmpty()) route.loop.later(this::dispatchWoken);
        woken.add(place);
    }

    private void dispatchWoken() {
        while (!woken.isEmpty()) {
            AppendCall call = woken.remove().call;
            if (!call.isDone()) route.dispatch(call);
        }
    }
}
