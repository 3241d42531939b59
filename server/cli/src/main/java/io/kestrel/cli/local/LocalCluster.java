package io.kestrel.cli.local;

import io.kestrel.cli.credentials.Secrets;
import io.kestrel.client.Credentials;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.AddressList;
import io.kestrel.model.ClusterId;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.tree.ReplicaFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on this machine, on this process's class path. Unless detached, they end when this process does,
 * however it ends. The folder holds {@code cluster.json}, a data folder for each node, and {@code logs/}.
 */
public final class LocalCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final ClusterOptions options;
    private final @Nullable Secrets secrets;
    private final String name;
    private final String foundingVoters;
    private final boolean resumed;
    private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
    private final List<Integer> claimedPorts = new CopyOnWriteArrayList<>();
    private volatile boolean founded;

    private LocalCluster(ClusterOptions options) {
        this.options = options;
        Optional<ClusterFile> earlier = ClusterFile.readFrom(options.dir());
        resumed = earlier.isPresent();
        secrets = options.secure()
                ? Secrets.openOrCreate(options.dir().resolve(ClusterFile.SECRETS))
                : earlier.flatMap(file -> file.secretsIn(options.dir())).orElse(null);
        if (earlier.isPresent()) {
            ClusterFile file = earlier.get();
            for (ClusterFile.Node node : file.nodes()) {
                List.of(node.grpc(), node.http(), node.peer()).forEach(this::claimAgain);
                nodes.add(newNode(node.id(), node.grpc(), node.http(), node.peer(), (int) file.nodes().stream()
                        .filter(other -> !NodeSpec.isReplica(other.id()))
                        .count()));
            }
            name = file.cluster();
            foundingVoters = EarlierFolders.votersToName(options.dir(), file);
            founded = file.founded();
        } else {
            for (int i = 0; i < options.nodes(); i++) nodes.add(newNode("n", i));
            name = "local-"
                    + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
            foundingVoters = nodes.stream()
                    .map(node -> node.id() + "=" + node.spec().advertisedPeer())
                    .collect(Collectors.joining(","));
            for (int i = 0; i < options.replicas(); i++) nodes.add(newNode("r", options.nodes() + i));
            for (int i = 0; i < options.spares(); i++) nodes.add(newNode("s", nodes.size()));
        }
    }

    /** Founds a cluster in an empty folder, or resumes the one there. Returns when every node is ready. */
    public static LocalCluster start(ClusterOptions options) {
        LocalCluster cluster = prepare(options);
        try {
            cluster.startAll();
            cluster.found();
            cluster.awaitReady();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Chooses names and addresses but starts nothing, for callers that take the steps of {@link #start} themselves. */
    public static LocalCluster prepare(ClusterOptions options) {
        return new LocalCluster(options);
    }

    public Path dir() {
        return options.dir();
    }

    public String name() {
        return name;
    }

    /** Empty unless the cluster is a secure one. */
    public Optional<Secrets> secrets() {
        return Optional.ofNullable(secrets);
    }

    /** Those that an earlier release made would hold the entry format back. */
    public void renewCertificatesWithNoRole() {
        if (secrets == null) return;
        for (LocalNode node : nodes) {
            if (secrets.roleOf(node.id()) == CertificateRole.NONE) node.issueCertificate(secrets);
        }
    }

    /** What a client needs in order to do anything here. */
    public Credentials credentials() {
        return secrets == null ? Credentials.none() : secrets.credentials(Grant.ADMIN);
    }

    public List<LocalNode> nodes() {
        return List.copyOf(nodes);
    }

    /** With those that have been removed, and the spares that have joined. */
    public List<LocalNode> voters() {
        return nodes.stream().filter(LocalCluster::hasAVotersFolder).toList();
    }

    private static boolean hasAVotersFolder(LocalNode node) {
        return node.spec().isSpare()
                ? ReplicaFile.isOfAVoter(node.dataDir())
                : !node.spec().isReplica();
    }

    public List<LocalNode> replicas() {
        return nodes.stream().filter(node -> node.spec().isReplica()).toList();
    }

    /** See {@link NodeSpec#isReplica} for the ids. */
    public LocalNode node(String id) {
        return nodes.stream()
                .filter(node -> node.id().equals(id))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("no node " + id + " among " + nodes));
    }

    public List<LocalNode> allBut(LocalNode one) {
        return nodes.stream().filter(node -> !node.id().equals(one.id())).toList();
    }

    /** What a client is given: every node's address, with the cluster's id in front once it is founded. */
    public List<String> addressList() {
        return named(grpcAddresses());
    }

    /** The same for some of its nodes, or for other ways to them. */
    public List<String> named(List<String> addresses) {
        ClusterFile file = file();
        ClusterId id = file.idOnDisks(dir(), file.nodes())
                .or(() -> voters().stream()
                        .flatMap(node -> node.status().stream())
                        .flatMap(status -> ClusterId.of(status).stream())
                        .findFirst())
                .orElse(null);
        return new AddressList(id, addresses).parts();
    }

    public List<String> grpcAddresses() {
        return nodes.stream().map(node -> node.spec().grpc()).toList();
    }

    /** Starts every node that is down, without waiting for any. */
    public void startAll() {
        try {
            for (LocalNode node : nodes) {
                if (!node.isAlive()) node.spawn();
            }
        } finally {
            save();
        }
    }

    /** Does what {@code kestrel init} does, unless it has been done. */
    public void found() {
        if (founded) return;
        var refusal = new AtomicReference<>("not every node answers");
        Waiting.untilTrue(
                Waiting.TIMEOUT,
                () -> tryToFound(refusal),
                () -> "Cannot found the cluster: " + refusal + "\n" + describe());
        founded = true;
        save();
    }

    /** Waits for every node but those killed or stopped on purpose. Fails at once if one ends by itself. */
    public void awaitReady() {
        Waiting.untilTrue(Waiting.TIMEOUT, () -> isEach(LocalNode::isReady), this::stillNotReady);
    }

    /**
     * Like {@link #awaitReady}, but not for a voter that was removed, which never gets ready. The limit is for a time in which no
     * node gets further with its index, since to audit or rebuild one can take hours. Fails early if
     * only an operator can end the wait, by adopting the folders.
     */
    public void awaitMembers(Duration limit) {
        Map<String, Object> progress = new HashMap<>();
        var adoption = new EarlierFolders.AdoptionWatch(this);
        Waiting.whileItProgresses(
                limit,
                () -> {
                    if (isEach(node -> node.isReady() || isRemoved(node))) return true;
                    adoption.requireNotAwaited();
                    return false;
                },
                () -> {
                    nodes.forEach(node -> noteProgress(node, progress));
                    return Map.copyOf(progress);
                },
                this::stillNotReady);
    }

    private static void noteProgress(LocalNode node, Map<String, Object> progress) {
        if (!(node.status().orElse(null) instanceof NodeStatus status) || status.ready()) return;
        for (String figure : List.of("indexHead", "indexAuditedBytes"))
            progress.put(node.id() + ' ' + figure, status.details().getOrDefault(figure, ""));
    }

    /** By the word of a ready voter. The leader may be one that was added from outside the folder. */
    public boolean isRemoved(LocalNode node) {
        return hasAVotersFolder(node)
                && voters().stream()
                        .flatMap(voter -> voter.status().stream())
                        .filter(NodeStatus::ready)
                        .anyMatch(status -> status.members().stream()
                                .noneMatch(
                                        member -> member.voter() && member.id().equals(node.id())));
    }

    private boolean isEach(Predicate<LocalNode> done) {
        requireNoneEnded();
        return nodes.stream().filter(LocalNode::isAlive).allMatch(done);
    }

    private String stillNotReady() {
        return "The cluster is still not ready.\n" + describe();
    }

    /** The ready node that claims to lead in the highest term, if any does right now. */
    public Optional<LocalNode> findLeader() {
        return voters().stream()
                .flatMap(node -> node.status().stream())
                .filter(status -> status.ready() && status.role() == NodeStatus.Role.LEADER)
                .max(Comparator.comparingLong(NodeStatus::term))
                .map(status -> node(status.node()));
    }

    /** Waits until there is one. */
    public LocalNode leader() {
        return Waiting.until(Waiting.TIMEOUT, this::findLeader, () -> "There is still no leader.\n" + describe());
    }

    public List<LocalNode> followers() {
        return allBut(leader()).stream().filter(LocalCluster::hasAVotersFolder).toList();
    }

    /** Starts one more node on an empty disk. It waits until it is made a member. */
    public LocalNode addNode() {
        return add("n", spec -> spec);
    }

    /** Starts one more spare, on an empty disk. */
    public LocalNode addSpare(UnaryOperator<NodeSpec> change) {
        return add("s", change);
    }

    private LocalNode add(String prefix, UnaryOperator<NodeSpec> change) {
        LocalNode node;
        synchronized (this) {
            node = newNode(
                    prefix,
                    nodes.stream()
                            .mapToInt(other -> other.spec().number())
                            .max()
                            .orElse(0));
            nodes.add(node);
        }
        node.reconfigure(change);
        node.start();
        return node;
    }

    /** Kills a node that is no longer a member, and forgets it. Its files stay. */
    public void discard(LocalNode node) {
        node.kill();
        nodes.remove(node);
        save();
    }

    /** Stops every node politely, all at once. */
    public void stopAll() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            nodes.stream().filter(LocalNode::isAlive).forEach(node -> threads.execute(node::stop));
        }
    }

    public void killAll() {
        nodes.forEach(LocalNode::kill);
    }

    /** As a power cut does, except that the disks keep even what was not synced. */
    public void killAllAndLoseSeals() {
        killAll();
        nodes.forEach(LocalNode::loseSeal);
    }

    public String describe() {
        return nodes.stream().map(node -> node.id() + ": " + node.describe()).collect(Collectors.joining("\n"));
    }

    /**
     * Kills every node, detached or not. The folder stays; see {@link Folders#delete}. A seal may be the only proof that a folder is old,
     * so the seals go only with a throwaway cluster: one that was founded, run and closed here.
     */
    @Override
    public void close() {
        boolean hasRun = nodes.stream().anyMatch(LocalNode::wasEverStarted);
        killAll();
        if (hasRun && !resumed) nodes.forEach(LocalNode::loseSeal);
        // A folder that was only filled, as by a restore, is about to be started on those ports.
        if (hasRun) claimedPorts.forEach(port -> FreePorts.releaseOnceGone(port, options.dir()));
        claimedPorts.clear();
    }

    String foundingVoters() {
        return foundingVoters;
    }

    boolean inheritsSettings() {
        return options.inheritsSettings();
    }

    boolean detached() {
        return options.detached();
    }

    /** Writes {@code cluster.json}. Starting a node does so too. */
    public synchronized void save() {
        file().writeTo(dir());
    }

    private ClusterFile file() {
        List<ClusterFile.Node> entries = nodes.stream()
                .map(node -> new ClusterFile.Node(
                        node.id(),
                        node.pid(),
                        node.spec().grpc(),
                        node.spec().http(),
                        node.spec().peer(),
                        node.dataDir().toString(),
                        node.logFile().toString(),
                        node.command()))
                .toList();
        return new ClusterFile(name, founded, foundingVoters, entries);
    }

    private boolean tryToFound(AtomicReference<String> refusal) {
        requireNoneEnded();
        List<NodeStatus> statuses =
                voters().stream().flatMap(node -> node.status().stream()).toList();
        if (statuses.size() < voters().size()) return false;
        if (statuses.stream().allMatch(status -> status.history() != null)) return true;
        try {
            NodeHttp.Answer answer = nodes.getFirst().http().post("/v1/admin/init", "{}");
            refusal.set(answer.body());
            return answer.code() == 200;
        } catch (IOException e) {
            refusal.set(e.toString());
            return false;
        }
    }

    private void requireNoneEnded() {
        nodes.stream().filter(LocalNode::endedByItself).forEach(LocalNode::requireAlive);
    }

    private LocalNode newNode(String prefix, int index) {
        return newNode(
                prefix + (index + 1),
                address(3 * index),
                address(3 * index + 1),
                address(3 * index + 2),
                options.nodes() + options.spares());
    }

    private LocalNode newNode(String id, String grpc, String http, String peer, int clusterSize) {
        var spec = new NodeSpec(
                id,
                options.dir().resolve(id),
                grpc,
                http,
                peer,
                peer,
                List.of(),
                NodeSpec.isReplica(id) ? JvmFlags.small() : options.jvmFlags().apply(clusterSize),
                NodeSpec.MAIN_CLASS,
                List.of());
        return new LocalNode(this, options.customiser().apply(spec));
    }

    /** If it is taken, the node's own start says so. */
    private void claimAgain(String address) {
        int port = NodeSpec.port(address);
        FreePorts.tryClaim(port);
        claimedPorts.add(port);
    }

    private String address(int offset) {
        if (options.basePort() != 0) return HOST + ":" + (options.basePort() + offset);
        int port = FreePorts.claim();
        claimedPorts.add(port);
        return HOST + ":" + port;
    }
}
