package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Snapshot;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.config.NodeSize;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.FairPool;
import io.kestrel.node.work.FairThreads;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two busy tags that seldom meet cost a step for each event to intersect, though all of them are in memory. */
class ExpensiveQueryTest {
    private static final Query BOTH = Query.tagged("odd", "even");
    private static final int MEETINGS = 20;

    private ScriptedNode node;

    @BeforeEach
    void start(@TempDir Path folder) {
        node = new ScriptedNode(folder, NodeSize.of(1L << 30, 2)).committingAtOnce();
        List<Event> events = IntStream.range(0, 10_000)
                .mapToObj(i -> i == 0 ? Event.of("Met", "odd", "even") : Event.of("Seen", i % 2 == 0 ? "even" : "odd"))
                .toList();
        for (int i = 0; i < MEETINGS; i++) node.commit(Append.of(events));
        assertThat(node.read(Selection.count(BOTH)).first().count()).isEqualTo(MEETINGS);
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void anExpensiveConditionLeavesTheCallersThreadAndIsStillCountedExactly() {
        assertThat(node.send(tolerating(MEETINGS - 1)).join()).isInstanceOf(Conflict.class);

        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long beforeWalk = threads.getCurrentThreadCpuTime();
        for (int i = 0; i < 100; i++) node.node.state().indexed().view().count(BOTH, 0, Long.MAX_VALUE);
        long beforeSend = threads.getCurrentThreadCpuTime();
        CompletableFuture<AppendResult> answer = node.send(tolerating(MEETINGS));
        long afterSend = threads.getCurrentThreadCpuTime();

        assertThat(afterSend - beforeSend)
                .as("work left on the caller's thread")
                .isLessThan((beforeSend - beforeWalk) / 4);
        assertThat(answer.join()).isInstanceOf(Committed.class);
    }

    @Test
    void whatACostlyLoserLostToIsNotLookedIntoWhileOtherLosersWait() {
        Query costly = new Query(Collections.nCopies(1000, BOTH.items().getFirst()));

        assertThat(node.send(Append.of(Event.of("Sold")).onlyIf(Clause.noneEver(costly)))
                        .join())
                .isInstanceOf(Conflict.class);

        assertThat(node.store().status().details()).containsEntry("hottestTags", List.of());
    }

    @Test
    void aCrowdOfConditionsThatEachOutlastTheirDeadlineAllSettleAndAreCountedExactly() {
        List<CompletableFuture<AppendResult>> crowd = IntStream.range(0, 4)
                .mapToObj(client -> resendUntilSettled(tolerating(MEETINGS - client % 2), client))
                .toList();

        assertThat(crowd.stream().map(answer -> answer.join().getClass().getSimpleName()))
                .containsExactly("Committed", "Conflict", "Committed", "Conflict");
    }

    @Test
    void aWalkEndsAtItsDeadline() {
        Read read = new Read(Collections.nCopies(1000, Selection.count(BOTH)), Consistency.ANY);
        assertThatThrownBy(node.store().read(read, Caller.within(1, Duration.ofMillis(20)))::join)
                .hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void endlessWalksFromManyConnectionsLeaveThreadsForOthers() {
        IndexView view = node.node.state().indexed().view();
        AtomicBoolean enough = new AtomicBoolean();
        Supplier<Long> walk = () -> {
            while (!enough.get()) view.count(BOTH, 0, Long.MAX_VALUE);
            return view.count(BOTH, 0, Long.MAX_VALUE);
        };
        try (FairPool pool = new FairThreads("test", 2, new Failures(_ -> {}))) {
            List<CompletableFuture<Long>> walks = IntStream.range(0, 3)
                    .mapToObj(client -> pool.submit(Caller.within(client, Duration.ofHours(1)), walk))
                    .toList();

            assertThat(pool.submit(Caller.within(3, Duration.ofHours(1)), () -> "answered"))
                    .succeedsWithin(Duration.ofSeconds(60));

            enough.set(true);
            assertThat(walks).allSatisfy(count -> assertThat(count.join()).isEqualTo(MEETINGS));
        } finally {
            enough.set(true);
        }
    }

    @Test
    void aLongWalkIsBegunOnceAndHoldsNoThreadThatItsOwnSenderNeeds() {
        IndexView view = node.node.state().indexed().view();
        Caller caller = Caller.within(1, Duration.ofHours(1));
        var enough = new AtomicBoolean();
        var begun = new AtomicInteger();
        Supplier<Long> walk = () -> {
            begun.incrementAndGet();
            while (!enough.get()) view.count(BOTH, 0, Long.MAX_VALUE);
            return view.count(BOTH, 0, Long.MAX_VALUE);
        };
        try (FairPool pool = new FairThreads("test", 1, new Failures(_ -> {}))) {
            CompletableFuture<Long> count = pool.submit(caller, walk);

            assertThat(pool.submit(caller, () -> "answered")).succeedsWithin(Duration.ofSeconds(60));

            enough.set(true);
            assertThat(count.join()).isEqualTo(MEETINGS);
            assertThat(begun).hasValue(1);
        } finally {
            enough.set(true);
        }
    }

    @Test
    void aStreamSearchesOutsideItsGateAndStillFindsExactlyWhatMatches() {
        Snapshot snapshot =
                node.store().snapshot(Consistency.FRESH, ScriptedNode.caller()).join();
        Selection all = Selection.events(BOTH);
        for (Selection selection : List.of(
                all, all.backwards().limit(2), all.after(Position.of(170_001)).limit(2), all.limit(0))) {
            var cheap = new Selection(
                    Query.ofTypes("Met"), selection.after(), selection.before(), selection.mode(), selection.limit());
            assertThat(inStretches(snapshot, selection))
                    .isEqualTo(node.read(cheap).first());
        }
        assertThat(snapshot.select(Selection.count(BOTH), outOfTimeAtFirst()).count())
                .isEqualTo(MEETINGS);
    }

    @Test
    void theSearchOfAStreamEndsWhenItsReaderHasGone() {
        // A thousand pairs of busy tags that never meet, so the search would take a hundred million steps.
        List<Event> pair = Stream.of("left", "right")
                .map(side -> Event.of(
                        "Seen", IntStream.range(0, 32).mapToObj(i -> side + i).toArray(String[]::new)))
                .toList();
        Append alternating = Append.of(
                IntStream.range(0, 10_000).mapToObj(i -> pair.get(i % 2)).toList());
        for (int i = 0; i < 10; i++) node.commit(alternating.withKey("batch-" + i));
        node.read(Selection.count(Query.ALL));
        List<Query.Item> items = IntStream.range(0, 1000)
                .mapToObj(i -> new Query.Item(List.of(), List.of("left" + i / 32, "right" + i % 32)))
                .toList();
        Subscription.PageGate gone = new Subscription.PageGate() {
            @Override
            public Matches read(Supplier<Matches> page) {
                throw new OutOfTimeException();
            }

            @Override
            public void requireOpen() {
                throw new UnavailableException("the reader has gone", Duration.ZERO);
            }
        };
        try (Subscription subscription = node.store()
                .subscribe(new Query(items), Position.START, ScriptedNode.caller())
                .join()) {
            assertThatThrownBy(() -> subscription.next(gone)).hasMessageContaining("the reader has gone");
        }
    }

    /** A client takes silence for a dead node, and would begin the same search again and again on others. */
    @Test
    void aSubscriptionReportsItsProgressDuringALongSearch() {
        Position head = node.read(Selection.count(Query.ALL)).head();
        Subscription.PageGate slow = new Subscription.PageGate() {
            private boolean inStretches;

            @Override
            public Matches read(Supplier<Matches> page) {
                inStretches = !inStretches;
                if (inStretches) throw new OutOfTimeException();
                return page.get();
            }

            @Override
            public void requireOpen() {
                LockSupport.parkNanos(250_000_000);
            }
        };
        try (Subscription subscription = node.store()
                .subscribe(BOTH, Position.of(1), ScriptedNode.caller())
                .join()) {
            Delivery first = subscription.next(slow);
            assertThat(first.through().value()).isBetween(2L, 20_000L);

            List<StoredEvent> events = new ArrayList<>(first.events());
            for (Position through = first.through(); head.isAfter(through); ) {
                Delivery next = subscription.next(outOfTimeAtFirst());
                events.addAll(next.events());
                through = next.through();
            }
            assertThat(events)
                    .isEqualTo(List.copyOf(node.read(Selection.events(BOTH).after(Position.of(1)))
                            .first()
                            .events()));
        }
    }

    @Test
    void aLongSearchOfAScanPausesWhereItCanBeCarriedOn() {
        Snapshot snapshot =
                node.store().snapshot(Consistency.FRESH, ScriptedNode.caller()).join();
        for (Selection selection :
                List.of(Selection.events(BOTH), Selection.events(BOTH).backwards())) {
            Subscription.PageGate atFirst = outOfTimeAtFirst();
            Snapshot.Page first = snapshot.search(selection, new Subscription.PageGate() {
                @Override
                public Matches read(Supplier<Matches> page) {
                    return atFirst.read(page);
                }

                @Override
                public void requireOpen() {
                    LockSupport.parkNanos(400_000_000);
                }
            });

            List<StoredEvent> events = new ArrayList<>(first.matches().events());
            events.addAll(node.read(selection.beyond(Objects.requireNonNull(first.searchedTo())))
                    .first()
                    .events());
            assertThat(events)
                    .isEqualTo(List.copyOf(node.read(selection).first().events()));
        }
    }

    /** Gives the last answer if that takes too long. */
    private CompletableFuture<AppendResult> resendUntilSettled(Append append, int client) {
        Caller patience = ScriptedNode.caller();
        Supplier<AppendResult> resend = () -> {
            AppendResult answer;
            do {
                answer = node.store()
                        .append(Group.of(append), Caller.within(client, Duration.ofMillis(30)))
                        .join()
                        .getFirst();
            } while ((answer instanceof Refused || answer instanceof Unknown) && patience.nanosLeft() > 0);
            return answer;
        };
        return CompletableFuture.supplyAsync(resend, Thread.ofPlatform()::start);
    }

    /** All pages together. */
    private static Matches inStretches(Snapshot snapshot, Selection selection) {
        List<StoredEvent> events = new ArrayList<>();
        for (Selection rest = selection; ; ) {
            Matches page = snapshot.select(rest, outOfTimeAtFirst());
            events.addAll(page.events());
            if (!page.truncated() || events.size() == selection.limit()) return Matches.of(events, page.truncated());
            Position last = events.getLast().position();
            rest = (rest.mode() == Selection.Mode.BACKWARDS ? rest.before(last) : rest.after(last))
                    .limit(selection.limit() - events.size());
        }
    }

    private static Subscription.PageGate outOfTimeAtFirst() {
        AtomicBoolean first = new AtomicBoolean(true);
        return page -> {
            if (first.getAndSet(false)) throw new OutOfTimeException();
            return page.get();
        };
    }

    private static Append tolerating(long meetings) {
        return Append.of(Event.of("Sold"))
                .onlyIf(new Condition(Collections.nCopies(100, new Clause(BOTH, Position.of(0), meetings))));
    }
}
