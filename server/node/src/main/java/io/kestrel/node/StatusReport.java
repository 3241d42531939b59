package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.CertificateStatus;
import io.kestrel.consensus.peer.Sockets;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.node.api.PingResponse;
import io.kestrel.node.archive.ArchiveHealth;
import io.kestrel.node.archive.ArchiveMessages;
import io.kestrel.node.archive.ArchiveVerdict;
import io.kestrel.node.archive.LossGuard;
import io.kestrel.node.clock.ClusterClock;
import io.kestrel.node.commit.Appends;
import io.kestrel.node.consumer.ConsumerMonitor;
import io.kestrel.node.copy.FileCatchUp;
import io.kestrel.node.disk.DiskUpkeep;
import io.kestrel.node.heal.Healing;
import io.kestrel.node.oldlog.LogKeeper;
import io.kestrel.node.read.Subscriptions;
import io.kestrel.node.salvage.CutSuffixes;
import io.kestrel.node.spare.SpareDuty;
import io.kestrel.node.state.AppliedTerms;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.tree.ReplicaTree;
import io.kestrel.node.watch.CallCounters;
import io.kestrel.node.watch.ClockSkewMonitor;
import io.kestrel.node.watch.ServingWatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers what the parts of a node know about it. */
record StatusReport(
        String id,
        Sockets sockets,
        Consensus consensus,
        ReplicaTree tree,
        Healing healing,
        LocalState state,
        Appends appends,
        Subscriptions subscriptions,
        ConsumerMonitor consumers,
        CallCounters traffic,
        CatchUpGauge catchUp,
        FileCatchUp fileCatchUp,
        @Nullable ArchiveHealth archive,
        ArchiveVerdict verdict,
        @Nullable LossGuard guard,
        CutSuffixes cuts,
        DiskUpkeep disk,
        @Nullable LogKeeper keeper,
        @Nullable SpareDuty spare,
        ServingWatch serving,
        ClusterClock clock,
        ClockSkewMonitor clockSkew) {
    NodeStatus current() {
        Lineage lineage = consensus.lineage();
        AppliedTerms terms = state.applied().terms();
        boolean ready = state.readiness().isReady() && (lineage == null || terms.hasOnDisk(lineage));
        CatchUpGauge.Progress progress = ready ? null : catchUp.progress();
        String waitingFor = waitingFor(ready);
        Member leader = consensus.leader();
        return new NodeStatus(
                id,
                consensus.role(),
                ready,
                leader == null ? null : leader.id(),
                Position.of(state.applied().head().position()),
                consensus.term(),
                consensus.history(),
                ready ? waitingFor : withProgress(waitingFor, progress),
                members(),
                details(progress),
                lineage == null ? List.of() : terms.ancestorsOf(lineage));
    }

    /** For a moment, a spare is among the voters too. */
    private List<Member> members() {
        Set<String> ids = new HashSet<>();
        return Stream.of(consensus.members(), tree.someReplicas(), consensus.readySpares())
                .flatMap(List::stream)
                .filter(member -> ids.add(member.id()))
                .toList();
    }

    PingResponse ping() {
        return new PingResponse(
                id,
                state.readiness().isReady(),
                consensus.role() == NodeStatus.Role.LEADER,
                consensus.term(),
                serving.isCutOff() || consensus.turnsBalancersAway());
    }

    private @Nullable String waitingFor(boolean ready) {
        if (verdict.waitingFor() instanceof String reason) return reason;
        if (healing.whyItKeepsItsLog() instanceof String reason) return reason;
        if (state.readiness().diskFault() instanceof String fault && consensus.leader() != null) return fault;
        if (keeper != null && keeper.waitingFor() instanceof String reason) return reason;
        if (consensus.waitingFor() instanceof String reason)
            return guard != null && guard.whyOthersMayWait() instanceof String more ? reason + ' ' + more : reason;
        if (state.readiness().formatFault() instanceof String fault) return fault;
        if (healing.waitingFor() instanceof String reason) return reason;
        if (!verdict.allowsServing()) return ArchiveMessages.COMPARING;
        if (state.readiness().diskFault() instanceof String fault) return fault;
        if (state.indexer().writeFailure() instanceof String failure) return failure;
        if (state.indexer().isDisputed()) return "it is auditing its index, which differed from another voter's.";
        if (state.indexer().isAuditing()) return "it is auditing its index, as it does once after an upgrade.";
        if (!ready) return state.readiness().isReady() ? "it is writing its log to disk." : "it is indexing its log.";
        return state.log().hasRoom() ? null : "its disk is full; free some space, and it carries on by itself";
    }

    private @Nullable String withProgress(@Nullable String waitingFor, CatchUpGauge.@Nullable Progress progress) {
        if (fileCatchUp.doing() instanceof String copying) return waitingFor + ' ' + copying;
        if (state.indexer().auditProgress() instanceof String reached)
            return waitingFor + " Its audit has read " + (state.indexer().auditedBytes() >> 20) + " MiB, and is at "
                    + reached + ".";
        return progress == null ? waitingFor : waitingFor + ' ' + progress.describe();
    }

    private Map<String, Object> details(CatchUpGauge.@Nullable Progress progress) {
        Map<String, Object> details = new LinkedHashMap<>(consensus.details());
        List<String> warnings = new ArrayList<>(consensus.warnings());
        clock.warning().ifPresent(warnings::add);
        clockSkew.warning().ifPresent(warnings::add);
        warnings.addAll(disk.warnings());
        if (keeper != null) {
            warnings.addAll(keeper.warnings());
            details.put("localLog", keeper.details());
        }
        if (spare != null && spare.isSpare()) {
            warnings.addAll(spare.warnings());
            details.put("spare", true);
        }
        // Until then a node does not look at the archive.
        if (archive != null && state.readiness().hasSoundLog()) {
            warnings.addAll(archive.warnings());
            details.put("archive", archive.details());
        }
        if (state.isIndexCold())
            warnings.add(
                    "its filter of keys or its tag summaries are still loading or building, so it serves more slowly");
        if (sockets.certificateStatus() instanceof CertificateStatus certificate) {
            warnings.addAll(certificate.warnings());
            details.put("certificate", certificate.details());
        }
        warnings.addAll(cuts.warnings());
        warnings.addAll(appends.warnings());
        details.put("warnings", warnings);
        details.put("cutSuffixes", cuts.details());
        details.put("timestampAheadMs", clockSkew.aheadMillis());
        details.put("clockHeldBackMs", clock.heldBackMillis());
        details.put("release", Versions.CURRENT.release());
        details.put("entryFormat", consensus.writableFormat());
        details.put("indexHead", state.indexer().reached());
        if (state.indexer().auditProgress() instanceof String reached) {
            details.put("indexAuditedBytes", state.indexer().auditedBytes());
            details.put("indexAudit", reached);
        }
        if (progress != null) details.put("catchUp", progress.details());
        details.put("indexRebuilds", state.indexer().rebuilds());
        details.put("healing", healing.details());
        details.put("diskSpace", disk.spaceDetails());
        details.put("compression", disk.compressionDetails());
        details.put("tree", tree.details());

        details.put("subscriptions", subscriptions.count());
        details.put("fronts", appends.frontDetails());
        details.put("hottestTags", appends.hottestTags());
        if (state.indexed().current() instanceof IndexView view)
            details.put("rules", appends.ruleDetails(view.end().rules()));
        details.put("followUps", appends.followUpDetails());
        details.putAll(consumers.details());
        details.put("traffic", traffic.details());
        return details;
    }
}
