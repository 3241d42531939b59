package io.kestrel.lab.torture.load;

import io.kestrel.client.NodeHandle;
import io.kestrel.client.Subscription;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/** All the clients of one run. Each errand has a virtual thread, and is started whether or not others are stuck. */
public final class Workload implements AutoCloseable {
    /** Beyond this many errands a second, more varied ones would only conflict; the rest are plain purchases. */
    private static final int MOST_VARIED_RATE = 1_500;

    private static final int RUSHES_PER_SECOND = 2;

    /** Longer than a client rests before it sends again. */
    private static final Duration QUIET = Duration.ofMillis(600);

    private static final Duration TIME_TO_FALL_QUIET = Duration.ofSeconds(8);

    private static final int CORES = Runtime.getRuntime().availableProcessors();

    /**
     * Enough that no carrier thread ever lacks work. An HTTP call passes through that queue four times, so on a small machine a
     * long one would add seconds to the time that is charged to the node.
     */
    private static final int MOST_WAITING_TO_RUN = CORES < 8 ? 32 * CORES : 1_000;

    private static final VirtualThreadSchedulerMXBean SCHEDULER =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

    private final HistoryWriter history;
    private final Doors doors;
    private final Calls calls;
    private final Vocabulary words = new Vocabulary();
    private final Readers readers;
    private final Buyers buyers;
    /** For the harness's own thread only. */
    private final Dice dice;

    private final List<Subscriber> subscribers = new ArrayList<>();
    private final List<ConsumerLoad> consumers = new ArrayList<>();
    private final AtomicInteger workersUnderWay = new AtomicInteger();
    private volatile boolean consuming = true;
    private @Nullable Quotas quotas;
    private @Nullable Cards cards;
    private final List<Subscription> neverRead = new ArrayList<>();
    private final AtomicInteger errandsUnderWay = new AtomicInteger();
    private final AtomicInteger subscribersUnderWay = new AtomicInteger();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final LongAdder errandsDue = new LongAdder();
    private final LongAdder errandsStarted = new LongAdder();
    private final LongAdder errandsHeldBack = new LongAdder();
    private volatile boolean running = true;
    private volatile boolean lulled;

    public Workload(List<Target> targets, Keyring keys, int rate, HistoryWriter history, Dice dice) {
        this.history = history;
        this.dice = dice;
        doors = new Doors(
                targets,
                keys,
                Math.clamp(rate / 15_000, 2, 8),
                what -> history.observe(Promise.INVALID_IS_TRUE, false, what));
        calls = new Calls(doors, history);
        readers = new Readers(doors, calls, words);
        buyers = new Buyers(doors, calls, words, readers);
    }

    /** @param rate appending errands a second */
    public void start(int rate, long earlierEvents) {
        int varied = Math.min(rate, MOST_VARIED_RATE);
        pace(varied, buyers::anyErrand);
        pace(varied / 2, readers::anyErrand);
        if (rate > varied) pace(rate - varied, buyers::buyAFreeSeat);
        Dice stormDice = dice.split();
        spawn(errandsUnderWay, () -> raiseStorms(Math.clamp(rate / 4, 20, 2_000), stormDice));

        int nodes = doors.nodes().size();
        for (int i = 0; i < 2 * nodes + 2; i++) {
            Query query = i < 2 ? Query.ALL : words.anyQuery(dice);
            var subscriber =
                    new Subscriber(doors, history, query, Position.of(earlierEvents), i % 3 == 0, dice.split());
            subscribers.add(subscriber);
            spawn(subscribersUnderWay, subscriber::run);
        }
        for (String node : doors.nodes())
            neverRead.add(doors.to(node, dice).handle().subscribe(Query.ALL, Position.START));
        quotas = new Quotas(doors, calls, words, readers, history);
        pace(varied / 4, quotas::anyErrand);
        if (rate > 0) quotas.admins(this::goesOn, dice).forEach(admin -> spawn(errandsUnderWay, admin));
        pace(RUSHES_PER_SECOND, quotas::rushALimit);
        pace(varied / 8, new Holds(calls, words, history)::raceAnExpiry);
        cards = new Cards(doors, calls, words, readers, history);
        chargeCards(varied / 8, cards);
        startConsumers(earlierEvents);
        if (rate > 0) fillHalls(varied / 10, new Halls(doors, calls, words, history));
    }

    private void fillHalls(int perSecond, Halls halls) {
        Dice adminDice = dice.split();
        spawn(errandsUnderWay, () -> halls.open(this::goesOn, adminDice));
        pace(perSecond, halls::anyErrand);
    }

    private void chargeCards(int perSecond, Cards cards) {
        Dice adminDice = dice.split();
        spawn(errandsUnderWay, () -> cards.setTheRule(adminDice));
        pace(perSecond, cards::anyErrand);
        pace(RUSHES_PER_SECOND, cards::rushACard);
    }

