package io.kestrel.consensus;

import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Tells an operator why a node cannot serve. {@link ClusterWait} has the cases in which no node can. */
final class NotReadyMessages {
    private NotReadyMessages() {}

    static String notAVoter(Member self) {
        return "%s is not a voter: it was removed, or has not been added yet. Stop it, or add it with `kestrel member add %s %s`. A voter that was removed needs an empty folder and a new id."
                .formatted(self.id(), self.id(), self.peerAddress());
    }

    static String forgottenVoter(PeerStatus leader) {
        return ("%s leads %s with a log from before this node was added, as happens when old disks elect a leader. Acknowledged events "
                        + "may be on this node alone, and their positions used again. If this lasts, stop every voter, and keep this folder. "
                        + "See docs/recovery.md.")
                .formatted(leader.id(), String.join(", ", leader.voters().all()));
    }

    static String ownerless(Path folder) {
        return ("its log names no owner, as after an early release, and another cluster's log would look the same. If it is the very "
                        + "log that this node last ran on, run `kestrel member adopt %s` on its machine, once.")
                .formatted(folder.toAbsolutePath());
    }

    static String outgrown(Voters logged, Collection<String> commandLine) {
        return ("by this node's folder only %s may vote, but --voters names %s. A cluster of one or two does not grow in place, so "
                        + "the folder is an old one, or --voters is wrong. Mount this node's own disk, or start it on an empty folder to "
                        + "join the others. If the cluster really is that small, correct --voters.")
                .formatted(String.join(" and ", logged.all()), String.join(", ", new TreeSet<>(commandLine)));
    }

    /** For one that serves, since a leader has confirmed it. */
    static String staleCommandLine(Voters logged) {
        return ("--voters names other nodes than %s, so this node cannot lead, and its next start will be refused. Correct that, "
                        + "and restart it, before you stop the other voter.")
                .formatted(String.join(" and ", logged.all()));
    }

    static String lostCommit(Witness commit) {
        return ("its seal proved that entry %d was committed, but the cluster has gone on without it, as when most disks were "
                        + "rolled back, or an earlier release vouched for old ones. Acknowledged events may be lost, and their positions used again, so this node serves nothing. "
                        + "If a backup holds them, stop every voter and restore it. To accept the loss, rebuild whatever has read from "
                        + "this cluster, move this node's folder elsewhere and start it again. See docs/recovery.md.")
                .formatted(commit.index());
    }

    static String unfounded(Collection<String> voters, String self, Map<String, PeerStatus> peers) {
        return "this node's folder is empty, and it has met no node that has a history. "
                + unreachable(voters, self, peers)
                + "If the cluster is new, start every voter and run `kestrel init --connect NODE`.";
    }

    static String restored(Collection<String> voters, String self, Map<String, PeerStatus> peers) {
        if (peers.values().stream().anyMatch(peer -> peer.history() != null)) {
            return "this node holds a restored backup or an import, which never joins a cluster that was not founded on this very folder. "
                    + "Restore or import on every voter to found a new one, or move this folder elsewhere and start again to catch up with the others.";
        }
        return "this node holds a restored backup or an import, or was promoted. " + unreachable(voters, self, peers)
                + "When every voter is running on the same events, run `kestrel init --connect NODE`.";
    }

    private static String unreachable(Collection<String> voters, String self, Map<String, PeerStatus> peers) {
        List<String> silent = voters.stream()
                .filter(voter -> !voter.equals(self) && !peers.containsKey(voter))
                .toList();
        return silent.isEmpty() ? "" : "It cannot reach " + String.join(", ", silent) + ". ";
    }
}
