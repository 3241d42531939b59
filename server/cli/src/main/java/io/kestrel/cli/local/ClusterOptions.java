package io.kestrel.cli.local;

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
 * @param secure whether they use TLS and tokens. A cluster that has once done so always does.
 * @param inheritsSettings whether they take the settings in this process's environment; see {@link InheritedSettings}
 * @param customiser called once for each node, added ones included, before it first starts
 */
public record ClusterOptions(
        Path dir,
        int nodes,
        int replicas,
        int spares,
        int basePort,
        IntFunction<List<String>> jvmFlags,
        boolean detached,
        boolean secure,
        boolean inheritsSettings,
        UnaryOperator<NodeSpec> customiser) {

    /** Three voters, sized for speed, on free ports. */
    public static ClusterOptions in(Path dir) {
        return new ClusterOptions(
                dir.toAbsolutePath().normalize(),
                3,
                0,
                0,
                0,
                JvmFlags::trainedForSpeed,
                false,
                false,
                false,
                spec -> spec);
    }

    public ClusterOptions nodes(int count) {
        return new ClusterOptions(
                dir, count, replicas, spares, basePort, jvmFlags, detached, secure, inheritsSettings, customiser);
    }

    /** Read replicas, besides the voters. They are small nodes. */
    public ClusterOptions replicas(int count) {
        return new ClusterOptions(
                dir, nodes, count, spares, basePort, jvmFlags, detached, secure, inheritsSettings, customiser);
    }

    /** They are as large as the voters. */
    public ClusterOptions spares(int count) {
        return new ClusterOptions(
                dir, nodes, replicas, count, basePort, jvmFlags, detached, secure, inheritsSettings, customiser);
    }

    public ClusterOptions basePort(int port) {
        return new ClusterOptions(
                dir, nodes, replicas, spares, port, jvmFlags, detached, secure, inheritsSettings, customiser);
    }

    public ClusterOptions jvmFlags(IntFunction<List<String>> flags) {
        return new ClusterOptions(
                dir, nodes, replicas, spares, basePort, flags, detached, secure, inheritsSettings, customiser);
    }

    /** See {@link JvmFlags#light}. */
    public ClusterOptions light() {
        return jvmFlags(_ -> JvmFlags.light());
    }

    public ClusterOptions detached(boolean outliveThisProcess) {
        return new ClusterOptions(
                dir,
                nodes,
                replicas,
                spares,
                basePort,
                jvmFlags,
                outliveThisProcess,
                secure,
                inheritsSettings,
                customiser);
    }

    public ClusterOptions secure(boolean tlsAndTokens) {
        return new ClusterOptions(
                dir, nodes, replicas, spares, basePort, jvmFlags, detached, tlsAndTokens, inheritsSettings, customiser);
    }

    /** Only for a cluster that the user has asked for, and keeps. */
    public ClusterOptions inheritingSettings() {
        return new ClusterOptions(dir, nodes, replicas, spares, basePort, jvmFlags, detached, secure, true, customiser);
    }

    /** Applied after any earlier customiser. */
    public ClusterOptions customise(UnaryOperator<NodeSpec> change) {
        return new ClusterOptions(
                dir,
                nodes,
                replicas,
                spares,
                basePort,
                jvmFlags,
                detached,
                secure,
                inheritsSettings,
                spec -> change.apply(customiser.apply(spec)));
    }
}
