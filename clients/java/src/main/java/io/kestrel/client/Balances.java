package io.kestrel.client;

import io.kestrel.client.transport.Stream;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.TagBalance;
import io.kestrel.protocol.BalanceWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.EventPage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The balances under a prefix as of one head, in the order of their tags' bytes. They are fetched as they are consumed, and from another
 * node if the first fails. It can be iterated once, and blocks. The client's timeout bounds the wait for each page.
 */
public final class Balances implements Iterable<TagBalance>, AutoCloseable {
    private final Feed<List<TagBalance>> feed;
    private final @Nullable Duration pageTimeout;
    private final BalanceBookmark start;
    private Iterator<TagBalance> page;

    /** Waits for the first page, which fixes the head. */
    Balances(Route route, BalanceQuery query, Consistency consistency, Duration timeout) {
        Loop.requireMayBlock();
        query.validate();
        Source source = new Source(route, query, consistency);
        feed = Scan.feedOf(route, source, timeout);
        pageTimeout = route.triesAgain() ? timeout : null;
        try {
            page = Objects.requireNonNull(feed.await(pageTimeout)).iterator();
        } catch (RuntimeException e) {
            feed.close();
            throw e;
        }
        start = Objects.requireNonNull(source.reached);
    }

    /** Subscribe after this to keep them up to date. */
    public Position head() {
        return start.head();
    }

    /** As it was at the head. */
    public Rule rule() {
        return start.rule();
    }

    @Override
    public Iterator<TagBalance> iterator() {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                while (!page.hasNext()) {
                    List<TagBalance> next = feed.await(pageTimeout);
                    if (next == null) return false;
                    page = next.iterator();
                }
                return true;
            }

            @Override
            public TagBalance next() {
                if (!hasNext()) throw new NoSuchElementException();
                return page.next();
            }
        };
    }

    @Override
    public void close() {
        feed.close();
    }

    private static final class Source implements Feed.Source<List<TagBalance>> {
        private final Route route;
        private final BalanceQuery query;
        private final Consistency wanted;
        private final long seenBefore;
        private Consistency consistency;
        private Wire.BalancePage parsed = Wire.BalancePage.getDefaultInstance();
        private volatile @Nullable BalanceBookmark reached;

        Source(Route route, BalanceQuery query, Consistency consistency) {
            this.route = route;
            this.query = query;
            this.wanted = consistency;
            this.seenBefore = route.lastSeen();
            this.consistency = consistency;
        }

        @Override
        public Stream open(Node node, Stream.Listener listener) {
            Stream stream = node.call(StoreGrpc.getBalancesMethod(), null, listener);
            stream.sendOnly(BalanceWire.request(query, consistency, reached, route.history())
                    .toByteArray());
            return stream;
        }

        @Override
        public EventPage parse(byte[] message, int length) throws IOException {
            parsed = Wire.BalancePage.parser().parseFrom(message, 0, length);
            return new EventPage(Matches.counted(0), Position.of(parsed.getHead()), parsed.getHistory());
        }

        @Override
        public List<TagBalance> decode(EventPage message, byte[] bytes, int length) {
            Lineage lineage = route.pin.lineage();
            route.see(parsed.getHead(), parsed.getAppliedTerm());
            BalanceBookmark before = reached;
            if (before == null)
                before = new BalanceBookmark(lineage.handOut(message.reach()), RuleWire.fromWire(parsed.getRule()), "");
            List<TagBalance> rows = new ArrayList<>(parsed.getTagsCount());
            for (int row = 0; row < parsed.getTagsCount(); row++)
                rows.add(BalanceWire.row(parsed, row, position -> lineage.handOut(Position.of(position))));
            reached = rows.isEmpty()
                    ? before
                    : new BalanceBookmark(
                            before.head(),
                            before.rule(),
                            rows.get(rows.size() - 1).tag());
            return rows;
        }

        @Override
        public List<TagBalance> join(List<List<TagBalance>> pages) {
            return pages.stream().flatMap(List::stream).toList();
        }

        @Override
        public boolean keepsUp() {
            return true;
        }

        @Override
        public @Nullable RuntimeException checkPosition() {
            Invalid objection = route.pin.objectionToCalls();
            if (objection != null) return new InvalidRequestException(objection);
            try {
                if (reached == null)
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
