package io.kestrel.cli.local;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.repair.LogSalvage;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What it takes to resume a local cluster that an earlier release has left. */
public final class EarlierFolders {
    private EarlierFolders() {}

    /** The voters' folders that have a history. If {@code dir} has been moved, they are not where its file says. */
    public static List<Path> ofVoters(Path dir, ClusterFile file) {
        return voterIds(file)
                .map(dir::resolve)
                .filter(DataFolder::mayHaveHistory)
                .toList();
    }

    /**
     * The founders, without those whose removal has left one or two voters. So few lead only if {@code --voters} names no other
     * node, and nobody writes these command lines by hand.
     */
    static String votersToName(Path dir, ClusterFile file) {
        List<DataFolder> folders;
        try {
            folders = voterIds(file)
                    .map(id -> DataFolder.inspect(dir.resolve(id), file.cluster(), id))
                    .filter(folder -> folder.history() != null)
                    .toList();
        } catch (StartupException _) {
            // That node's own start says so.
            return file.voters();
        }
        // A small cluster's folder must not pass for one of the cluster that it was restored into.
        if (folders.stream().map(DataFolder::history).distinct().count() != 1) return file.voters();
        Checkpoint saved = folders.stream()
                .map(DataFolder::lastCheckpoint)
                .max(Comparator.comparingLong(Checkpoint::index))
                .orElseThrow();
        List<String> logged = Stream.concat(
                        Stream.of(saved),
                        voterIds(file).flatMap(id -> changesAfter(saved.index(), dir.resolve(id)).stream()))
                .max(Comparator.comparingLong(Checkpoint::term).thenComparingLong(Checkpoint::index))
                .orElseThrow()
                .voters()
                .current();
        String left = Stream.of(file.voters().split(","))
                .filter(voter -> logged.stream().anyMatch(id -> voter.startsWith(id + "=")))
                .collect(Collectors.joining(","));
        return ClusterSize.isFixed(logged.size()) && !left.isEmpty() ? left : file.voters();
    }

    /** The changes of voters that came too late for a checkpoint. Only earlier releases let one leave so few. */
    private static List<Checkpoint> changesAfter(long index, Path data) {
        List<Checkpoint> changes = new ArrayList<>();
        try {
            if (FormatFile.inspect(data, EntryFormat.NEWEST).format() >= EntryFormat.EXTENDED_RECORDS) return changes;
            LogSalvage.readEntriesAfter(index, data.resolve("log"), entry -> {
                if (entry.kind() == LogEntry.Kind.CONFIGURATION)
                    changes.add(new Checkpoint(
                            entry.index(),
                            entry.term(),
                            Voters.readFrom(new Decoder(entry.payload())),
                            Map.of(),
                            Map.of()));
            });
        } catch (IOException | StartupException _) {
            // That node's own start says so.
        }
        return changes;
    }

    /** Ends a wait that only an operator's word can end. */
    static final class AdoptionWatch {
        /** What a node says of its peers lags a little, and so does its look for an operator's request. */
        private static final Duration LASTING = Duration.ofSeconds(5);

        private final LocalCluster cluster;
        private long lastHopeNanos = System.nanoTime();

        AdoptionWatch(LocalCluster cluster) {
            this.cluster = cluster;
        }

        void requireNotAwaited() {
            if (!awaitAdoption(cluster.voters())) lastHopeNanos = System.nanoTime();
            else if (System.nanoTime() - lastHopeNanos > LASTING.toNanos())
                throw new ClusterException(adviceToAdopt(cluster.dir()));
        }
    }

    /** Whether every voter is one of these and has read its disk, and they elect nobody until their folders are adopted. */
    private static boolean awaitAdoption(List<LocalNode> voters) {
        List<NodeStatus> statuses =
                voters.stream().flatMap(node -> node.status().stream()).toList();
        List<String> ids = statuses.stream()
                .filter(status -> !status.ready() && status.details().containsKey("lastIndex"))
                .map(NodeStatus::node)
                .toList();
        return ids.size() == voters.size()
                && statuses.stream()
                        .flatMap(status -> status.members().stream())
                        .filter(Member::voter)
                        .allMatch(member -> ids.contains(member.id()))
                && statuses.stream()
                        .anyMatch(
                                status -> Objects.toString(status.waitingFor()).contains("kestrel member adopt"));
    }

    private static String adviceToAdopt(Path dir) {
        return ("%s was written by an earlier release. A copy from before the voters "
                        + "changed would look the same. If it is the very folder that the cluster last ran in, run "
                        + "'kestrel member adopt %s' once, and then this command again.")
                .formatted(dir, dir);
    }

    private static Stream<String> voterIds(ClusterFile file) {
        return file.nodes().stream()
                .map(ClusterFile.Node::id)
                .filter(id -> !NodeSpec.isReplica(id) && !NodeSpec.isSpare(id));
    }
}
