package io.kestrel.consensus;

import io.kestrel.consensus.core.CoreHost;
import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.core.VoterCore;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.slow.Diagnosis;
import io.kestrel.model.Member;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node, as the core sees it. */
record RunningNode(
        VoterContext context,
        CommitListener listener,
        StepRunner steps,
        Supplier<PeerStatus.Profile> profiles,
        Supplier<Diagnosis> diagnoses)
        implements CoreHost {
    private static final Logger LOG = LoggerFactory.getLogger(VoterCore.class);

    @Override
    public long nanos() {
        return context.clock().nanos();
    }

    @Override
    public Health diskHealth() {
        return context.self().health();
    }

    @Override
    public long pendingWriteNanos() {
        return context.self().pendingWriteNanos();
    }

    @Override
    public long oldestPendingRead() {
        return Math.min(context.self().oldestPendingRead(), listener.oldestPendingRead());
    }

    @Override
    public boolean isSequencingHugeAppend() {
        return listener.isSequencingHugeAppend();
    }

    @Override
    public long sequencerCpuNanos() {
        return listener.sequencerCpuNanos();
    }

    @Override
    public long appliedPosition() {
        return listener.appliedPosition();
    }

    @Override
    public boolean canServeAppends() {
        return listener.canServeAppends() && context.self().lostCommit() == null;
    }

    @Override
    public boolean isCold() {
        return listener.isCold();
    }

    @Override
    public boolean hasAppendsWaiting() {
        return listener.hasAppendsWaiting();
    }

    @Override
    public long sequencingProgress() {
        return listener.sequencingProgress();
    }

    @Override
    public boolean hasVoted(String node) {
        return context.addresses().hasVoted(node);
    }

    @Override
    public @Nullable String addedAt(String node) {
        return context.addresses().added().get(node);
    }

    @Override
    public boolean isLogDisputed() {
        return listener.isLogDisputed() || context.self().lostCommit() != null;
    }

    @Override
    public boolean awaitsItsArchive() {
        return !listener.archiveGate().isOpen();
    }

    @Override
    public boolean isInLeaderZone(String voter) {
        PeerNetwork network = context.network();
        String zone = network.leaderZone();
        if (voter.equals(context.id())) return network.self().isIn(zone);
        return !zone.isEmpty()
                && context.addressOf(voter) instanceof String address
                && network.memberAt(address) instanceof Member heard
                && heard.isIn(zone)
                && network.leaderZoneAt(address).equals(zone);
    }

    @Override
    public String zoneOf(String voter) {
        if (voter.equals(context.id())) return context.network().self().zone();
        return context.addresses().of(voter) instanceof String address
                        && context.network().memberAt(address) instanceof Member heard
                ? heard.zone()
                : "";
    }

    @Override
    public Diagnosis diagnosis() {
        return diagnoses.get();
    }

    @Override
    public List<Spare> spares() {
        return context.spares().usable();
    }

    @Override
    public MembershipNotes membershipNotes() {
        return context.addresses().notes();
    }

    @Override
    public long replaceAfterNanos() {
        return context.options().replaceAfter().toNanos();
    }

    @Override
    public PeerStatus.Profile profile() {
        return profiles.get();
    }

    @Override
    public void warn(String message) {
        // A log on a stalled disk must not hold up heartbeats.
        steps.afterwards(() -> context.pool().execute(() -> LOG.warn(message)));
    }
}
