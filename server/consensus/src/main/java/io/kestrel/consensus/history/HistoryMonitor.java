package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.Ancestor.Cause;
import io.kestrel.model.StartupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares histories with the other voters while this one has no leader, and acts on what {@link HistoryView} finds. */
public final class HistoryMonitor {
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(200);
    private static final Duration ASK_LIMIT = Duration.ofSeconds(1);
    private static final int MOST_CALLERS = 64;

    /** A seal may prove a vouch wrong. But a log that is damaged may be readable only after a repair in the new history. */
    private static final Duration AWAITS_THE_SEAL = Duration.ofSeconds(10);

    /** Few histories have a parent, and in the others nobody ever has an answer. */
    private static final Duration BETWEEN_INQUIRIES = Duration.ofSeconds(30);

    /** The voter that is monitored. */
    public interface Subject extends Vouching.Subject {
        /** Null while it has no history. It may wait for the disk. */
        @Nullable
        HistoryStatus historyStatus(boolean acceptsLoss);

        SegmentLog log();

        Voters voters();

        boolean hasLeader();

        /** Null until it has read its seal. */
        @Nullable
        Seen seen();

        /** Blocks. For a node that lacks it: it joined its history empty or on an earlier release, or has lost the file. */
        void adopt(Lineage lineage);
    }

    private final Subject subject;
    private final HistoryFence fence;
    private final PeerNetwork network;
    private final Executor pool;
    private final BlockingQueue<HistoryStatus> callers = new ArrayBlockingQueue<>(MOST_CALLERS);
    private final Vouching vouching;
    private volatile @Nullable HistoryChange begun;
    private volatile boolean lacksBase;
    private volatile boolean awaitsComparison;
    private volatile @Nullable String shutOut;

    /** By the word of a node that cannot stop this one. It stands between that node's calls. */
    private volatile @Nullable String givenUp;

    private volatile boolean stopped;
    private final long startedNanos = System.nanoTime();
    private boolean hadLeader = true;
    private long lastAtHomeNanos = System.nanoTime();
    private long inquireAtNanos = System.nanoTime();

    public HistoryMonitor(Subject subject, HistoryFence fence, PeerNetwork network, Quorum quorum, Executor pool) {
        this.subject = subject;
        this.fence = fence;
        this.network = network;
        this.pool = pool;
        vouching = new Vouching(subject, fence, network, quorum, pool);
    }

    /** At most one of the two is called, and only once. */
    public void start(Consumer<HistoryChange> onChange, Consumer<Throwable> onFatal) {
        network.serve(ConsensusServices.HISTORY, request -> {
            var _ = callers.offer(HistoryStatus.parse(request));
            return CompletableFuture.supplyAsync(this::answer, pool);
        });
        network.serve(
                ConsensusServices.KEPT_BATCHES,
                request -> CompletableFuture.supplyAsync(() -> answerWhetherKept(request), pool));
        vouching.start(change -> begun = change);
        Thread.ofPlatform().daemon().name(network.self().id() + "-history").start(() -> {
            try {
                awaitChange().ifPresent(onChange);
            } catch (RuntimeException | Error e) {
                if (!stopped) onFatal.accept(e);
            }
        });
    }

    public Vouching vouching() {
        return vouching;
    }

    /** What this node is waiting for, if that is to do with a change of history. */
    public @Nullable String waitingFor(boolean hasLeader) {
        if (hasLeader) return whyItAbstains();
        if (givenUp instanceof String why) return why;
        if (awaitsComparison) {
            return "a new history began without it, and no voter that it reaches can say whether the new history has all its events. "
                    + "Start the voter whose log that was begun from. If its disk is gone too, copy this node's folder, and run "
                    + "`kestrel member vouch --accept-loss` here.";
        }
        if (shutOut instanceof String why) return why;
        if (whyItAbstains() instanceof String why) return why;
        return lacksBase
                ? "it cannot reach the voter whose log this history was begun from. Start that one. If its disk is gone too, "
                        + "accept that loss as docs/recovery.md describes."
                : null;
    }

