package io.kestrel.cli.local;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How one node process is started. Addresses are {@code host:port}.
 *
 * @param peer where it listens for its peers
 * @param advertisedPeer where they reach it, which a test may point at a proxy
 * @param prefix goes before {@code java}, for instance {@code taskset -c 0-7}
 * @param arguments go after the usual arguments of {@code kestrel node}
 */
public record NodeSpec(
        String id,
        Path dataDir,
        String grpc,
        String http,
        String peer,
        String advertisedPeer,
        List<String> prefix,
        List<String> jvmFlags,
        String mainClass,
        List<String> arguments) {
    public static final String MAIN_CLASS = "io.kestrel.cli.Main";

    /**
     * The system property that names a file of {@code java} arguments, from which {@linkplain JvmFlags#light light} nodes
     * take their class path and an ahead-of-time cache that fits it.
     *
     * <p>That halves the processor time of a start. Off because making the cache takes longer than a few starts save. The
     * tests, which start over a thousand nodes, turn it on. See journal/test-time.md.
     */
    public static final String CACHED_CLASSES = "kestrel.cachedClasses";

    public NodeSpec {
        prefix = List.copyOf(prefix);
        jvmFlags = List.copyOf(jvmFlags);
        arguments = List.copyOf(arguments);
    }

    /** Voters are n1, n2 and so on. Read replicas go on counting, as r4, r5, and then spares, as s6. */
    public static boolean isReplica(String id) {
        return id.startsWith("r");
    }

    public boolean isReplica() {
        return isReplica(id);
    }

    /** It keeps its id and its command when it becomes a voter. */
    public static boolean isSpare(String id) {
        return id.startsWith("s");
    }

    public boolean isSpare() {
        return isSpare(id);
    }

    /** The 3 of {@code n3}. */
    public int number() {
        return Integer.parseInt(id.substring(1));
    }

    /** Moves the peer port, and what is advertised, to another loopback address such as {@code 127.0.0.3}. */
    public NodeSpec withPeerHost(String host) {
        String moved = host + ":" + port(peer);
        return new NodeSpec(id, dataDir, grpc, http, moved, moved, prefix, jvmFlags, mainClass, arguments);
    }

    public NodeSpec withGrpcHost(String host) {
        String moved = host + ":" + port(grpc);
        return new NodeSpec(id, dataDir, moved, http, peer, advertisedPeer, prefix, jvmFlags, mainClass, arguments);
    }

    public NodeSpec withAdvertisedPeer(String address) {
        return new NodeSpec(id, dataDir, grpc, http, peer, address, prefix, jvmFlags, mainClass, arguments);
    }

    public NodeSpec withPrefix(String... words) {
        return new NodeSpec(
                id, dataDir, grpc, http, peer, advertisedPeer, List.of(words), jvmFlags, mainClass, arguments);
    }

    public NodeSpec withJvmFlags(List<String> flags) {
        return new NodeSpec(id, dataDir, grpc, http, peer, advertisedPeer, prefix, flags, mainClass, arguments);
    }

    public NodeSpec plusJvmFlags(String... flags) {
        return withJvmFlags(plus(jvmFlags, flags));
    }

    /** The class gets the same arguments as the usual one, beginning with {@code node}. */
    public NodeSpec withMainClass(String name) {
        return new NodeSpec(id, dataDir, grpc, http, peer, advertisedPeer, prefix, jvmFlags, name, arguments);
    }

    public NodeSpec withArguments(List<String> words) {
        return new NodeSpec(id, dataDir, grpc, http, peer, advertisedPeer, prefix, jvmFlags, mainClass, words);
    }

    public NodeSpec plusArguments(String... more) {
        return new NodeSpec(
                id, dataDir, grpc, http, peer, advertisedPeer, prefix, jvmFlags, mainClass, plus(arguments, more));
    }

    public static int port(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    /** Runs the node in the foreground, from any directory, with this process's Java, and its class path unless a flag gives one. */
    public List<String> command(String cluster, String voters) {
        List<String> command = new ArrayList<>(prefix);
        command.add(java());
        command.addAll(OperatorFlags.inherited().withoutRivalCollector(jvmFlags));
        if (!jvmFlags.contains("-cp")) command.addAll(classFlags());
        command.addAll(List.of(mainClass, "node"));
        command.addAll(List.of("--id", id, "--cluster", cluster, "--data", dataDir.toString()));
        command.addAll(List.of("--grpc", grpc, "--http", http, "--peer", peer));
        if (!advertisedPeer.equals(peer)) command.addAll(List.of("--advertise-peer", advertisedPeer));
        command.addAll(
                isReplica() ? List.of("--replica-of", voters.replaceAll("[^,=]*=", "")) : List.of("--voters", voters));
        if (isSpare()) command.add("--spare");
        command.addAll(arguments);
        return List.copyOf(command);
    }

    /** A JVM with an agent refuses the cache, and then goes without the JDK's own as well. */
    private List<String> classFlags() {
        String cached = System.getProperty(CACHED_CLASSES);
        boolean fits = jvmFlags.containsAll(JvmFlags.light())
                && jvmFlags.stream().noneMatch(flag -> flag.startsWith("-javaagent"));
        return cached != null && fits ? List.of("@" + cached) : List.of("-cp", classPath());
    }

    public static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    public static String classPath() {
        String separator = System.getProperty("path.separator");
        return Arrays.stream(System.getProperty("java.class.path").split(separator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(separator));
    }

    private static List<String> plus(List<String> first, String[] rest) {
        return Stream.concat(first.stream(), Arrays.stream(rest)).toList();
    }
}
