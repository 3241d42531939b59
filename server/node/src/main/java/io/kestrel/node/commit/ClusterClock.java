package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.Member;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Loop;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The time that a leader stamps events with. Timestamps never decrease, so one wrong clock would spoil them for long after it
 * was corrected. Every voter therefore keeps reading the others' clocks, and {@link ClockReadings} lets them outvote its own.
 */
public final class ClusterClock implements AutoCloseable {
    /** Also the most by which a reading can be late. */
    private static final Duration ASK_LIMIT = Duration.ofMillis(500);

    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
    private static final Duration BETWEEN_FIRST_ROUNDS = Duration.ofMillis(50);

    private final InstantSource own;
    private final Consensus consensus;
    private final PeerNetwork network;
    private final ClockReadings readings;
    private final Loop loop;
    private volatile boolean compared;

    public ClusterClock(
            InstantSource own,
            AppliedLog applied,
            Consensus consensus,
            PeerNetwork network,
            Consumer<Throwable> onFatal) {
        this.own = own;
        this.consensus = consensus;
        this.network = network;
        readings = new ClockReadings(() -> applied.head().timestampMillis());
        loop = new Loop("clock", this::round, onFatal);
    }

    /** Only for a voter. */
    public void start() {
        network.serve(
                PeerServices.CLOCK,
                _ -> CompletableFuture.completedFuture(
                        new Encoder().number(own.millis()).toBytes()));
        loop.start();
    }

    /** A clock is most often wrong just after a boot, so nothing is stamped before this holds. */
    boolean hasBeenCompared() {
        return compared;
    }

    long millis() {
        return readings.correct(own.millis(), System.nanoTime());
    }

    public Optional<String> warning() {
        long ownMillis = own.millis();
        long aheadMillis = ownMillis - readings.correct(ownMillis, System.nanoTime());
        if (aheadMillis == 0) return Optional.empty();
        return Optional.of(
                "This node's clock is %d s %s the other voters'. When it leads, it stamps events with their time. Check the clocks."
                        .formatted(Math.abs(aheadMillis) / 1000, aheadMillis > 0 ? "ahead of" : "behind"));
    }

    private long round() {
        // A majority was running by then, so those of it that do not answer cannot: they are of an earlier release.
        boolean lastChance = consensus.confirmed();
        List<Member> others = consensus.members().stream()
                .filter(voter -> !voter.id().equals(network.self().id()))
                .toList();
        readings.keepOnly(others.stream().map(Member::id).toList());
        CompletableFuture.allOf(
                        others.stream().map(voter -> ask(voter, others.size())).toArray(CompletableFuture<?>[]::new))
                .join();
        if (lastChance || others.isEmpty()) compared = true;
        return (compared ? BETWEEN_ROUNDS : BETWEEN_FIRST_ROUNDS).toNanos();
    }

    private CompletableFuture<Void> ask(Member voter, int others) {
        if (voter.peerAddress().isEmpty()) return CompletableFuture.completedFuture(null);
        long askedNanos = System.nanoTime();
        return network.call(voter.peerAddress(), PeerNetwork.Lane.CONTROL, PeerServices.CLOCK, new byte[0], ASK_LIMIT)
                .thenAccept(reply -> {
                    long nowNanos = System.nanoTime();
                    // After a pause of this process, an answer may come before its call is timed out.
                    if (nowNanos - askedNanos > ASK_LIMIT.toNanos()) return;
                    readings.add(voter.id(), new Decoder(reply).number(), nowNanos);
                    if (2 * readings.count() >= others) compared = true;
                })
                .exceptionally(_ -> null);
    }

    @Override
    public void close() {
        loop.closeWithin(Duration.ZERO);
    }
}