    private @Nullable String whyItAbstains() {
        Departure departure = subject.departure();
        if (departure.entered() instanceof UUID later) {
            return ("it runs on an old disk: its seal shows that it had gone on to history %s. It follows as soon as it reaches a voter "
                            + "of that history. Start one, or mount this node's current disk. No safe command ends this wait. To go on with what is "
                            + "left, and accept any loss, see docs/recovery.md and `kestrel member vouch --all --accept-loss`.")
                    .formatted(later);
        }
        if (departure.pledges().isEmpty()) return null;
        return ("it has agreed to a new history from the log of %1$s, and takes no part in this one. If this lasts, start %1$s. If that "
                        + "node is gone or has rebooted, give the vouch again: `kestrel member vouch --all --connect %2$s`.")
                .formatted(departure.pledges().getLast().base(), network.self().grpcAddress());
    }

    public void stop() {
        stopped = true;
        vouching.stop();
        network.stopServing(ConsensusServices.HISTORY);
        network.stopServing(ConsensusServices.KEPT_BATCHES);
    }

    private @Nullable HistoryStatus ownStatus() {
        return subject.historyStatus(vouching.acceptsLoss());
    }

    private byte[] answer() {
        if (ownStatus() instanceof HistoryStatus own) return own.toBytes();
        throw new IllegalStateException("this node has no history");
    }

    private byte[] answerWhetherKept(byte[] request) {
        return KeptBatches.answer(
                request, ownStatus() instanceof HistoryStatus own ? own.lineage() : null, subject.log());
    }

    private HistoryView compared(HistoryView view, Map<String, String> strangers) {
        Map<UUID, Boolean> keptBy = new HashMap<>();
        for (HistoryStatus peer : view.toCompareWith()) {
            String address = fence.reachable(view.own().history())
                    .getOrDefault(
                            peer.id(),
                            network.votersCallingWith(peer.history())
                                    .getOrDefault(peer.id(), strangers.get(peer.id())));
            if (address == null || keptBy.containsKey(peer.history())) continue;
            KeptBatches.ask(network, address, peer.history(), view.head(), ASK_LIMIT)
                    .ifPresent(kept -> keptBy.put(peer.history(), kept));
        }
        return view.knowing(keptBy);
    }

    private Optional<HistoryChange> awaitChange() {
        while (!stopped) {
            try {
                Optional<HistoryChange> change = round();
                if (change.isPresent() && !stopped) return change;
            } catch (DamagedLogException _) {
                // The end of the log cannot be compared until it has been repaired.
            } catch (NoSuchElementException _) {
                // A leader has cut the log while its end was read. The next round reads it again.
            }
            LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
        }
        return Optional.empty();
    }

