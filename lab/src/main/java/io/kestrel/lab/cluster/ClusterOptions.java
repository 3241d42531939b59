package io.kestrel.lab.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/**
 * The shape of a local cluster. One that is resumed keeps its own nodes and ports.
 *
 * @param basePort node i, from 0, gets this plus 3i for gRPC, then HTTP, then its peers; 0 picks free ports
 * @param jvmFlags the flags of each voter, given the number of voters
 * @param detached whether the nodes outlive this process
 * @param customiser called once for each node, added ones included, before it first starts
 */
public record ClusterOptions(
        Path dir,
        int nodes,
        int replicas,
        int basePort,
        IntFunction<List<String>> jvmFlags,
        boolean detached,
        UnaryOperator<NodeSpec> customiser) {

    /** Three voters, sized for speed, on free ports. */
    public static ClusterOptions in(Path dir) {
        return new ClusterOptions(dir.toAbsolutePath().normalize(), 3, 0, 0, JvmFlags::forSpeed, false, spec -> spec);
    }

    public ClusterOptions nodes(int count) {
        return new ClusterOptions(dir, count, replicas, basePort, jvmFlags, detached, customiser);
    }

    /** Read replicas, besides the voters. They are small nodes. */
    public ClusterOptions replicas(int count) {
        return new ClusterOptions(dir, nodes, count, basePort, jvmFlags, detached, customiser);
    }

    public ClusterOptions basePort(int port) {
        return new ClusterOptions(dir, nodes, replicas, port, jvmFlags, detached, customiser);
    }

    /** See {@link JvmFlags#light}. */
    public ClusterOptions light() {
        return new ClusterOptions(dir, nodes, replicas, basePort, count -> JvmFlags.light(), detached, customiser);
    }

    public ClusterOptions detached(boolean outliveThisProcess) {
        return new ClusterOptions(dir, nodes, replicas, basePort, jvmFlags, outliveThisProcess, customiser);
    }

    /** Applied after any earlier customiser. */
    public ClusterOptions customise(UnaryOperator<NodeSpec> change) {
        return new ClusterOptions(
                dir, nodes, replicas, basePort, jvmFlags, detached, spec -> change.apply(customiser.apply(spec)));
    }
}
