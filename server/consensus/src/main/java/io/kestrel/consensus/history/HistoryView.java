package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHead;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a voter has lately heard of its peers' histories, and what follows from it. No I/O.
 *
 * @param head of this voter's own log
 * @param answers from the nodes that this one asked, at the addresses that it knows them by
 * @param callers from the nodes that asked this one. Anyone may call, so they can never stop it.
 * @param keptBy for each later history that has said so, whether it took over all of this voter's batches
 */
record HistoryView(
        HistoryStatus own,
        ChainHead head,
        Voters voters,
        List<HistoryStatus> answers,
        List<HistoryStatus> callers,
        Map<UUID, Boolean> keptBy) {
    private static final Comparator<HistoryStatus> MOST_COMPLETE_FIRST =
            Comparator.comparing(HistoryStatus::lastEntry).reversed().thenComparing(HistoryStatus::id);

    HistoryView(
            HistoryStatus own,
            ChainHead head,
            Voters voters,
            List<HistoryStatus> answers,
            List<HistoryStatus> callers) {
        this(own, head, voters, answers, callers, Map.of());
    }

    /** The nodes of later histories that must say whether those have this voter's batches, before it can enter one. */
    List<HistoryStatus> toCompareWith() {
        return Stream.concat(answers.stream(), callers.stream())
                .filter(peer -> peer.descendsFrom(own.history()) && isInDoubt(Objects.requireNonNull(peer.lineage())))
                .distinct()
                .toList();
    }

    /** A new history that this node can enter, or should begin. */
    Optional<HistoryChange> change(Supplier<UUID> newId) {
        if (own.hasLeader()) return Optional.empty();
        // A history that was begun just as the old one found a leader never commits, and nobody should follow it.
        boolean oldOneGoesOn = ofThisHistory().anyMatch(HistoryStatus::hasLeader);
        return Stream.concat(answers.stream(), callers.stream())
                .filter(peer -> peer.descendsFrom(own.history()) && (hasCommitted(peer) || !oldOneGoesOn))
                .max(Comparator.comparing(HistoryView::hasCommitted))
                .map(peer -> Optional.ofNullable(peer.lineage()).filter(this::canEnter))
                .orElseGet(() -> oldOneGoesOn ? Optional.empty() : begin(newId))
                .map(next -> new HistoryChange(next, agreedTo(next)));
    }

    /** The nodes that hold more than this one. Its own log may be too short to know that they vote. */
    List<String> moreComplete() {
        return ofThisHistory()
                .filter(peer -> peer.lastEntry().isAfter(own.lastEntry()))
                .map(HistoryStatus::id)
                .sorted()
                .toList();
    }

    /** Whether it is for another node to begin a new history. */
    boolean defersToAnother() {
        return !moreComplete().isEmpty()
                || fellows().anyMatch(peer -> peer.canLead() && MOST_COMPLETE_FIRST.compare(peer, own) < 0);
    }

    /** The history in which the cluster has gone on without entries that this node holds. */
    Optional<Lineage> givenUpBy() {
        if (own.hasLeader()) return Optional.empty();
        return answers.stream()
                .filter(peer -> voters.contains(peer.id()) && peer.descendsFrom(own.history()) && hasCommitted(peer))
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
        boolean baseIsAway = Stream.concat(answers.stream(), callers.stream())
                .filter(peer -> peer.history().equals(next.history()))
                .allMatch(HistoryStatus::lacksBase);
        return !isBarredFrom(next) && (!isInDoubt(next) || (own.acceptsLoss() && baseIsAway));
    }

    /**
     * A voter cannot tell whether its last batches were acknowledged, so it gives them up only if it agreed to that history, whose
     * majority may need it.
     */
    private boolean isBarredFrom(Lineage next) {
        boolean lacksBatches = next.endsBefore(head) || !keptBy.getOrDefault(next.history(), true);
        return !next.covers(own.lastEntry()) || (lacksBatches && !agreedTo(next));
    }

    private boolean isInDoubt(Lineage next) {
        return next.baseHead() instanceof ChainHead kept
                && !head.equals(kept)
                && !head.equals(ChainHead.EMPTY)
                && !keptBy.containsKey(next.history())
                && !agreedTo(next)
                && !isBarredFrom(next);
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

    private Optional<Lineage> begin(Supplier<UUID> newId) {
        if (!own.canLead() || defersToAnother()) return Optional.empty();
        List<HistoryStatus> willing = Stream.concat(Stream.of(own), fellows())
                .filter(voter ->
                        voter.acceptsLoss() || voter.incarnation().standing().trusted())
                .filter(voter -> voter.lastEntry().compareTo(own.lastEntry()) <= 0)
                .toList();
        Set<Long> boots =
                willing.stream().map(voter -> voter.incarnation().boot()).collect(Collectors.toSet());
        boolean majority = isMajority(willing, voters.current())
                && (!voters.isChanging() || isMajority(willing, voters.outgoing()));
        return majority && willing.stream().anyMatch(HistoryStatus::acceptsLoss)
                ? Optional.of(new Lineage(newId.get(), own.history(), own.lastEntry(), boots, head))
                : Optional.empty();
    }

    private Stream<HistoryStatus> fellows() {
        return ofThisHistory().filter(peer -> voters.contains(peer.id()));
    }

    private Stream<HistoryStatus> ofThisHistory() {
        return answers.stream().filter(peer -> peer.history().equals(own.history()));
    }

    private static boolean isMajority(List<HistoryStatus> some, List<String> group) {
        return some.stream().filter(voter -> group.contains(voter.id())).count() > group.size() / 2;
    }

    private static boolean hasCommitted(HistoryStatus peer) {
        return peer.incarnation().standing() == Standing.CONFIRMED;
    }
}
