package io.kestrel.node.tree;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.DamagedLogException;
import io.kestrel.log.Fingerprint;
import io.kestrel.log.LogEntry;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.tree.Children.Child;
import io.kestrel.node.tree.FeedAnswer.Verdict;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Unavailable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers read replicas: gives them places, and the committed entries that follow their own. */
final class Feeder implements AutoCloseable {
    private static final int MOST_QUEUED = 1024;
    private static final long OUTLOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long AWAIT_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    record Call(FeedRequest request, CompletableFuture<byte[]> answer) {}

    private final Member self;
    private final TreeOptions options;
    private final Supply supply;
    private final Consensus consensus;
    private final BooleanSupplier sound;
    private final BooleanSupplier ready;
    private final long mostBytesUnderWay;
    private final Children children = new Children();
    private final BlockingQueue<Call> arrivals = new ArrayBlockingQueue<>(MOST_QUEUED);
    private final Loop loop;
    private volatile boolean someoneWaits;
    private volatile long appliedIndex;
    private @Nullable Outlook outlook;
    private long outlookNanos;
    private long newsCount;

    /**
     * @param sound whether this node's log is known to be the cluster's
     * @param ready whether it also answers clients
     * @param mostBytesUnderWay each child gets a copy of an entry, so beyond this they take turns
     */
    Feeder(
            Member self,
            TreeOptions options,
            Supply supply,
            Consensus consensus,
            BooleanSupplier sound,
            BooleanSupplier ready,
            long mostBytesUnderWay,
            Consumer<Throwable> onFatal) {
        this.self = self;
        this.options = options;
        this.supply = supply;
        this.consensus = consensus;
        this.sound = sound;
        this.ready = ready;
        this.mostBytesUnderWay = mostBytesUnderWay;
        this.loop = new Loop("feeder", this::turn, onFatal);
    }

    void start() {
        loop.start();
    }

    CompletableFuture<byte[]> answer(FeedRequest request) {
        Call call = new Call(request, new CompletableFuture<>());
        if (!arrivals.offer(call)) return CompletableFuture.failedFuture(Unavailable.overloaded());
        loop.wake();
        return call.answer;
    }

    /** There are new entries through this index, or there is other news. */
    void onApplied(long index) {
        appliedIndex = index;
        if (someoneWaits) loop.wake();
    }

    List<Member> children() {
        return children.all().stream().map(child -> child.member).toList();
    }

    /** This node and all below it. */
    Branch branch() {
        NodeStatus.Role role = consensus.role();
        boolean fit = sound.getAsBoolean() && supply.stalenessMillis() < Supply.STALE_MILLIS;
        boolean leads = role == NodeStatus.Role.LEADER;
        boolean hasRoom = fit && !leads && children.all().size() < options.mostChildren(role);
        Branch alone = new Branch(
                self.voter() ? 0 : 1,
                !self.voter() && fit && ready.getAsBoolean() ? List.of(self) : List.of(),
                hasRoom ? new Vacancy(self.peerAddress(), supply.depth()) : null);
        List<Branch> parts = new ArrayList<>(children.branches());
        parts.add(alone);
        Branch whole = Branch.merge(parts, ThreadLocalRandom.current());
        // The leader's children are about to move, so nobody is sent to join them.
        return leads && consensus.members().size() > 1 ? whole.withVacancy(null) : whole;
    }

    private long turn() {
        if (arrivals.isEmpty() && children.all().isEmpty()) return Loop.UNTIL_SIGNALLED;
        long nowNanos = System.nanoTime();
        // Set before the tip is looked at, so that no entry can slip in unnoticed.
        someoneWaits = true;
        refreshOutlook(nowNanos);
        for (int left = arrivals.size(); left > 0; left--) {
            Call call = arrivals.remove();
            attempt(call, () -> receive(call, nowNanos));
        }
        boolean held = false;
        boolean awaitingDisk = false;
        for (Child child : children.all()) {
            if (!(child.held instanceof Call call)) continue;
            attempt(call, () -> feed(child, call));
            if (call.answer.isDone()) {
                child.held = null;
                child.heardNanos = nowNanos;
            } else {
                held = true;
                awaitingDisk |= call.request.last().index() < appliedIndex;
            }
        }
        someoneWaits = held;
        if (!arrivals.isEmpty()) return Loop.AGAIN;
        return awaitingDisk ? AWAIT_DISK_NANOS : TICK_NANOS;
    }