    private void startConsumers(long after) {
        for (boolean strict : new boolean[] {false, true})
            consumers.add(new ConsumerLoad(doors, calls, words, history, after, strict));
        for (ConsumerLoad consumer : consumers)
            consumer.tasks(this::goesOn, () -> consuming, dice).forEach(task -> spawn(workersUnderWay, task));
        Patience.within(Duration.ofMinutes(1), () -> consumers.stream().allMatch(ConsumerLoad::isUnderWay));
    }

    /** Their workers append too, so this comes before the calls are given up. */
    private void awaitConsumers(Duration limit) {
        long end = calls.highestSeen();
        Patience.within(limit, () -> consumers.stream().allMatch(consumer -> consumer.settledThrough() >= end));
        consuming = false;
        Patience.within(limit, () -> workersUnderWay.get() == 0);
        consumers.forEach(consumer -> consumer.record(end));
    }

    /** The log must have stopped growing before it is read. A status is a moment old. */
    private void awaitFollowUps(Duration limit) {
        Patience.pause(QUIET);
        boolean over = Patience.within(
                limit,
                () -> doors.nodes().stream()
                        .anyMatch(node -> handle(node)
                                .status(Calls.TIMEOUT)
                                .handle((status, _) -> status != null
                                        && status.role() == NodeStatus.Role.LEADER
                                        && Holds.areOver(status))
                                .join()));
        history.observe(Promise.FOLLOW_UPS_END, over, "no leader reported the end of all follow-ups after the load");
    }

    public void add(Target target) {
        doors.add(target);
    }

    public void remove(String node) {
        doors.remove(node);
    }

    public List<String> nodes() {
        return doors.nodes();
    }

    public long commits() {
        return calls.commits();
    }

    /**
     * Returns just after an append that is sent from now on has been acknowledged, when an answer given too early would be
     * lost, or after ten seconds with none. The late answer to an earlier append would not do: it may be synced by now.
     */
    public void awaitNextCommit() {
        long since = history.now();
        long deadline = System.nanoTime() + Duration.ofSeconds(10).toNanos();
        while (!calls.hasCommittedOneSentAfter(since) && System.nanoTime() - deadline < 0)
            LockSupport.parkNanos(200_000);
    }

    /** No errand is due until it is closed. Returns once those under way seem to have ended, or have had time to. */
    public Lull lull() {
        lulled = true;
        Patience.within(TIME_TO_FALL_QUIET, () -> {
            long attempts = calls.attempts();
            Patience.pause(QUIET);
            return calls.attempts() == attempts;
        });
        return new Lull(doors, calls, words, dice.split(), task -> spawn(errandsUnderWay, task), () -> lulled = false);
    }

    public Probes probes() {
        return new Probes(doors, calls, words, task -> spawn(errandsUnderWay, task));
    }

    /** How much of the load was really offered, once it has settled. */
    public Fact.Offered offered() {
        return new Fact.Offered(errandsDue.sum(), errandsStarted.sum(), errandsHeldBack.sum());
    }

    /** For membership changes and other things that are no part of the history. */
    public NodeHandle handle(String node) {
        return doors.to(node, new Dice(0)).handle();
    }

    /** Whether a new append through this node is acknowledged. If it is not, it is settled in the background. */
    public boolean commitsThrough(String node) {
        Dice own = dice.split();
        var exchange = new Exchange(words.append(own, List.of(words.anyEvent(own))));
        boolean committed = calls.attempt(exchange, doors.to(node, own), Calls.TIMEOUT);
        spawn(errandsUnderWay, () -> {
            calls.settle(exchange, own);
            calls.record(exchange);
        });
        return committed;
    }

    /** The head of a fresh read from this node, if it answers. */
    public Optional<Position> freshHead(String node) {
        return calls.read(doors.to(node, dice), Read.of(Selection.latest(Query.ALL)))
                .map(ReadResult::head);
    }

    /**
     * Gives each node the calls that the load draws so seldom that a short round may have none. They settle with the load, and
     * draw from none of the round's dice.
     */
    public void makeRareCalls(boolean indexesAreTiny) {
        if (indexesAreTiny) spawn(errandsUnderWay, probes()::followSalesIntoTheFiles);
        if (cards instanceof Cards charged) spawn(errandsUnderWay, () -> charged.overdrawInAGroup(new Dice(0)));
        for (Door door : doors.overHttp()) spawn(errandsUnderWay, () -> probes().sendAGroup(door, new Dice(0)));
        if (!(quotas instanceof Quotas started)) return;
        for (String node : doors.nodes()) spawn(errandsUnderWay, () -> started.overdrawANewRule(node, new Dice(0)));
        spawn(errandsUnderWay, () -> started.overdrawInAGroup(new Dice(0)));
    }