    /** @throws StartupException if this node must stop */
    private Optional<HistoryChange> round() {
        if (begun instanceof HistoryChange own) return Optional.of(own);
        vouching.releaseVoidPledges();
        List<HistoryStatus> called = new ArrayList<>();
        callers.drainTo(called);
        Map<String, String> strangers = network.takeRefusedVoters();
        // An ordinary election is over within a round, and is left alone.
        boolean hasLeader = subject.hasLeader();
        boolean led = hasLeader || hadLeader;
        hadLeader = hasLeader;
        if (hasLeader) {
            vouching.onLeader();
            lacksBase = false;
            awaitsComparison = false;
            shutOut = null;
            givenUp = null;
        }
        HistoryStatus before = ownStatus();
        if (before != null && !knowsItsAncestors(before) && hasLeader) inquire(before);
        if (before == null || (led && fence.unknownVoters().isEmpty())) {
            lastAtHomeNanos = System.nanoTime();
            return Optional.empty();
        }
        Voters voters = subject.voters();
        Set<String> known = fence.reachable(before.history()).keySet();
        List<HistoryStatus> answers =
                new ArrayList<>(fence.ask(before, led ? List.of() : known, ASK_LIMIT, _ -> false));
        strangers.keySet().removeAll(known);
        if (!led) answers.addAll(fence.askSuccessorsAmong(strangers, before, ASK_LIMIT));
        // First, since the status has the seal's floor only once that has been read.
        Seen seen = subject.seen();
        if (!(ownStatus() instanceof HistoryStatus own)) return Optional.empty();

        if (!knowsItsAncestors(own)) adoptFrom(own, answers);
        lacksBase = own.lacksBase()
                && answers.stream().noneMatch(peer -> peer.history().equals(own.history()) && !peer.lacksBase());
        boolean hasGoneOn =
                Stream.concat(answers.stream(), called.stream()).anyMatch(peer -> peer.descendsFrom(own.history()));
        if (seen == null && hasGoneOn && System.nanoTime() - startedNanos < AWAITS_THE_SEAL.toNanos())
            return Optional.empty();
        HistoryView whole = compared(
                new HistoryView(own, subject.log().head(), voters, answers, called)
                        .withWord(vouching.hasWord())
                        .havingEntered(subject.departure().entered())
                        .besideASibling(),
                strangers);
        boolean cuts = whole.isBarredByAVouch();
        HistoryView view = cuts && seen != null ? compared(whole.keepingOnly(seen), strangers) : whole;
        long cutAfter = cuts && seen != null ? view.own().lastEntry().index() : HistoryChange.NO_CUT;
        awaitsComparison = !view.toCompareWith().isEmpty();
        shutOut = whole.joinsASiblingOnAWord()
                ? wayIntoASibling()
                : view.shutOutBy().map(next -> wayInto(next, whole)).orElse(null);
        if (fence.givenUp(view).orElse(null) instanceof StartupException refusal) throw refusal;
        view.givenUpByWordOf(strangers::containsKey)
                .ifPresent(next ->
                        givenUp = fence.refusalFor(view.own().history(), next).getMessage());
        Optional<StartupException> foreign = fence.foreign(view);
        if (foreign.isEmpty()) lastAtHomeNanos = System.nanoTime();
        else if (System.nanoTime() - lastAtHomeNanos > HistoryFence.GRACE.toNanos()) throw foreign.get();
        if (led) return Optional.empty();
        return view.change(vouching.pledgedTo())
                .map(next -> new HistoryChange(
                        next.lineage(),
                        next.trusted(),
                        false,
                        cutAfter,
                        next.lineage().forkFrom(view.own().history()) instanceof Fork fork
                                && fork.cause() != Cause.VOUCH));
    }

    private String wayIntoASibling() {
        return ("its history came to nothing, and another voter's has no leader. Start every other voter. If the missing ones are gone for "
                        + "good, run `kestrel member vouch --connect %s`. This node then joins that history, and keeps a copy of what it gives up. "
                        + "Then vouch again, with --all.")
                .formatted(network.self().grpcAddress());
    }

    private static String wayInto(Lineage next, HistoryView view) {
        String way = view.wouldEnterOnAWord(next)
                ? "run `kestrel member vouch` here. This node then follows, and keeps a copy of what it gives up."
                : "move this node's folder elsewhere and keep it, start the node again, and accept the loss as docs/recovery.md describes.";
        return ("another voter has gone on to history %s, which lacks entries that this node holds or knows of, and has no leader. "
                        + "Start every other voter. If the missing ones are gone for good, %s")
                .formatted(next.history(), way);
    }

    private void inquire(HistoryStatus own) {
        if (System.nanoTime() - inquireAtNanos < 0) return;
        inquireAtNanos = System.nanoTime() + BETWEEN_INQUIRIES.toNanos();
        adoptFrom(own, fence.ask(own, subject.voters().all(), ASK_LIMIT, HistoryMonitor::knowsItsAncestors));
    }

    private void adoptFrom(HistoryStatus own, List<HistoryStatus> answers) {
        answers.stream()
                .filter(peer -> peer.history().equals(own.history()))
                .filter(peer -> own.lineage() == null || knowsItsAncestors(peer))
                .flatMap(peer -> Stream.ofNullable(peer.lineage()))
                .min(Comparator.comparing(Lineage::mayBeAbridged))
                .ifPresent(subject::adopt);
    }

    private static boolean knowsItsAncestors(HistoryStatus node) {
        return node.lineage() instanceof Lineage lineage && !lineage.mayBeAbridged();
    }
}
