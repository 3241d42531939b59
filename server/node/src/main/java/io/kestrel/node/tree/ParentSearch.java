package io.kestrel.node.tree;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.history.Descent;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.tree.FeedResponse.Verdict;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a read replica a parent when it has none, a stale one or a slow one, and now and then a better one. It tries the
 * shallowest vacancy that it has heard of, in its own zone first, and each refusal names more. The leader is asked last.
 */
final class ParentSearch implements AutoCloseable {
    private static final Duration ASK_LIMIT = Duration.ofSeconds(1);
    private static final int MOST_ASKED = 24;
    private static final int CHILDREN_REMEMBERED = 8;
    private static final long FIRST_RETRY_MILLIS = 50;
    private static final long LAST_RETRY_MILLIS = 2_000;
    private static final long REVIEW_MILLIS = 500;
    private static final long IMPROVE_MILLIS = 4_000;

    // Ranks behind every real depth.
    private static final int OTHER_ZONE = 500;
    private static final int HEARSAY = 1_000;
    private static final int JUST_LEFT = 2_000;
    private static final int LEADER = 3_000;

    private final PeerNetwork network;
    private final ReplicaFile file;
    private final FirstBatch firstBatch;
    private final FirstHistory firstHistory;
    private final TreePosition treePosition;
    private final Feeder feeder;
    private final DivergenceResolver divergenceResolver;
    private final SlowParentDetector slowParentDetector = new SlowParentDetector();
    private final Consumer<HistoryChange> onHistoryChange;
    private final Loop loop;
    private volatile String lastSetback = "none has been asked yet";
    /** Why this empty replica does not follow the cluster that has answered. */
    private volatile @Nullable String doubt;

    private volatile @Nullable String superseded;
    private volatile @Nullable String behindArchive;
    /** A voter that this search has found to be behind its archive. */
    private @Nullable Member showsALoss;

    private volatile boolean closed;
    private @Nullable ClusterView hearsay;
    /** They leave when this node is cut off from above, and may then be the only ones it can reach. */
    private List<Member> recentChildren = List.of();

    private boolean hasAskedForLineage;
    private long retryMillis = FIRST_RETRY_MILLIS;
    private long searchAtNanos = System.nanoTime();
    private long improveAtNanos = System.nanoTime();

    ParentSearch(
            PeerNetwork network,
            ReplicaFile file,
            FirstBatch firstBatch,
            TreePosition treePosition,
            Feeder feeder,
            DivergenceResolver divergenceResolver,
            Consumer<HistoryChange> onHistoryChange,
            Consumer<Throwable> onFatal) {
        this.onHistoryChange = onHistoryChange;
        this.network = network;
        this.file = file;
        this.firstBatch = firstBatch;
        this.firstHistory = new FirstHistory(file.options(), file.namedVoters(), network, ASK_LIMIT);
        this.treePosition = treePosition;
        this.feeder = feeder;
        this.divergenceResolver = divergenceResolver;
        this.loop = new Loop("parent-search", this::turn, onFatal);
    }

    void start() {
        loop.start();
    }

    void onPlaceChanged() {
        loop.wake();
    }

    String lastSetback() {
        return Objects.requireNonNullElse(doubt, lastSetback);
    }

    /** Why this replica's events may not be the cluster's: by {@link ReplicaFile#whySuperseded}, or by the archive. */
    @Nullable
    String whySuperseded() {
        return superseded instanceof String reason ? reason : behindArchive;
    }

    private long turn() {
        // Parents that adopt this node and then fail it must not make it spin.
        long restNanos = searchAtNanos - System.nanoTime();
        if (restNanos > 0) return restNanos;
        recentChildren = Stream.concat(feeder.children().stream(), recentChildren.stream())
                .distinct()
                .limit(CHILDREN_REMEMBERED)
                .toList();
        Member parent = treePosition.parent();
        if (parent != null) hearsay = treePosition.above();
        if (treePosition.disputedIndex() != TreePosition.UNDISPUTED) {
            List<Member> voters = hearsay == null ? List.of() : hearsay.voters();
            divergenceResolver.settle(voters);
            return retryLater();
        }
        if (parent != null && hearsay instanceof ClusterView clusterView && !isStale()) {
            retryMillis = FIRST_RETRY_MILLIS;
            // For some seconds a voter with no leader can pass for a current parent.
            if (clusterView.leader() != null) {
                superseded = null;
                behindArchive = null;
            }
            remember(clusterView, null);
            file.onFollowing(
                    clusterView.leader(),
                    treePosition.lag(),
                    treePosition.tip().chain().position());
            if (isFedTooSlowly(parent)) search(everyLead(), JUST_LEFT);
            else improve(parent, clusterView);
            return jittered(REVIEW_MILLIS);
        }
        searchAtNanos = System.nanoTime() + jittered(FIRST_RETRY_MILLIS);
        showsALoss = null;
        boolean moved = search(everyLead(), Integer.MAX_VALUE);
        if (!moved && showsALoss instanceof Member voter) {
            behindArchive =
                    "by the word of %s, the archive shows that this cluster has lost what it had committed. It serves again once it hears from a leader. See docs/recovery.md."
                            .formatted(voter.id());
        }
        lookAtOtherHistories();
        return moved ? Loop.AGAIN : retryLater();
    }

