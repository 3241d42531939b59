package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.RuleSet;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Runner;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a node's own appends, the leader's too, and resolves them a bundle at a time, as of its index's head. It decides nothing.
 * What is large or costly, or has a key that is used up, goes on unresolved. So does all that a read replica gets, and all that
 * comes while this node's index is disputed, damaged or slow.
 *
 * <p>The appends that need the disk do not hold up the others, and a witness is asked about them while this node's disk is read.
 * They have a window and a queue of their own. Without those an overloaded disk would be given up on, and the leader's would have to
 * read the same again.
 */
final class Front implements AutoCloseable {
    /** After a bundle of this many appends the next one gathers for twice as long. */
    private static final int BUSY_APPENDS = 24;

    /** The pool resolves and sends a bundle of this many. On a long log that takes 10 µs an append, too much for one thread. */
    private static final int HANDED_OVER_APPENDS = 32;

    /** A disk that takes this long over one window of reads is sick, and not just busy. */
    private static final long SICK_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long SICKNESS_LASTS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Lookup(PendingAppend pending, CompletableFuture<@Nullable Findings> findings) {}

    private final FrontQueue waiting = new FrontQueue();
    private final FrontQueue waitingForDisk = new FrontQueue();
    private final LocalState state;
    private final Workers workers;
    private final Witnesses witnesses;
    private final BooleanSupplier leads;
    private final OwnBundles own;
    private final Uplink uplink;
    private final BundleWindow window;
    private final BundleWindow diskWindow;
    private final long bundleBytes;
    private final long intervalNanos;
    private final Runner loop;

    /** For bundles that the pool has. */
    private final Semaphore helpers = new Semaphore(6);

    private volatile long sickUntilNanos;

    Front(
            CommitTuning tuning,
            LocalState state,
            Workers workers,
            Witnesses witnesses,
            BooleanSupplier leads,
            Function<BundleWindow, OwnBundles> own,
            BiFunction<BundleWindow, Runnable, Uplink> uplink) {
        this.state = state;
        this.workers = workers;
        this.witnesses = witnesses;
        this.leads = leads;
        this.bundleBytes = tuning.frontWindowBytes() / 4;
        this.intervalNanos = tuning.batchInterval().toNanos() / 2;
        this.loop = workers.env().newLoop("front", this::step, workers.onFatal());
        this.window = new BundleWindow(tuning.frontWindowBytes(), loop::wake);
        this.diskWindow = new BundleWindow(tuning.frontWindowBytes() / 4, loop::signal);
        this.sickUntilNanos = workers.env().nanoTime();
        this.own = own.apply(window);
        this.uplink = uplink.apply(window, loop::signal);
        loop.start();
    }

    void take(PendingAppend pending) {
        waiting.add(pending);
        loop.signal();
    }

    long shed() {
        return waiting.shed() + waitingForDisk.shed();
    }

    /** A lone append leaves at once. Then it rests, or bundles would shrink to a few appends. */
    private long step() {
        if (waiting.isEmpty() && waitingForDisk.isEmpty() && uplink.isEmpty()) return Loop.UNTIL_SIGNALLED;
        long beganNanos = workers.env().nanoTime();

        if (!waitingForDisk.isEmpty()) {
            boolean hasRoom = window.hasRoom() && (diskWindow.hasRoom() || isDiskSick());
            resolve(waitingForDisk.take(hasRoom ? bundleBytes : 0, beganNanos), diskWindow.hasRoom());
        }

        List<PendingAppend> bundle = waiting.take(window.hasRoom() ? bundleBytes : 0, beganNanos);
        boolean isFull = bundle.size() >= FrontQueue.MOST_APPENDS || PendingAppend.weightOf(bundle) >= bundleBytes;
        long restNanos = intervalNanos * (bundle.size() >= BUSY_APPENDS ? 2 : 1);
        boolean mayRead = diskWindow.hasRoom() && waitingForDisk.isEmpty();
        if (bundle.size() >= HANDED_OVER_APPENDS && helpers.tryAcquire())
            workers.checks().execute(() -> help(bundle, mayRead));
        else resolve(bundle, mayRead);

        uplink.ship();
        if (isFull) return Loop.AGAIN;
        return Math.max(Loop.AGAIN, restNanos - (workers.env().nanoTime() - beganNanos));
    }

