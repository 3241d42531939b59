package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Ancestor.Cause;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a voter has lately heard of its peers' histories, and what follows from it. No I/O.
 *
 * @param head of this voter's own log
 * @param answers from the nodes that this one asked, at the addresses that it knows them by
 * @param callers from the nodes that asked this one. Anyone may call, so they can never stop it.
 * @param keptBy for each later history that has said so, whether it took over all of this voter's batches
 * @param hasWord whether an operator has vouched for this process
 * @param entered the later history that its floor is from, if its disk has gone back to before that
 */
record HistoryView(
        HistoryStatus own,
        ChainHead head,
        Voters voters,
        List<HistoryStatus> answers,
        List<HistoryStatus> callers,
        Map<UUID, Boolean> keptBy,
        boolean hasWord,
        @Nullable UUID entered) {
    HistoryView(
            HistoryStatus own,
            ChainHead head,
            Voters voters,
            List<HistoryStatus> answers,
            List<HistoryStatus> callers) {
        this(own, head, voters, answers, callers, Map.of(), false, null);
    }

    /**
     * A voter whose history has come to nothing, while a sibling has committed, is judged as a voter of the history that both began
     * from. It must have no entry, floor or commit of its own history, so that it gives up no more than such a voter would.
     * On an operator's word it is enough that the sibling ranks higher, since neither may have a majority without this voter.
     */
    HistoryView besideASibling() {
        if (!(own.lineage() instanceof Lineage lineage)
                || entered != null
                || !lineage.fork().covers(own.lastEntry())
                || !lineage.fork().covers(own.incarnation().floor())
                || Stream.concat(Stream.of(own), answers.stream())
                        .anyMatch(
                                node -> isOrFollows(node, own.history()) && (node.hasLeader() || node.hasCommitted())))
            return this;
        return answers.stream()
                .filter(peer ->
                        voters.contains(peer.id()) && (peer.hasCommitted() || (hasWord && outranks(peer, lineage))))
                .flatMap(peer -> Stream.ofNullable(peer.lineage()))
                .flatMap(theirs -> Stream.ofNullable(lineage.lastSharedWith(theirs)))
                .findFirst()
                .map(shared -> new HistoryView(
                        ownIn(shared), head, voters, only(answers, lineage), List.of(), keptBy, hasWord, null))
                .orElse(this);
    }

    /** Never so both ways, or two voters could change places. */
    private static boolean outranks(HistoryStatus peer, Lineage own) {
        if (peer.hasHadALeader()) return true;
        return peer.lineage() instanceof Lineage theirs
                && !peer.lacksBase()
                && Comparator.comparing(Lineage::base)
                                .thenComparing(Lineage::history)
                                .compare(theirs, own)
                        > 0;
    }

    /** Whether only an operator's word is missing for this voter to be judged {@linkplain #besideASibling so}. */
    boolean joinsASiblingOnAWord() {
        return !hasWord && !withWord(true).besideASibling().own.history().equals(own.history());
    }

    private static List<HistoryStatus> only(List<HistoryStatus> nodes, Lineage siblingsOf) {
        return nodes.stream()
                .filter(node -> node.lineage() instanceof Lineage theirs && siblingsOf.lastSharedWith(theirs) != null)
                .toList();
    }

    /** Without its floor, which is only its own history's base. */
    private HistoryStatus ownIn(UUID ancestor) {
        var process =
                new Incarnation(own.incarnation().boot(), own.incarnation().standing());
        return new HistoryStatus(
                own.id(), ancestor, null, process, own.lastEntry(), own.acceptsLoss(), false, own.canLead());
    }

    /** The nodes of later histories that must say whether those have this voter's batches, before it can enter one. */
    List<HistoryStatus> toCompareWith() {
        return Stream.concat(answers.stream(), callers.stream())
                .filter(peer -> peer.descendsFrom(own.history()) && isInDoubt(Objects.requireNonNull(peer.lineage())))
                .distinct()
                .toList();
    }

    /**
     * A new history that this node can enter.
     *
     * @param pledgedTo it leaves that one only for a history that has committed
     */
    Optional<HistoryChange> change(@Nullable UUID pledgedTo) {
        if (own.hasLeader()) return Optional.empty();
        // A history that was begun just as the old one found a leader never commits, and nobody should follow it.
        boolean oldOneGoesOn =
                answers.stream().anyMatch(peer -> peer.history().equals(own.history()) && peer.hasLeader());
        return Stream.concat(answers.stream(), callers.stream())
                .filter(peer -> peer.descendsFrom(own.history()))
                .filter(peer ->
                        peer.hasCommitted() || (!oldOneGoesOn && (pledgedTo == null || isOrFollows(peer, pledgedTo))))
                .max(Comparator.comparing(HistoryStatus::hasCommitted)
                        .thenComparingInt(peer ->
                                Objects.requireNonNull(peer.lineage()).forks().size()))
                .map(HistoryStatus::lineage)
                .filter(this::canEnter)
                .map(next -> new HistoryChange(next, agreedTo(next)));
    }

    private static boolean isOrFollows(HistoryStatus peer, UUID history) {
        return peer.history().equals(history) || peer.descendsFrom(history);
    }

    /** Whether a vouch has left out some of this log, which it would if the end never committed. */
    boolean isBarredByAVouch() {
        return answers.stream()
                .anyMatch(peer -> mayCutFor(peer) && isBarredFrom(Objects.requireNonNull(peer.lineage())));
    }

    private boolean mayCutFor(HistoryStatus peer) {
        return peer.forkFrom(own.history()) instanceof Fork fork
                && (fork.cause() == Cause.VOUCH || (fork.head() != null && peer.hasCommitted()));
    }

    /**
     * As this voter would see things with only that part of its log, and of the histories for which it may cut. Once one of those
     * commits, holding out saves nothing that a copy would not, so only a commit that the voter knows of keeps it out.
     */
    HistoryView keepingOnly(Seen seen) {
        var shorter = new HistoryStatus(
                own.id(),
                own.history(),
                own.lineage(),
                own.incarnation(),
                seen.lastCommit(),
                false,
                own.hasLeader(),
                own.canLead());
        Predicate<HistoryStatus> counts = peer -> !peer.descendsFrom(own.history()) || mayCutFor(peer);
        List<HistoryStatus> counted = answers.stream().filter(counts).toList();
        boolean hasGoneOn = counted.stream()
                .anyMatch(peer ->
                        peer.descendsFrom(own.history()) && (peer.hasCommitted() || (hasWord && peer.hasHadALeader())));
        ChainHead known = hasGoneOn ? seen.committed() : seen.head();
        return new HistoryView(shorter, known, voters, counted, List.of()).havingEntered(entered);
    }

    HistoryView knowing(Map<UUID, Boolean> kept) {
        return new HistoryView(own, head, voters, answers, callers, kept, hasWord, entered);
    }

    HistoryView withWord(boolean given) {
        return new HistoryView(own, head, voters, answers, callers, keptBy, given, entered);
    }

    HistoryView havingEntered(@Nullable UUID history) {
        return new HistoryView(own, head, voters, answers, callers, keptBy, hasWord, history);
    }

    /** A later history that this voter cannot enter, and that has yet to show that it can do without it. */
    Optional<Lineage> shutOutBy() {
        if (answers.stream().anyMatch(peer -> peer.history().equals(own.history()) && peer.hasLeader()))
            return Optional.empty();
        return answers.stream()
                .filter(peer -> voters.contains(peer.id()) && peer.descendsFrom(own.history()))
                .map(peer -> Objects.requireNonNull(peer.lineage()))
                .filter(this::isBarredFrom)
                .findFirst();
    }

    boolean wouldEnterOnAWord(Lineage next) {
        return !withWord(true).isBarredFrom(next);
    }

    /** The history in which the cluster has gone on without entries that this node holds. */
    Optional<Lineage> givenUpBy() {
        return givenUpByWordOf(voters::contains);
    }

    Optional<Lineage> givenUpByWordOf(Predicate<String> counts) {
        if (own.hasLeader()) return Optional.empty();
        return answers.stream()
                .filter(peer -> counts.test(peer.id()) && peer.descendsFrom(own.history()) && peer.hasCommitted())
                .map(peer -> Objects.requireNonNull(peer.lineage()))
                .filter(this::isBarredFrom)
                .findFirst();
    }

    /** The history that a majority of {@code group} holds, if this node neither holds it nor can enter it. */
    Optional<UUID> foreignAmong(Collection<String> group, int groupSize) {
        List<UUID> foreign = answers.stream()
                .filter(peer -> group.contains(peer.id()) && isForeign(peer))
                .map(HistoryStatus::history)
                .toList();
        return foreign.stream()
                .filter(history -> foreign.stream().filter(history::equals).count() > groupSize / 2)
                .findFirst();
    }

    /** If the one log that could settle the doubt is gone, the new history may need this voter in order to accept that loss too. */
    private boolean canEnter(Lineage next) {
        boolean baseIsAway = nodesOf(next).allMatch(HistoryStatus::lacksBase);
        return !isBarredFrom(next) && (!isInDoubt(next) || (own.acceptsLoss() && baseIsAway));
    }

    /**
     * A voter cannot tell whether its last batches were acknowledged, so it gives them up only to a history whose majority may need
     * it: one that it agreed to, or, on an operator's word, one that does not commit. A floor beyond the fork proves a plain vouch
     * wrong, and would be erased by entering.
     */
    private boolean isBarredFrom(Lineage next) {
        Fork fork = forkTo(next);
        boolean isCalledUpon = hasWord && nodesOf(next).noneMatch(HistoryStatus::hasCommitted);
        boolean lacksBatches = !isCalledUpon && (fork.endsBefore(head) || !keptBy.getOrDefault(next.history(), true));
        return !fork.covers(own.lastEntry()) || ((lacksBatches || provesALossIn(next)) && !agreedTo(next));
    }

    private boolean provesALossIn(Lineage next) {
        if (next.history().equals(entered)) return false;
        Fork fork = entered != null && next.forkFrom(entered) instanceof Fork later ? later : forkTo(next);
        return fork.cause() == Cause.VOUCH && !fork.covers(own.incarnation().floor());
    }

    private boolean isInDoubt(Lineage next) {
        return forkTo(next).head() instanceof ChainHead kept
                && !head.equals(kept)
                && !head.equals(ChainHead.EMPTY)
                && !keptBy.containsKey(next.history())
                && !agreedTo(next)
                && !isBarredFrom(next);
    }

    private Stream<HistoryStatus> nodesOf(Lineage next) {
        return Stream.concat(answers.stream(), callers.stream())
                .filter(peer -> peer.history().equals(next.history()));
    }

    private boolean agreedTo(Lineage next) {
        return next.willingBoots().contains(own.incarnation().boot());
    }

    private boolean isForeign(HistoryStatus peer) {
        if (peer.history().equals(own.history())) return false;
        boolean mayYetFollow = own.descendsFrom(peer.history()) && !peer.hasLeader();
        boolean canBeEntered =
                peer.descendsFrom(own.history()) && !isBarredFrom(Objects.requireNonNull(peer.lineage()));
        return !mayYetFollow && !canBeEntered;
    }

    private Fork forkTo(Lineage next) {
        return Objects.requireNonNull(next.forkFrom(own.history()));
    }
}
