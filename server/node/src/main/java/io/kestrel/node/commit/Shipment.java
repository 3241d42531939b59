package io.kestrel.node.commit;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerCallException;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.peer.Peers;
import io.kestrel.model.AppendResult;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Verdicts;
import io.kestrel.node.bundle.WitnessedBundle;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The appends of one bundle that has left. Unless it certainly never arrived, one that gets no verdict is Unknown. */
final class Shipment implements Deadlines.Watched {
    /** @param salt see {@link Uplink} */
    record Route(
            Consensus consensus, Peers network, String address, long term, long salt, LongConsumer onCommittedTerm) {}

    private final NodeEnvironment env;
    private final Route route;
    private final Runnable leaveWindow;

    /** One that has its answer is let go, since it is no longer charged for. */
    private final AtomicReferenceArray<@Nullable PendingAppend> appends;

    private final long sentNanos;
    private final long lastDeadlineNanos;
    private long termHeldNanos;

    /** @param leaveWindow runs once the leader has dealt with all that can be dealt with soon, or is no longer waited for */
    Shipment(NodeEnvironment env, Route route, List<PendingAppend> sent, Runnable leaveWindow) {
        this.env = env;
        this.route = route;
        this.leaveWindow = leaveWindow;
        this.sentNanos = env.nanoTime();
        this.termHeldNanos = sentNanos;
        this.appends = new AtomicReferenceArray<>(sent.size());

        long mostNanos = 0;
        for (int i = 0; i < sent.size(); i++) {
            appends.setPlain(i, sent.get(i));
            mostNanos = Math.max(mostNanos, sent.get(i).giveUpNanos() - sentNanos);
        }
        this.lastDeadlineNanos = sentNanos + mostNanos;
    }

    void send(WitnessedBundle sent) {
        if (sent.hasNotes()) {
            call(Lane.CALLS, PeerServices.WITNESSED_BUNDLE, sent.encode());
            return;
        }
        boolean relayed = route.consensus.role() == NodeStatus.Role.REPLICA;
        byte[] bytes = sent.bundle().encode();
        Lane lane = bytes.length > 2 * Uplink.BUNDLE_BYTES ? Lane.BULK : Lane.CALLS;
        call(lane, relayed ? PeerServices.RELAYED_BUNDLE : PeerServices.BUNDLE, bytes);
    }

    private void call(Lane lane, int service, byte[] request) {
        Duration timeout = Duration.ofNanos(Math.max(1, lastDeadlineNanos - env.nanoTime()));
        route.network
                .call(route.address, lane, service, request, timeout)
                .thenAccept(this::onVerdicts)
                .exceptionally(failure -> {
                    leaveWindow.run();
                    boolean mayHaveArrived =
                            service == PeerServices.MORE_VERDICTS || PeerCallException.mayHaveArrived(failure);
                    for (int i = 0; i < appends.length(); i++) fail(i, mayHaveArrived);
                    return null;
                });
    }

    private void onVerdicts(byte[] reply) {
        leaveWindow.run();
        route.onCommittedTerm.accept(Verdicts.termOf(reply));
        long ticket = Verdicts.read(reply, this::answer);
        if (ticket != Verdicts.COMPLETE)
            call(
                    Lane.CALLS,
                    PeerServices.MORE_VERDICTS,
                    ByteBuffer.allocate(Long.BYTES).putLong(ticket).array());
    }

    private void answer(List<AppendResult> answers, int request) {
        if (!(appends.getAndSet(request, null) instanceof PendingAppend pending)) return;
        if (answers.size() == pending.group.members()) pending.complete(answers);
        else if (answers.size() == 1 && answers.getFirst() instanceof AppendResult.Refused all)
            pending.completeAll(all);
        else pending.giveUp(Unavailable.leaderChanged());
    }

    private void fail(int request, boolean mayHaveArrived) {
        if (!(appends.getAndSet(request, null) instanceof PendingAppend pending)) return;
        if (mayHaveArrived) pending.giveUp(Unavailable.leaderChanged());
        else pending.completeAll(Unavailable.noLeader().asRefusal());
    }

    /** A frozen leader never answers. Once it has been replaced, the callers are better off settling their appends. */
    @Override
    public boolean isOver(long nowNanos) {
        if (route.consensus.term() == route.term) termHeldNanos = nowNanos;
        else leaveWindow.run();
        boolean replaced = nowNanos - termHeldNanos > Epochs.GRACE.toNanos();

        boolean over = true;
        for (int i = 0; i < appends.length(); i++) {
            if (!(appends.get(i) instanceof PendingAppend pending)) continue;
            boolean gone =
                    pending.caller.charge().isAbandoned() && RemoteCallers.isPatient(pending.giveUpNanos() - sentNanos);
            if (gone) RemoteCallers.tellGone(route.network, route.address, pending.caller.client() ^ route.salt);
            if (replaced || gone || pending.isAnswered()) fail(i, true);
            else over = false;
        }
        if (over) leaveWindow.run();
        return over;
    }
}