    private void help(List<PendingAppend> bundle, boolean mayRead) {
        try {
            resolve(bundle, mayRead);
            uplink.ship();
        } finally {
            helpers.release();
        }
    }

    private boolean isDiskSick() {
        return workers.env().nanoTime() - sickUntilNanos < 0;
    }

    private void resolve(List<PendingAppend> bundle, boolean mayRead) {
        if (bundle.isEmpty()) return;
        Destination to = leads.getAsBoolean() ? own : uplink;
        bundle.removeIf(pending -> !to.admits(pending));
        if (!(state.indexed().current() instanceof IndexView view && to.rulesFor(view) instanceof RuleSet rules)) {
            bundle.forEach(to::takeUnresolved);
            return;
        }

        var index =
                new BundleLookUp(state, workers, view, view.head(), view.end().closedKeys(), rules);
        BundleLookUp.expect(view, bundle, pending -> pending.group);
        List<Lookup> warm = new ArrayList<>(bundle.size());
        List<Lookup> cold = new ArrayList<>();
        for (PendingAppend pending : bundle) {
            if (!pending.isSmall() || pending.ruleChange != null) {
                to.takeUnresolved(pending);
                continue;
            }
            var findings = index.find(pending.group, pending.caller, mayRead);
            if (findings == null) {
                waitForDisk(pending, to);
                continue;
            }
            var lookup = new Lookup(pending, findings);
            if (!lookup.findings.isDone()) cold.add(lookup);
            else if (findingsOf(lookup) == null) to.takeUnresolved(pending);
            else warm.add(lookup);
        }

        ChainHead head = view.end().chain();
        if (!cold.isEmpty()) passOnCold(cold, head, to);
        if (!warm.isEmpty()) passOnWarm(warm, head, to);
    }

    private void waitForDisk(PendingAppend pending, Destination to) {
        if (isDiskSick()) {
            to.takeUnresolved(pending);
        } else {
            waitingForDisk.add(pending);
            loop.signal();
        }
    }

    private void passOnWarm(List<Lookup> warm, ChainHead head, Destination to) {
        if (!to.wantsWitness(false)) {
            passOn(warm, Note.none(warm.size()), head, to);
            return;
        }
        List<PendingAppend> appends = appendsOf(warm);
        Runnable giveBack = window.take(PendingAppend.weightOf(appends));
        workers.orFatal(witnesses.ask(appends, head).thenAccept(notes -> {
            passOn(warm, notes, head, to);
            giveBack.run();
        }));
    }

    private void passOnCold(List<Lookup> cold, ChainHead head, Destination to) {
        long beganNanos = workers.env().nanoTime();
        List<PendingAppend> appends = appendsOf(cold);
        Runnable giveBack = diskWindow.take(PendingAppend.weightOf(appends));
        var notes = to.wantsWitness(true)
                ? witnesses.ask(appends, head)
                : CompletableFuture.completedFuture(Note.none(cold.size()));

        var read = CompletableFuture.allOf(cold.stream().map(Lookup::findings).toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    long nowNanos = workers.env().nanoTime();
                    if (nowNanos - beganNanos > SICK_DISK_NANOS) sickUntilNanos = nowNanos + SICKNESS_LASTS_NANOS;
                });
        workers.orFatal(read.thenAcceptBoth(notes, (_, heard) -> {
            passOn(cold, heard, head, to);
            giveBack.run();
        }));
    }

    private static void passOn(List<Lookup> done, List<@Nullable Note> notes, ChainHead head, Destination to) {
        List<Destination.Found> resolved = new ArrayList<>(done.size());
        for (int i = 0; i < done.size(); i++) {
            PendingAppend pending = done.get(i).pending;
            if (findingsOf(done.get(i)) instanceof Findings findings)
                resolved.add(new Destination.Found(pending, findings, head.hash(), notes.get(i)));
            else to.takeUnresolved(pending);
        }
        if (!resolved.isEmpty()) to.takeResolved(resolved);
    }

    /** Null unless they are all that the serial step will need. */
    private static @Nullable Findings findingsOf(Lookup done) {
        return done.findings.getNow(null) instanceof Findings found && found.areComplete() ? found : null;
    }

    private static List<PendingAppend> appendsOf(List<Lookup> lookups) {
        return lookups.stream().map(Lookup::pending).toList();
    }

    @Override
    public void close() {
        loop.close();
        waiting.refuseAll();
        waitingForDisk.refuseAll();
    }
}