    /** A read replica's news comes twice a second with its parent's, so its own timer is only for when that fails. */
    private void refreshOutlook(long nowNanos) {
        long news = supply.newsCount();
        long intervalNanos = self.voter() ? OUTLOOK_NANOS : 2 * OUTLOOK_NANOS;
        if (outlook != null && news == newsCount && nowNanos - outlookNanos < intervalNanos) return;
        children.dropSilent(nowNanos);
        supply.tend(branch(), !children.all().isEmpty());
        outlook = supply.outlook(branch());
        outlookNanos = nowNanos;
        newsCount = news;
    }

    private void receive(Call call, long nowNanos) {
        FeedRequest request = call.request;
        if (!(outlook instanceof Outlook known)
                || !sound.getAsBoolean()
                || known.path().contains(request.asker().id())) {
            reply(call, Verdict.UNFIT);
            return;
        }
        Verdict verdict = request.wish() == FeedRequest.Wish.ENTRIES ? Verdict.SAME : compare(request.last());
        if (request.wish() == FeedRequest.Wish.COMPARISON || verdict == Verdict.DIFFERENT) {
            reply(call, verdict);
        } else if (request.wish() == FeedRequest.Wish.PLACE && supply.stalenessMillis() >= Supply.STALE_MILLIS) {
            reply(call, Verdict.UNFIT);
        } else if (children.admit(request.asker(), options.mostChildren(consensus.role()), nowNanos)
                instanceof Child child) {
            if (request.branch() != null) child.branch = request.branch();
            if (request.wish() == FeedRequest.Wish.PLACE) reply(call, verdict);
            else child.held = call;
        } else {
            reply(call, Verdict.FULL);
        }
    }

    /** Leaves the call unanswered if there is nothing to say yet. Each new outlook is something to say. */
    @SuppressWarnings("ReferenceEquality")
    private void feed(Child child, Call call) {
        // In this order, so that the staleness is true of a tip no newer than the one that is sent.
        long stalenessMillis = supply.stalenessMillis();
        Fingerprint tip = supply.tip();
        Fingerprint last = call.request.last();
        boolean entriesAreDue = tip.index() > last.index() && children.underWayBytes() < mostBytesUnderWay;
        if (!entriesAreDue && child.told == outlook) return;
        Verdict verdict = sound.getAsBoolean() ? compare(last) : Verdict.UNFIT;
        List<LogEntry> entries = new ArrayList<>();
        if (verdict == Verdict.SAME && entriesAreDue) {
            for (long index = last.index() + 1, bytes = 0; index <= tip.index() && bytes < child.answerBytes; index++) {
                entries.add(supply.entry(index));
                bytes += Fingerprint.BYTES + entries.getLast().payload().length;
            }
        }
        Fingerprint through = entries.isEmpty()
                ? last
                : supply.fingerprintAt(entries.getLast().index());
        Outlook news = child.told == outlook ? null : outlook;
        child.told = outlook;
        byte[] answer = new FeedAnswer(verdict, self, tip, stalenessMillis, news, List.of(), entries, through).encode();
        child.underWayBytes = answer.length;
        call.answer.complete(answer);
    }

    private Verdict compare(Fingerprint theirs) {
        if (theirs.index() > supply.tip().index()) return Verdict.BEHIND;
        return supply.fingerprintAt(theirs.index()).equals(theirs) ? Verdict.SAME : Verdict.DIFFERENT;
    }

    private void reply(Call call, Verdict verdict) {
        Fingerprint tip = supply.tip();
        call.answer.complete(new FeedAnswer(
                        verdict, self, tip, supply.stalenessMillis(), outlook, children.vacancies(), List.of(), tip)
                .encode());
    }

    /** The log reports its own damage for repair. Meanwhile the asker finds another parent. */
    private static void attempt(Call call, Runnable step) {
        try {
            step.run();
        } catch (DamagedLogException | NoSuchElementException | UncheckedIOException failure) {
            call.answer.completeExceptionally(failure);
        }
    }

    @Override
    public void close() {
        loop.close();
    }
}
