package io.kestrel.consensus;

import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the cluster to a newer entry format, once every voter has said that it can read it, and can vote at it. */
final class FormatUpgrade {
    private static final Logger LOG = LoggerFactory.getLogger(FormatUpgrade.class);

    private final VoterContext context;
    private final AtomicBoolean proposing = new AtomicBoolean();

    FormatUpgrade(VoterContext context) {
        this.context = context;
    }

    /** For the leader. It does not block. */
    void tick(Raft raft, long term) {
        int current = context.format().current();
        if (current == context.network().versions().newestFormat() || !raft.hasStarted(term)) return;
        int readable = raft.recentVoters().all().stream()
                .mapToInt(voter -> versionsOf(voter) instanceof Versions known ? newestFormatOf(voter, known) : current)
                .reduce(context.network().versions().newestFormat(), Math::min);
        if (readable <= current || !proposing.compareAndSet(false, true)) return;
        raft.propose(term, Barrier.PLAIN.withFormat(readable)).whenComplete((_, failure) -> {
            if (failure == null) LOG.info("Every voter reads entry format {}, so the cluster now writes it.", readable);
            proposing.set(false);
        });
    }

    private int newestFormatOf(String voter, Versions versions) {
        return roleOf(voter) == CertificateRole.VOTER
                ? versions.newestFormat()
                : Math.min(versions.newestFormat(), CertificateRole.REQUIRED_FROM_FORMAT - 1);
    }

    /** Names the voters whose certificates hold the move back, unless this node is meant to hold it back anyway. */
    Stream<String> warnings(List<String> voters) {
        int awaited = CertificateRole.REQUIRED_FROM_FORMAT;
        if (context.network().history() == null
                || context.format().current() >= awaited
                || context.network().versions().newestFormat() < awaited) return Stream.empty();
        return voters.stream()
                .filter(voter -> roleOf(voter) == CertificateRole.NONE)
                .map(voter -> "The cluster cannot move to entry format %d: %s"
                        .formatted(awaited, CertificateRole.whatIsMissingFor(voter)));
    }

    /** Each voter's versions, for an operator who wonders which of them holds an upgrade back. */
    Map<String, Object> details(List<String> voters) {
        Map<String, Object> details = new LinkedHashMap<>();
        for (String voter : voters) {
            if (!(versionsOf(voter) instanceof Versions theirs)) continue;
            Map<String, Object> one = new LinkedHashMap<>();
            one.put("release", theirs.release());
            context.network().versions().protocolWith(theirs).ifPresent(protocol -> one.put("protocol", protocol));
            one.put("newestEntryFormat", theirs.newestFormat());
            details.put(voter, one);
        }
        return details;
    }

    private @Nullable CertificateRole roleOf(String voter) {
        if (voter.equals(context.id())) return context.network().ownRole();
        return context.addresses().of(voter) instanceof String address
                ? context.network().roleAt(address)
                : null;
    }

    private @Nullable Versions versionsOf(String voter) {
        if (voter.equals(context.id())) return context.network().versions();
        return context.addresses().of(voter) instanceof String address
                ? context.network().versionsAt(address)
                : null;
    }
}
