package io.kestrel.node.spare;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.Invitation;
import io.kestrel.consensus.SpareAnswer;
import io.kestrel.consensus.SpareCall;
import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.SegmentLog;
import io.kestrel.model.Member;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.tree.ReadReplica;
import io.kestrel.node.work.Loop;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Offers a spare to the voters, until it is one.
 *
 * <pre>
 * CATCHING_UP <-> READY         as any read replica
 * READY        -> JOINING       the leader has invited it, and a majority of the voters has its log. It starts again as a voter.
 * CATCHING_UP  -> JOINING       it is among the voters already, so its disk has gone back or been emptied
 * JOINING      -> CATCHING_UP   no voter that answers has a use for it, so its swap was called off or overtaken
 * </pre>
 *
 * It stores nothing. After a crash the folder is a spare's or a voter's, and the leader still knows of the swap.
 */
public final class SpareDuty implements AutoCloseable {
    private static final long BETWEEN_OFFERS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A voter whose log stands still for so long cannot catch up as a read replica. The others may need it to accept a loss. */
    private static final long STANDSTILL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final NodeConfig config;
    private final PeerNetwork network;
    private final Consensus consensus;
    private final LocalState state;
    private final BooleanSupplier isBackedByAMajority;
    private final Consumer<Invitation> join;
    private final Runnable leave;
    private final Loop loop;
    private volatile @Nullable String objection;

    /** From the turn before. The newest is usually a few entries ahead of this log. */
    private @Nullable Invitation earlier;

    private long lastIndex = -1;
    private long grewNanos;

    /**
     * @param isBackedByAMajority asks the voters whether they have this log, and blocks
     * @param join asks for the node's runtime to be replaced by a voter's, and does not block
     * @param leave the same, by a read replica's
     */
    public SpareDuty(
            NodeConfig config,
            PeerNetwork network,
            Consensus consensus,
            LocalState state,
            BooleanSupplier isBackedByAMajority,
            Consumer<Invitation> join,
            Runnable leave) {
        this.config = config;
        this.network = network;
        this.consensus = consensus;
        this.state = state;
        this.isBackedByAMajority = isBackedByAMajority;
        this.join = join;
        this.leave = leave;
        loop = new Loop("spare", this::turn, config.onFatal());
    }

    public void start() {
        loop.start();
    }

    /** Whether this node still is one. */
    public boolean isSpare() {
        return consensus instanceof ReadReplica;
    }

    public List<String> warnings() {
        return isSpare() && objection instanceof String reason
                ? List.of("This spare cannot become a voter: " + reason + ".")
                : List.of();
    }

    private long turn() {
        if (!(consensus instanceof ReadReplica replica)) {
            // An offer from a voter would pass for a sign of life, and one from a former voter is of no use.
            if (!consensus.hasVoted() && isUnneeded() && consensus.isOutsider()) leave.run();
            return BETWEEN_OFFERS_NANOS;
        }
        Stream<String> addresses =
                replica.leader() != null ? voters() : Stream.concat(voters(), replica.contacts().stream());
        List<SpareAnswer> answers =
                offer(addresses, state.readiness().isReady() ? Spare.State.READY : Spare.State.CATCHING_UP);
        objection = answers.stream()
                .flatMap(answer -> answer instanceof SpareAnswer.Unusable(String why) ? Stream.of(why) : Stream.empty())
                .findFirst()
                .orElse(null);
        Invitation newest = answers.stream()
                .flatMap(answer ->
                        answer instanceof SpareAnswer.Invited(Invitation one) ? Stream.of(one) : Stream.empty())
                .max(Comparator.comparingLong(invitation -> invitation.at().index()))
                .orElse(null);
        if (newest == null || state.log().lastIndex() != lastIndex) grewNanos = System.nanoTime();
        lastIndex = state.log().lastIndex();
        if (newest != null) acceptable(newest).ifPresent(join);
        earlier = newest;
        return BETWEEN_OFFERS_NANOS;
    }

    /** One voter's word would not do: it may not have heard of the swap yet. */
    private boolean isUnneeded() {
        List<SpareAnswer> answers = offer(voters(), Spare.State.JOINING);
        return !answers.isEmpty() && answers.stream().allMatch(SpareAnswer.Unneeded.class::isInstance);
    }

    private Optional<Invitation> acceptable(Invitation newest) {
        Optional<Invitation> held = Stream.concat(Stream.of(newest), Stream.ofNullable(earlier))
                .filter(this::isInTheLog)
                .findFirst();
        if (!newest.votesAlready())
            return held.filter(_ -> state.readiness().isReady() && isBackedByAMajority.getAsBoolean());
        // As a voter it counts after one commit, and as a read replica not until it has the whole log.
        boolean lacksMost = lastIndex < newest.at().index() / 2;
        boolean isOfThatHistory = lastIndex == 0 || newest.history().equals(consensus.history());
        boolean goesWithout = isOfThatHistory && (lacksMost || System.nanoTime() - grewNanos > STANDSTILL_NANOS);
        return held.or(() -> Optional.of(newest.withoutCheckpoint()).filter(_ -> goesWithout));
    }

    private boolean isInTheLog(Invitation invitation) {
        SegmentLog log = state.log();
        return invitation.at().index() <= log.lastIndex()
                && log.repair()
                        .readableFingerprint(invitation.at().index())
                        .filter(invitation.at()::equals)
                        .isPresent();
    }

    private Stream<String> voters() {
        return consensus.members().stream().map(Member::peerAddress);
    }

    /** Blocks until each has answered or failed. */
    private List<SpareAnswer> offer(Stream<String> addresses, Spare.State own) {
        List<CompletableFuture<Optional<SpareAnswer>>> calls = addresses
                .filter(address ->
                        !address.isEmpty() && !address.equals(network.self().peerAddress()))
                .distinct()
                .map(address -> SpareCall.offer(
                                network, address, own, config.consensus().quorum())
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty()))
                .toList();
        return calls.stream().flatMap(call -> call.join().stream()).toList();
    }

    @Override
    public void close() {
        loop.close();
    }
}
