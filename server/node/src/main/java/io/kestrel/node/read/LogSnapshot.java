package io.kestrel.node.read;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.read.DroppedEntries;
import io.kestrel.log.read.Stretch;
import io.kestrel.model.Delivery;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.node.api.Snapshot;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

record LogSnapshot(IndexView view, AppliedLog applied, FairPool pool, Failures failures) implements Snapshot {
    private static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** For reading a page's events. A full page takes a fraction of this if they lie together. */
    private static final long PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** The same after a long search, since the matches that are not read must be searched for again. */
    private static final long SEARCHED_PAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Each end of a range takes one, or two if it lies between stretches. */
    private static final int MOST_FETCHES_FOR_TIMES = 4;

    private static final long PAUSE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

    @Override
    public Position head() {
        return Position.of(view.head());
    }

    @Override
    public Selection locate(Selection selection, Subscription.PageGate gate) {
        if (selection.times().isAlways()) return selection;
        var located = new AtomicReference<>(selection);
        try {
            inGate(
                    onFetch -> gate.read(() -> {
                        located.set(reader(PAGE_NANOS).with(onFetch).locate(selection));
                        return Matches.counted(0);
                    }),
                    MOST_FETCHES_FOR_TIMES);
        } catch (RuntimeException failure) {
            throw failures.explain(failure);
        }
        return Objects.requireNonNull(located.get());
    }

    @Override
    public Matches select(Selection selection) {
        return select(selection, Supplier::get);
    }

    @Override
    public Matches select(Selection selection, Subscription.PageGate gate) {
        return search(selection, gate, Long.MAX_VALUE).matches();
    }

    @Override
    public Page search(Selection selection, Subscription.PageGate gate) {
        return search(selection, gate, PAUSE_AFTER_NANOS);
    }

    /** A subscription's next page. A long search stops when progress is due, since a client takes silence for a dead node. */
    Delivery deliveryAfter(Position after, Query query, Subscription.PageGate gate, long dueNanos) {
        Selection rest = Selection.events(query).after(after);
        try {
            try {
                return delivery(quickly(rest, gate), view.head());
            } catch (OutOfTimeException _) {
                BackgroundScan walk = new BackgroundScan(view, rest, pool, gate::requireOpen);
                long[] positions = walk.positionsUntil(dueNanos);
                return delivery(searchedPage(rest, positions, false, gate), walk.searchedThrough());
            }
        } catch (RuntimeException failure) {
            throw failures.explain(failure);
        }
    }

    private static Delivery delivery(Matches page, long searchedThrough) {
        return new Delivery(
                page.events(), page.truncated() ? page.events().getLast().position() : Position.of(searchedThrough));
    }

    /** It does not end where a small replica has to fetch, since that would waste the search. */
    private Matches searchedPage(
            Selection selection, long[] positions, boolean lastIsBeyond, Subscription.PageGate gate) {
        if (positions.length > 0
                && applied.fetch(positions, 0, positions.length) instanceof CompletableFuture<Stretch> fetch)
            DroppedEntries.await(fetch);
        return gate.read(() -> reader(SEARCHED_PAGE_NANOS).page(selection, positions, lastIsBeyond));
    }

    /** A small replica waits for a fetch outside the gate, where it holds up no other stream. */
    private static Matches inGate(Function<PageReader.OnFetch, Matches> read, int mostFetches) {
        for (int fetches = 0; fetches < mostFetches; fetches++) {
            try {
                return read.apply(PageReader.OnFetch.NEVER_WAIT);
            } catch (FetchPendingException pending) {
                pending.await();
            }
        }
        return read.apply(PageReader.OnFetch.END_PAGE);
    }

    private Matches quickly(Selection selection, Subscription.PageGate gate) {
        return inGate(onFetch -> quickly(selection, gate, onFetch), 1);
    }

    /** Gives up as soon as the walk turns out long, since it is on a thread that every stream shares. */
    private Matches quickly(Selection selection, Subscription.PageGate gate, PageReader.OnFetch onFetch) {
        Runnable giveUp = () -> {
            throw new OutOfTimeException();
        };
        return gate.read(() -> TimeLimit.until(
                System.nanoTime() + QUICK_NANOS,
                giveUp,
                () -> gate.takesBlocks()
                        ? reader(PAGE_NANOS).with(onFetch).selectBlocks(selection)
                        : reader(PAGE_NANOS).with(onFetch).select(selection)));
    }

    private Page search(Selection asked, Subscription.PageGate gate, long mostNanos) {
        Selection selection = locate(asked, gate);
        try {
            try {
                return new Page(quickly(selection, gate), null);
            } catch (OutOfTimeException _) {
                BackgroundScan walk = new BackgroundScan(view, selection, pool, gate::requireOpen);
                if (selection.mode() == Selection.Mode.COUNT) return new Page(Matches.counted(walk.count()), null);
                long[] positions = walk.positionsUntil(System.nanoTime() + mostNanos);
                Matches page = searchedPage(selection, positions, walk.isFull(), gate);
                return new Page(page, page.truncated() ? null : walk.pausedAt());
            }
        } catch (RuntimeException failure) {
            throw failures.explain(failure);
        }
    }

    private PageReader reader(long mostNanos) {
        return PageReader.ofStream(view, applied, mostNanos);
    }
}