    /** Starts nothing new, and gives all that is under way this long to get a final answer. */
    public void settle(Duration limit) {
        running = false;
        boolean settled = Patience.within(limit, () -> errandsUnderWay.get() == 0);
        history.observe(
                Promise.EVERY_CALL_SETTLES,
                settled,
                errandsUnderWay + " errands had not ended " + limit.toSeconds() + " s after the load");
        awaitConsumers(limit);
        calls.giveUp();
        Patience.within(limit, () -> errandsUnderWay.get() + workersUnderWay.get() == 0);
        calls.recordRemembered();
        history.record(offered());
        awaitFollowUps(limit);
    }

    public void awaitSubscribers(Duration limit) {
        long end = calls.highestSeen();
        Patience.within(limit, () -> subscribers.stream().allMatch(subscriber -> subscriber.through() >= end));
        for (Subscriber subscriber : subscribers) {
            history.observe(
                    Promise.SUBSCRIBERS_KEEP_UP,
                    subscriber.through() >= end,
                    "a subscriber stayed at " + subscriber.through() + " of " + end);
            subscriber.stop();
        }
        neverRead.forEach(Subscription::close);
        Patience.within(limit, () -> subscribersUnderWay.get() == 0);
    }

    /** Records the log to judge by, from the first node that serves each part of it, and a digest of each node's own. */
    public void recordLogs(Duration limit) {
        var recorded = new AtomicLong();
        for (String node : doors.nodes()) {
            var log = new LogReader(doors.to(node, dice), event -> {
                if (event.position() <= recorded.get()) return;
                history.record(event);
                recorded.set(event.position());
            });
            boolean whole = log.readToFreshHead(limit);
            history.observe(
                    Promise.LOGS_ARE_IDENTICAL, whole, node + " did not serve its whole log: " + log.lastFailure());
            if (whole) history.record(log.copy());
        }
    }

    /** Throws if the harness itself went wrong, since the history would then have holes. */
    @Override
    public void close() {
        running = false;
        calls.giveUp();
        consuming = false;
        subscribers.forEach(Subscriber::stop);
        doors.close();
        if (failure.get() != null) throw new IllegalStateException("a client of the run failed", failure.get());
    }

    private void pace(int perSecond, Consumer<Dice> errand) {
        Dice source = dice.split();
        // Enough for every errand to sit out a timeout, yet a bound while nothing is answered.
        var room = new Semaphore(Math.clamp(3L * perSecond, 100, 50_000));
        errandsUnderWay.incrementAndGet();
        Thread.ofPlatform().daemon().name("pacer").start(() -> {
            long started = 0;
            long due = 0;
            for (long origin = System.nanoTime(); running; LockSupport.parkNanos(500_000)) {
                if (lulled) origin += sitOutLull();
                due = (System.nanoTime() - origin) / 1_000 * perSecond / 1_000_000;
                for (; started < due && !isBehindWithItsOwnWork(); started++) {
                    if (!room.tryAcquire()) continue;
                    errandsStarted.increment();
                    Dice own = source.split();
                    spawn(errandsUnderWay, () -> {
                        errand.accept(own);
                        room.release();
                    });
                }
            }
            errandsDue.add(due);
            errandsHeldBack.add(due - started);
            errandsUnderWay.decrementAndGet();
        });
    }

    /**
     * An errand that is due then starts late, as it would anyway. Waiting in the scheduler's queue instead, it would hold up
     * those whose answers have come and who have yet to note the time, and the store would be charged for that.
     */
    private static boolean isBehindWithItsOwnWork() {
        return SCHEDULER.getQueuedVirtualThreadCount() > MOST_WAITING_TO_RUN;
    }

    private boolean goesOn() {
        sitOutLull();
        return running;
    }

    /** Returns how many nanoseconds that took. */
    private long sitOutLull() {
        long began = System.nanoTime();
        while (lulled && running) Patience.pause(Duration.ofMillis(5));
        return System.nanoTime() - began;
    }

    private void raiseStorms(int crowd, Dice own) {
        while (!Patience.within(Duration.ofSeconds(own.between(2, 10)), () -> !running) && goesOn()) {
            String code = words.unique("storm:");
            boolean tolerant = own.percent(50);
            int limit = tolerant ? crowd / 3 : 10;
            for (int i = 0; i < crowd; i++) {
                Dice buyer = own.split();
                spawn(
                        errandsUnderWay,
                        () -> history.observe(
                                Promise.EVERY_CALL_SETTLES,
                                buyers.joinAStorm(code, limit, tolerant, buyer),
                                "a buyer of " + code + " starved"));
            }
        }
    }

    private void spawn(AtomicInteger underWay, Runnable task) {
        underWay.incrementAndGet();
        Thread.startVirtualThread(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            } finally {
                underWay.decrementAndGet();
            }
        });
    }
}
