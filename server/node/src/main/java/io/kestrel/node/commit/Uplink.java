package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.RuleChange;
import io.kestrel.node.api.Caller;
import io.kestrel.node.bundle.Bundle;
import io.kestrel.node.bundle.Forwarded;
import io.kestrel.node.state.IndexedLog;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Loop;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Runner;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.protocol.RuleWire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jctools.queues.MpscUnboundedArrayQueue;

/** Gathers a node's appends into bundles, for the leader or, from a read replica, for its parent. A lone one leaves at once. */
final class Uplink implements AutoCloseable {
    /** A bundle ends with the request that takes it to this size. One that is larger by itself travels alone. */
    static final int BUNDLE_BYTES = 64 << 10;

    /** The memory account bounds it. */
    private final NodeEnvironment env;

    private final Queue<PendingAppend> outbox = new MpscUnboundedArrayQueue<>(1024);

    private final Consensus consensus;
    private final Peers network;
    private final IndexedLog indexed;
    private final Deadlines deadlines;
    private final long intervalNanos;
    private final Runner loop;
    private final LongConsumer onCommittedTerm;

    /** Keeps this node's clients apart from the leader's own, and from other nodes', in the leader's fair queues. */
    private final long salt;

    /** @param interval the least time between bundles that are not full. Without it they would shrink to a few appends. */
    Uplink(
            Duration interval,
            Consensus consensus,
            Peers network,
            IndexedLog indexed,
            Workers workers,
            LongConsumer onCommittedTerm) {
        this.env = workers.env();
        this.salt = env.randomLong() & Caller.CONNECTION_MASK;
        this.onCommittedTerm = onCommittedTerm;
        this.consensus = consensus;
        this.network = network;
        this.indexed = indexed;
        this.deadlines = workers.deadlines();
        this.intervalNanos = interval.toNanos();
        this.loop = env.newLoop("uplink", this::turn, workers.onFatal());
        loop.start();
    }

    void send(PendingAppend pending) {
        pending.timeAs(Stage.BUNDLE);
        outbox.add(pending);
        loop.signal();
    }

    private long turn() {
        if (outbox.isEmpty()) return Loop.UNTIL_SIGNALLED;

        long beganNanos = env.nanoTime();
        long term = consensus.term();
        Member upstream = consensus.upstream();
        if (upstream == null || consensus.role() == NodeStatus.Role.LEADER) {
            outbox.remove().giveUp(Unavailable.noLeader());
            return Loop.AGAIN;
        }

        List<PendingAppend> appends = new ArrayList<>();
        List<Forwarded> requests = new ArrayList<>();
        int bytes = 0;
        while (bytes < BUNDLE_BYTES && outbox.peek() instanceof PendingAppend next) {
            if (appends.size() == Bundle.MOST_REQUESTS || (bytes > 0 && next.group.length() > BUNDLE_BYTES)) {
                bytes = BUNDLE_BYTES;
            } else if (outbox.remove().letGo()) {
                next.timeAs(Stage.UPSTREAM);
                appends.add(next);
                requests.add(toForward(next, beganNanos));
                bytes += requests.getLast().sizeBytes();
            }
        }

        if (!appends.isEmpty()) {
            var shipment =
                    new Shipment(env, consensus, network, upstream.peerAddress(), term, salt, onCommittedTerm, appends);
            shipment.send(new Bundle(network.self().id(), salt + indexed.replacements(), requests));
            deadlines.watch(shipment);
        }
        return bytes >= BUNDLE_BYTES ? Loop.AGAIN : Math.max(Loop.AGAIN, intervalNanos - (env.nanoTime() - beganNanos));
    }

    private Forwarded toForward(PendingAppend pending, long nowNanos) {
        long client = pending.caller.client() ^ salt;
        long nanosLeft = pending.giveUpNanos() - nowNanos;
        if (pending.ruleChange instanceof RuleChange change) {
            ByteBuffer body = ByteBuffer.wrap(RuleWire.toWire(change).toByteArray());
            return new Forwarded(client, nanosLeft, Forwarded.Kind.RULE_CHANGE, body, null);
        }

        FlatGroup group = pending.group;
        return new Forwarded(
                client,
                nanosLeft,
                group.isLone() ? Forwarded.Kind.APPEND : Forwarded.Kind.GROUP,
                ByteBuffer.wrap(group.bytes(), group.offset(), group.length()),
                pending.handedOn,
                pending.caller.writer(),
                pending.caller.order());
    }

    @Override
    public void close() {
        loop.close();
    }
}