    private void lookAtOtherHistories() {
        Map<String, Descent.Finding> findings = file.judgeOtherHistories(network, treePosition.tip());
        for (Descent.Finding finding : findings.values()) {
            if (!(finding instanceof Descent.Finding.Follow(Lineage next))) continue;
            onHistoryChange.accept(new HistoryChange(next, false));
            return;
        }
        // The voter that showed it may go away again. Only a parent that hears from a leader of this history undoes it.
        if (superseded != null || !(file.whySuperseded(network, firstBatch, findings) instanceof String reason)) return;
        file.supersededMark().set();
        superseded = reason;
    }

    /** Deeper nodes are more patient. When a subtree is cut off its top moves first, and the rest need not. */
    private boolean isStale() {
        return treePosition.parentStalenessMillis() >= FeedSource.STALE_MILLIS * treePosition.depth();
    }

    private boolean isFedTooSlowly(Member parent) {
        boolean stale =
                treePosition.stalenessMillis() - treePosition.parentStalenessMillis() >= FeedSource.STALE_MILLIS;
        return slowParentDetector.isLosingGround(
                parent.peerAddress(), stale, treePosition.lagEvents(), System.nanoTime());
    }

    private void improve(Member parent, ClusterView clusterView) {
        if (System.nanoTime() - improveAtNanos < 0) return;
        improveAtNanos = System.nanoTime() + jittered(IMPROVE_MILLIS);
        if (clusterView.isLeader(parent.peerAddress()) && clusterView.voters().size() > 1) {
            search(everyLead(), JUST_LEFT);
        } else {
            boolean near = parent.isIn(network.self().zone());
            search(vacancies(clusterView), treePosition.depth() - 1 + (near ? 0 : OTHER_ZONE));
        }
    }

    private List<Vacancy> vacancies(ClusterView clusterView) {
        SubtreeSummary fleet = clusterView.fleet();
        return Stream.concat(
                        Stream.ofNullable(
                                fleet.vacancyByZone().get(network.self().zone())),
                        Stream.ofNullable(fleet.vacancy()))
                .toList();
    }

    private List<Vacancy> everyLead() {
        List<Vacancy> leads = new ArrayList<>();
        if (hearsay != null) addLeads(hearsay, leads);
        file.contacts().forEach(address -> leads.add(new Vacancy(address, HEARSAY)));
        recentChildren.forEach(child -> leads.add(new Vacancy(child.peerAddress(), HEARSAY)));
        return leads;
    }

    private void addLeads(ClusterView clusterView, Collection<Vacancy> leads) {
        leads.addAll(vacancies(clusterView));
        clusterView.voters().forEach(voter -> leads.add(new Vacancy(voter.peerAddress(), 0)));
        clusterView.fleet().sample().forEach(replica -> leads.add(new Vacancy(replica.peerAddress(), HEARSAY)));
    }

    /** Tries only leads that rank before {@code rankLimit}. Returns whether this node has moved. */
    private boolean search(List<Vacancy> first, int rankLimit) {
        List<Vacancy> leads = new ArrayList<>(first);
        Set<String> asked = new HashSet<>(Set.of(network.self().peerAddress()));
        if (treePosition.parent() instanceof Member parent) asked.add(parent.peerAddress());
        while (asked.size() < MOST_ASKED && !closed && treePosition.disputedIndex() == TreePosition.UNDISPUTED) {
            leads.removeIf(lead -> asked.contains(lead.address()) || rank(lead) >= rankLimit);
            if (leads.isEmpty()) break;
            Collections.shuffle(leads);
            String address =
                    Collections.min(leads, Comparator.comparingInt(this::rank)).address();
            asked.add(address);
            if (ask(address, leads, rankLimit >= JUST_LEFT)) return true;
            network.hangUp(address, PeerNetwork.Lane.BULK);
        }
        return false;
    }

