package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.node.bundle.Bundle;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.bundle.Note;
import io.kestrel.node.bundle.WitnessedBundle;
import io.kestrel.node.pool.PoolWrite;
import io.kestrel.node.previous.PreviousPeers;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.protocol.RuleWire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/** Sends a front's bundles to the leader or, from a read replica, to its parent. */
final class Uplink implements Destination {
    /** A bundle ends with the request that takes it to this size. One that is larger by itself travels alone. */
    static final int BUNDLE_BYTES = 64 << 10;

    /** Thousands of rules may cover one tag. */
    private static final int MOST_COUNT_BYTES = 16 << 10;

    /** The memory account bounds it. */
    private final Queue<PendingAppend> ready = new MpscUnboundedArrayQueue<>(1024);

    private final Consensus consensus;
    private final Peers network;
    private final IndexedLog indexed;
    private final BooleanSupplier isIndexSound;
    private final LongConsumer onCommittedTerm;
    private final Deadlines deadlines;
    private final ClosedKeyCheck closedKeys;
    private final BundleWindow window;

    /** Keeps this node's clients apart from the leader's own, and from other nodes', in the leader's fair queues. */
    private final long salt;

    /** @param onReady has {@link #ship} called soon */
    Uplink(
            Consensus consensus,
            Peers network,
            IndexedLog indexed,
            BooleanSupplier isIndexSound,
            LongConsumer onCommittedTerm,
            Workers workers,
            BundleWindow window,
            Runnable onReady) {
        this.consensus = consensus;
        this.network = network;
        this.indexed = indexed;
        this.isIndexSound = isIndexSound;
        this.onCommittedTerm = onCommittedTerm;
        this.deadlines = workers.deadlines();
        this.window = window;
        this.salt = workers.env().randomLong() & Caller.CONNECTION_MASK;
        this.closedKeys = new ClosedKeyCheck(indexed, workers.resolves(), workers.failures(), pending -> {
            pending.timeAs(Stage.BUNDLE);
            ready.add(pending);
            onReady.run();
        });
    }

    @Override
    public boolean admits(PendingAppend pending) {
        if (!pending.mayBeSentOn()) pending.giveUp(Unavailable.noLeader());
        return pending.mayBeSentOn();
    }

    @Override
    public @Nullable RuleSet rulesFor(IndexView view) {
        boolean counts = consensus.role() != NodeStatus.Role.REPLICA && isIndexSound.getAsBoolean();
        return counts ? view.end().rules() : null;
    }

    /** The leader's own look-up in memory is cheaper than a witness's round trip. See journal/bundles.md. */
    @Override
    public boolean wantsWitness(boolean areCold) {
        return areCold && consensus.upstream() instanceof Member leader && !PreviousPeers.mayBeOne(network, leader);
    }

    @Override
    public void takeResolved(List<Found> bundle) {
        for (Found found : bundle) {
            byte[] counts = found.findings().countsToBytes();
            var findings = new Forwarded.Resolved(found.head(), ByteBuffer.wrap(counts));
            if (counts.length > MOST_COUNT_BYTES
                    || found.pending().moveTo(new AppendState.Resolved(findings, found.note())))
                closedKeys.pass(found.pending());
        }
    }

    @Override
    public void takeUnresolved(PendingAppend pending) {
        closedKeys.pass(pending);
    }

    boolean isEmpty() {
        return ready.isEmpty();
    }

    /** Sends all that is ready. Any thread may. */
    void ship() {
        Queue<PendingAppend> taken = takeReady();
        if (taken.isEmpty()) return;
        long term = consensus.term();
        if (consensus.upstream() instanceof Member upstream && consensus.role() != NodeStatus.Role.LEADER) {
            while (!taken.isEmpty()) shipOne(taken, upstream, term);
        } else {
            taken.forEach(pending -> pending.giveUp(Unavailable.noLeader()));
        }
    }

    private synchronized Queue<PendingAppend> takeReady() {
        int count = ready.size();
        Queue<PendingAppend> taken = new ArrayDeque<>(count);
        while (taken.size() < count && ready.poll() instanceof PendingAppend next) taken.add(next);
        return taken;
    }

    private void shipOne(Queue<PendingAppend> from, Member upstream, long term) {
        long nowNanos = deadlines.env().nanoTime();
        boolean isCurrent = !PreviousPeers.mayBeOne(network, upstream);
        List<PendingAppend> appends = new ArrayList<>();
        List<Forwarded> requests = new ArrayList<>();
        List<@Nullable Note> notes = new ArrayList<>();
        int bytes = 0;
        long windowBytes = 0;
        while (bytes < BUNDLE_BYTES
                && appends.size() < Bundle.MOST_REQUESTS
                && from.peek() instanceof PendingAppend next) {
            if (bytes > 0 && (next.group.length() > BUNDLE_BYTES || next.poolWrite != null)) break;
            var resolved = from.remove().state() instanceof AppendState.Resolved found ? found : null;
            if (!next.moveTo(new AppendState.Shipped())) continue;
            next.timeAs(Stage.UPSTREAM);
            appends.add(next);
            requests.add(toForward(next, resolved == null ? null : resolved.findings(), nowNanos));
            notes.add(resolved != null && isCurrent ? resolved.note() : null);
            bytes += requests.getLast().sizeBytes();
            if (resolved != null && isCurrent) windowBytes += next.weightBytes;
        }

        if (!appends.isEmpty()) {
            var route = new Shipment.Route(consensus, network, upstream.peerAddress(), term, salt, onCommittedTerm);
            var shipment = new Shipment(deadlines.env(), route, appends, window.take(windowBytes));
            var bundle = new Bundle(network.self().id(), salt + indexed.replacements(), requests);
            shipment.send(new WitnessedBundle(bundle, notes));
            deadlines.watch(shipment);
        }
    }

    private Forwarded toForward(PendingAppend pending, Forwarded.@Nullable Resolved findings, long nowNanos) {
        Caller caller = pending.caller;
        long client = caller.client() ^ salt;
        long nanosLeft = pending.giveUpNanos() - nowNanos;
        if (pending.ruleChange instanceof RuleChange change) {
            ByteBuffer body = ByteBuffer.wrap(RuleWire.toWire(change).toByteArray());
            return new Forwarded(client, nanosLeft, Forwarded.Kind.RULE_CHANGE, body, null);
        }
        if (pending.poolWrite instanceof PoolWrite change)
            return new Forwarded(client, nanosLeft, Forwarded.Kind.POOL_CHANGE, change.request(), null);
        FlatGroup group = pending.group;
        return new Forwarded(
                client,
                nanosLeft,
                group.isLone() ? Forwarded.Kind.APPEND : Forwarded.Kind.GROUP,
                ByteBuffer.wrap(group.bytes(), group.offset(), group.length()),
                findings,
                caller.writer(),
                caller.order());
    }
}
