package io.kestrel.node.tree;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.DroppedLogException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.config.TreeOptions;
import io.kestrel.node.tree.Children.Child;
import io.kestrel.node.tree.FeedResponse.Verdict;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.Unavailable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    private static final long CLUSTER_VIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long AWAIT_DISK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    record Call(FeedRequest request, CompletableFuture<byte[]> answer) {}

    private final Member self;
    private final TreeOptions options;
    private final FeedSource source;
    private final KnownAddresses knownAddresses = new KnownAddresses();
    private final Consensus consensus;
    private final BooleanSupplier sound;
    private final BooleanSupplier ready;
    private final long mostBytesUnderWay;
    private final Children children = new Children(this::dismiss);
    private final BlockingQueue<Call> arrivals = new ArrayBlockingQueue<>(MOST_QUEUED);
    private final Loop loop;
    private volatile boolean someoneWaits;
    private volatile long appliedIndex;
    private @Nullable ClusterView clusterView;
    private long clusterViewNanos;
    private long newsCount;

    /**
     * @param sound whether this node's log is known to be the cluster's
     * @param ready whether it also answers clients
     * @param mostBytesUnderWay each child gets a copy of an entry, so beyond this they take turns
     */
    Feeder(
            Member self,
            TreeOptions options,
            FeedSource source,
            Consensus consensus,
            BooleanSupplier sound,
            BooleanSupplier ready,
            long mostBytesUnderWay,
            Consumer<Throwable> onFatal) {
        this.self = self;
        this.options = options;
        this.source = source;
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
        enqueue(call);
        return call.answer;
    }

    private void enqueue(Call call) {
        if (arrivals.offer(call)) loop.wake();
        else call.answer.completeExceptionally(Unavailable.overloaded());
    }

    /** There are new entries through this index, or there is other news. */
    void onApplied(long index) {
        appliedIndex = index;
        if (someoneWaits) loop.wake();
    }

    List<Member> children() {
        return children.all().stream().map(child -> child.member).toList();
    }

    List<String> knownAddresses() {
        return knownAddresses.all();
    }

    /** This node and all below it. */
    SubtreeSummary subtree() {
        NodeStatus.Role role = consensus.role();
        boolean fit = sound.getAsBoolean() && source.stalenessMillis() < FeedSource.STALE_MILLIS;
        boolean leads = role == NodeStatus.Role.LEADER;
        boolean hasRoom = fit && !leads && children.all().size() < options.mostChildren(role);
        Vacancy vacancy = hasRoom ? new Vacancy(self.peerAddress(), source.depth()) : null;
        // The voters keep their own list of spares. Here, one that has become a voter would be missed as a replica.
        boolean isOfTheFleet = !self.voter() && !options.spare();
        SubtreeSummary alone = new SubtreeSummary(
                isOfTheFleet ? 1 : 0,
                isOfTheFleet && fit && ready.getAsBoolean() ? List.of(self) : List.of(),
                vacancy,
                vacancy == null || self.zone().isEmpty() ? Map.of() : Map.of(self.zone(), vacancy));
        List<SubtreeSummary> parts = new ArrayList<>(children.subtrees());
        parts.add(alone);
        SubtreeSummary whole = SubtreeSummary.merge(parts, ThreadLocalRandom.current());
        // The leader's children are about to move, so nobody is sent to join them.
        return leads && consensus.members().size() > 1 ? whole.withoutVacancies() : whole;
    }

    private long turn() {
        if (arrivals.isEmpty() && children.all().isEmpty()) return Loop.UNTIL_SIGNALLED;
        long nowNanos = System.nanoTime();
        // Set before the tip is looked at, so that no entry can slip in unnoticed.
        someoneWaits = true;
        refreshClusterView(nowNanos);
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
    private void refreshClusterView(long nowNanos) {
        long news = source.newsCount();
        long intervalNanos = self.voter() ? CLUSTER_VIEW_NANOS : 2 * CLUSTER_VIEW_NANOS;
        if (clusterView != null && news == newsCount && nowNanos - clusterViewNanos < intervalNanos) return;
        children.dropSilent(nowNanos);
        source.tend(subtree(), !children.all().isEmpty());
        clusterView = source.clusterView(subtree());
        if (clusterView instanceof ClusterView current && ready.getAsBoolean()) {
            knownAddresses.note(current.fleet().sample());
            knownAddresses.note(children());
            knownAddresses.note(current.voters());
        }
        clusterViewNanos = nowNanos;
        newsCount = news;
    }

    private void receive(Call call, long nowNanos) {
        FeedRequest request = call.request;
        if (!(clusterView instanceof ClusterView known)
                || !sound.getAsBoolean()
                || known.path().contains(request.asker().id())) {
            reply(call, Verdict.UNFIT);
            return;
        }
        // The other children do not wait while a small replica fetches what this one needs.
        if (source.fetch(request.last().index() + 1) instanceof CompletableFuture<?> fetch) {
            fetch.whenComplete((_, failure) -> {
                if (failure == null) enqueue(call);
                else call.answer.completeExceptionally(failure);
            });
            return;
        }
        Verdict verdict = request.wish() == FeedRequest.Wish.ENTRIES ? Verdict.SAME : compare(request.last());
        if (request.wish() == FeedRequest.Wish.COMPARISON || verdict == Verdict.DIFFERENT) {
            reply(call, verdict);
        } else if (request.wish() == FeedRequest.Wish.PLACE && source.stalenessMillis() >= FeedSource.STALE_MILLIS) {
            reply(call, Verdict.UNFIT);
        } else if (children.admit(request, options.mostChildren(consensus.role()), nowNanos) instanceof Child child) {
            if (request.wish() == FeedRequest.Wish.PLACE) reply(call, verdict);
            else child.held = call;
        } else {
            reply(call, Verdict.FULL);
        }
    }

    /** Leaves the call unanswered if there is nothing to say yet. Each new cluster view is something to say. */
    @SuppressWarnings("ReferenceEquality")
    private void feed(Child child, Call call) {
        // In this order, so that the staleness is true of a tip no newer than the one that is sent.
        long stalenessMillis = source.stalenessMillis();
        Fingerprint tip = source.tip();
        Fingerprint last = call.request.last();
        boolean entriesAreDue = tip.index() > last.index() && children.underWayBytes() < mostBytesUnderWay;
        if (!entriesAreDue && child.told == clusterView) return;
        if (source.fetch(last.index() + 1) != null) throw new DroppedLogException("they have left its cache again");
        byte[] answer = answerFor(child, call.request, entriesAreDue, tip, stalenessMillis);
        child.underWayBytes = answer.length;
        call.answer.complete(answer);
    }

    @SuppressWarnings("ReferenceEquality")
    private byte[] answerFor(
            Child child, FeedRequest request, boolean entriesAreDue, Fingerprint tip, long stalenessMillis) {
        Fingerprint last = request.last();
        Verdict verdict = sound.getAsBoolean() ? compare(last) : Verdict.UNFIT;
        boolean feeds = verdict == Verdict.SAME && entriesAreDue;
        int answerBytes = (int) Math.min(child.answerBytes, request.mostWholeBytes());
        List<LogEntry> entries = feeds ? wholeEntries(request, tip, answerBytes) : List.of();
        EntryPiece piece = feeds && entries.isEmpty()
                ? source.piece(last.index() + 1, request.pieces().receivedBytes(), Math.ceilDiv(answerBytes, 2))
                : null;
        Fingerprint through = feeds ? source.fingerprintAt(last.index() + Math.max(1, entries.size())) : last;
        ClusterView news = child.told == clusterView ? null : clusterView;
        child.told = clusterView;
        return new FeedResponse(verdict, self, tip, stalenessMillis, news, List.of(), entries, piece, through).encode();
    }

    /** They end before a batch that must go in pieces. */
    private List<LogEntry> wholeEntries(FeedRequest request, Fingerprint tip, int answerBytes) {
        List<LogEntry> entries = new ArrayList<>();
        for (long index = request.last().index() + 1, bytes = 0; index <= tip.index() && bytes < answerBytes; index++) {
            if (!entries.isEmpty() && source.fetch(index) != null) break;
            if (!(source.entry(index, request.mostWholeBytes()) instanceof LogEntry entry)) break;
            entries.add(entry);
            bytes += Fingerprint.MOST_BYTES + entry.payload().length;
        }
        return entries;
    }

    private Verdict compare(Fingerprint theirs) {
        if (theirs.index() > source.tip().index()) return Verdict.BEHIND;
        return source.fingerprintAt(theirs.index()).equals(theirs) ? Verdict.SAME : Verdict.DIFFERENT;
    }

    private void dismiss(Child child) {
        if (child.held instanceof Call call) attempt(call, () -> reply(call, Verdict.FULL));
    }

    private void reply(Call call, Verdict verdict) {
        Fingerprint tip = source.tip();
        call.answer.complete(new FeedResponse(
                        verdict,
                        self,
                        tip,
                        source.stalenessMillis(),
                        clusterView,
                        children.vacancies(),
                        List.of(),
                        null,
                        tip)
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
