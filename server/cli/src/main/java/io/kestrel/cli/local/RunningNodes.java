package io.kestrel.cli.local;

import io.kestrel.cli.common.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The processes that run a local cluster's nodes, whoever started them. They are found by their arguments, which hold
 * the cluster's random name, and not by the recorded pids: a script may have restarted a node, and a pid may have
 * passed to a stranger.
 */
public final class RunningNodes {
    private static final Duration POLITE_STOP = Duration.ofSeconds(20);

    private final Path dir;
    private final ClusterFile cluster;

    /** @param cluster as read from {@code dir} */
    public RunningNodes(Path dir, ClusterFile cluster) {
        this.dir = dir;
        this.cluster = cluster;
    }

    /** The nodes that have no process. Whatever answers at their addresses belongs to another cluster. */
    public List<ClusterFile.Node> stopped() {
        List<List<String>> running = list().stream().map(Processes::arguments).toList();
        return cluster.nodes().stream()
                .filter(node -> running.stream().noneMatch(arguments -> runs(arguments, node)))
                .toList();
    }

    public List<ProcessHandle> list() {
        return ProcessHandle.allProcesses().filter(this::isOurs).toList();
    }

    /** Stops them politely, and by force if that takes too long. Returns how many there were. */
    public int stop() {
        List<ProcessHandle> processes = list();
        for (ProcessHandle process : processes) {
            process.destroy();
            Processes.signal(process.pid(), "CONT");
        }
        try {
            awaitEnd(processes, POLITE_STOP);
        } catch (ClusterException stillRunning) {
            processes.forEach(ProcessHandle::destroyForcibly);
            awaitEnd(processes, Waiting.TIMEOUT);
        }
        return processes.size();
    }

    private static void awaitEnd(List<ProcessHandle> processes, Duration limit) {
        Waiting.untilTrue(
                limit,
                () -> processes.stream().allMatch(Processes::hasEnded),
                () -> "Cannot end the processes " + processes + ". Do they belong to another user?");
    }

    private boolean isOurs(ProcessHandle process) {
        List<String> arguments = Processes.arguments(process);
        return cluster.nodes().stream().anyMatch(node -> runs(arguments, node));
    }

    /** A copy of a cluster's folder has the same name and records the same paths, so where it really lies counts. */
    private boolean runs(List<String> arguments, ClusterFile.Node node) {
        int data = arguments.indexOf("--data");
        if (data < 0 || data + 1 == arguments.size()) return false;
        if (Collections.indexOfSubList(arguments, List.of("--cluster", cluster.cluster())) < 0) return false;
        Path folder = Path.of(arguments.get(data + 1));
        try {
            return folder.endsWith(node.id()) && Files.isSameFile(folder.resolveSibling("."), dir);
        } catch (IOException gone) {
            return false;
        }
    }
}
