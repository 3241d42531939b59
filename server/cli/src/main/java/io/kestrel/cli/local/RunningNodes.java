package io.kestrel.cli.local;

import io.kestrel.cli.common.ClusterException;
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

    private final ClusterFile cluster;

    public RunningNodes(ClusterFile cluster) {
        this.cluster = cluster;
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
        // The folder counts too, because a copy of a cluster's folder has the same name.
        return has(arguments, "--cluster", cluster.cluster())
                && cluster.nodes().stream().anyMatch(node -> has(arguments, "--data", node.dataDir()));
    }

    private static boolean has(List<String> arguments, String option, String value) {
        return Collections.indexOfSubList(arguments, List.of(option, value)) >= 0;
    }
}