    private int rank(Vacancy lead) {
        if (hearsay != null && hearsay.isLeader(lead.address())) return LEADER;
        if (slowParentDetector.wasTooSlow(lead.address(), System.nanoTime())) return JUST_LEFT;
        boolean justLeft = treePosition.formerParent() instanceof Member former
                && former.peerAddress().equals(lead.address());
        if (justLeft && treePosition.parent() == null) return JUST_LEFT;
        boolean near = hearsay != null && hearsay.isIn(network.self().zone(), lead.address());
        return lead.depth() + (near ? 0 : OTHER_ZONE);
    }

    private boolean ask(String address, List<Vacancy> leads, boolean followLeads) {
        // Before anything is known of the cluster, the address may be the leader's or a deep node's. Only look.
        boolean looking = hearsay == null;
        FeedRequest.Wish wish = looking ? FeedRequest.Wish.COMPARISON : FeedRequest.Wish.PLACE;
        Fingerprint last = treePosition.tip();
        FeedResponse answer;
        try {
            answer = new FeedRequest(wish, network.self(), last, feeder.subtree())
                    .send(network, address, ASK_LIMIT)
                    .join();
        } catch (CompletionException failure) {
            lastSetback = String.valueOf(
                    Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
            return false;
        }
        lastSetback = "%s is %s"
                .formatted(
                        answer.sender().id(), answer.verdict() == Verdict.FULL ? "full" : "not ready, or out of date");
        if (answer.verdict() == Verdict.UNFIT && answer.sender().voter() && isBehindItsArchive(address))
            showsALoss = answer.sender();
        if (!(answer.clusterView() instanceof ClusterView clusterView)) return false;
        if (file.history() == null && firstHistory.objectionTo(address, clusterView) instanceof String objection) {
            doubt = objection;
            return false;
        }
        doubt = null;
        if (hearsay == null || clusterView.term() >= hearsay.term()) hearsay = clusterView;
        if (followLeads) {
            leads.addAll(answer.referrals());
            addLeads(clusterView, leads);
        }
        if (answer.verdict() == Verdict.DIFFERENT) treePosition.dispute(last.index());
        if (looking || (answer.verdict() != Verdict.SAME && answer.verdict() != Verdict.BEHIND)) return false;
        if (!remember(clusterView, learnLineage(address, clusterView.history()))) return false;
        treePosition.moveUnder(answer);
        return true;
    }

    /** Blocks. Before this node serves, so that it never tells a client of its history without the ancestors. */
    private @Nullable Lineage learnLineage(String address, UUID history) {
        if (hasAskedForLineage || file.lineage() != null) return null;
        List<Lineage> shown = new ArrayList<>();
        hasAskedForLineage = new Descent(network, ASK_LIMIT).askLineage(address, history, shown::add);
        return shown.isEmpty() ? null : shown.getFirst();
    }

    /** Blocks. It uses the connection that is open. */
    private boolean isBehindItsArchive(String address) {
        return network.callInTurn(address, PeerServices.IS_BEHIND_ARCHIVE, new byte[0], ASK_LIMIT)
                .thenApply(answer -> answer[0] == 1)
                .exceptionally(_ -> false)
                .join();
    }

    /** The history is on disk before any of its entries, and from then on no node of another history is talked to. */
    private boolean remember(ClusterView clusterView, @Nullable Lineage learnt) {
        boolean first = file.history() == null;
        try {
            file.remember(clusterView.history(), clusterView.voters(), learnt);
        } catch (UncheckedIOException failure) {
            if (!Disk.isFull(Objects.requireNonNull(failure.getCause()))) throw failure;
            lastSetback = "this node's disk is full";
            return !first;
        }
        if (first) network.setHistory(clusterView.history());
        return true;
    }

    private long retryLater() {
        retryMillis = Math.min(2 * retryMillis, LAST_RETRY_MILLIS);
        return jittered(retryMillis);
    }

    private static long jittered(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextLong(millis / 2, 3 * millis / 2));
    }

    @Override
    public void close() {
        closed = true;
        loop.close();
    }
}
