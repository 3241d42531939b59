package io.kestrel.client;

import io.kestrel.client.transport.Stream;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.direct.AppliedTerm;
import io.kestrel.protocol.direct.EventPage;
import io.kestrel.protocol.direct.EventReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A read of any length, as of one head, fetched as it is consumed. It can be iterated once, and blocks. The client's timeout bounds the wait for each page. */
public final class Scan implements Iterable<StoredEvent>, AutoCloseable {
    private static final int IDLE_TIMEOUT_TICKS = Loop.ticksIn(3_000);
    private static final int SINGLE_NODE_IDLE_TIMEOUT_TICKS = Loop.ticksIn(60_000);

    private final Feed<Matches> feed;
    private final @Nullable Duration pageTimeout;
    private final Position head;
    private Matches page;
    private int index;

    /** Waits for the first page, which fixes the head. */
    Scan(Route route, Selection selection, Consistency consistency, Duration timeout) {
        Loop.requireMayBlock();
        Limits.validate(selection.query());
        if (!selection.mode().returnsEvents())
            throw new IllegalArgumentException("a count, a sum or the newest match is read, not scanned");
        Source source = new Source(route, selection, consistency);
        feed = feedOf(route, source, timeout);
        pageTimeout = route.triesAgain() ? timeout : null;
        try {
            page = Objects.requireNonNull(feed.await(pageTimeout));
        } catch (RuntimeException e) {
            feed.close();
            throw e;
        }
        head = Objects.requireNonNull(source.head);
    }

    static <T> Feed<T> feedOf(Route route, Feed.Source<T> source, Duration timeout) {
        return new Feed<>(
                route, source, route.triesAgain() ? IDLE_TIMEOUT_TICKS : SINGLE_NODE_IDLE_TIMEOUT_TICKS, timeout);
    }

    public Position head() {
        return head;
    }

    /** Once every event has been taken: whether the selection's limit left some out, so that the head is no safe {@code after}. */
    public boolean truncated() {
        return page.truncated();
    }

    @Override
    public Iterator<StoredEvent> iterator() {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                while (index == page.events().size()) {
                    Matches next = feed.await(pageTimeout);
                    if (next == null) return false;
                    page = next;
                    index = 0;
                }
                return true;
            }

            @Override
            public StoredEvent next() {
                if (!hasNext()) throw new NoSuchElementException();
                return page.events().get(index++);
            }
        };
    }

    @Override
    public void close() {
        feed.close();
    }

    private static final class Source implements Feed.Source<Matches> {
        private final Route route;
        private final Selection given;
        private final Consistency wanted;
        private final long seenBefore;
        private Selection rest;
        private Consistency consistency;
        private volatile @Nullable Position head;

        Source(Route route, Selection selection, Consistency consistency) {
            this.route = route;
            this.given = selection;
            this.wanted = consistency;
            this.seenBefore = route.lastSeen();
            this.rest = selection;
            this.consistency = consistency;
        }

        @Override
        public Stream open(Node node, Stream.Listener listener) {
            Stream stream = node.call(StoreGrpc.getScanMethod(), null, listener);
            stream.sendOnly(ToWire.scan(rest, consistency, route.history()).toByteArray());
            return stream;
        }

        @Override
        public EventPage parse(byte[] message, int length) throws IOException {
            return EventReader.page(message, length);
        }

        @Override
        public Matches decode(EventPage message, byte[] bytes, int length) throws IOException {
            Lineage lineage = route.pin.lineage();
            Position fixed = Objects.requireNonNullElse(head, lineage.handOut(message.reach()));
            head = fixed;
            route.see(fixed.value(), AppliedTerm.in(bytes, length));
            Matches matches = message.matches();
            rest = WholeReads.rest(rest, matches.events(), fixed);
            if (message.searchedTo() > 0) rest = rest.beyond(Position.of(message.searchedTo()));
            consistency = Consistency.atLeast(fixed);
            return Handouts.of(lineage, matches);
        }

        @Override
        public Matches join(List<Matches> pages) {
            List<StoredEvent> events = new ArrayList<>();
            for (Matches page : pages) events.addAll(page.events());
            return Matches.of(events, pages.get(pages.size() - 1).truncated());
        }

        @Override
        public boolean keepsUp() {
            return true;
        }

        @Override
        public @Nullable RuntimeException checkPosition() {
            Invalid objection = route.pin.objectionToCalls();
            if (objection != null) return new InvalidRequestException(objection);
            // From the first page on, the client has seen its positions itself.
            if (head != null) return null;
            try {
                rest = GivenPositions.in(route.pin.lineage(), given);
                consistency = Route.notGoingBack(GivenPositions.in(route.pin.lineage(), wanted), seenBefore);
                return null;
            } catch (InvalidRequestException lost) {
                return lost;
            }
        }

        @Override
        public boolean isFinite() {
            return true;
        }
    }
}
