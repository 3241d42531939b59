package io.kestrel.cli.remote;

import io.kestrel.cli.cluster.UpCommand;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.RunningNodes;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.gateway.access.Grant;
import io.kestrel.model.AddressList;
import io.kestrel.model.UnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster a command is for. */
public final class ConnectOptions {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    @Option(
            names = {"-c", "--connect"},
            paramLabel = "[ID@]HOST:PORT",
            split = ",",
            defaultValue = "${env:KESTREL_CONNECT}",
            description =
                    "The cluster's ID and gRPC addresses, as 'status' prints them. One address needs no ID. Default: $KESTREL_CONNECT, else the cluster in ./data, else 127.0.0.1:50051.")
    @Nullable
    List<String> given;

    @Option(names = "--dir", paramLabel = "DIR", description = "Connect to the cluster that 'up' started in DIR.")
    @Nullable
    Path dir;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying.")
    @Nullable
    Double timeoutSeconds;

    @Mixin
    ClientSecurity security = new ClientSecurity();

    private boolean isFounding;

    /** For {@code init}: the operator has no id before it ends, though a run that broke off may have left one. */
    void allowNoId() {
        isFounding = true;
    }

    /** A folder says which nodes are meant without one. */
    boolean needsId() {
        return !isFounding && localFolder().isEmpty();
    }

    /** For a cluster that 'up' started, its own admin's. */
    public Credentials credentials() {
        return ownSecrets()
                .map(own -> security.credentials(addresses(), own.authority(), own.secretFile(Grant.ADMIN)))
                .orElseGet(() -> security.credentials(addresses()));
    }

    /** What is wrong with the way to each address, if anything. It connects to find out, which can take three seconds. */
    public List<String> problems() {
        Path authority = security.authority != null
                ? security.authority
                : ownSecrets().map(Secrets::authority).orElse(null);
        List<CompletableFuture<Optional<String>>> probes = addresses().stream()
                .map(address -> new ConnectionDiagnosis(Address.parse(address), authority))
                .map(diagnosis -> CompletableFuture.supplyAsync(diagnosis::problem, Thread::startVirtualThread))
                .toList();
        return probes.stream().flatMap(probe -> probe.join().stream()).toList();
    }

    public List<String> addresses() {
        if (dir != null) {
            Path named = dir;
            return addressesIn(named)
                    .orElseThrow(() -> CommandFailure.invalid(
                            "There is no cluster in " + named + ". Start one with 'kestrel up'."));
        }
        if (given != null) return parse(given).addresses();
        return addressesIn(Path.of(UpCommand.DEFAULT_DIR)).orElse(List.of("127.0.0.1:" + UpCommand.DEFAULT_BASE_PORT));
    }

    /** For an option that takes an address list. */
    public static AddressList parse(List<String> given) {
        return Address.parseList("--connect", given);
    }

    /** For a tool whose events stay for good, and which may use each address by itself. */
    public static void requireOneCluster(AddressList list, Credentials credentials) {
        ClusterProbe probe = ClusterProbe.of(list, credentials).unlessRefused();
        if (!probe.strangers().isEmpty()) throw CommandFailure.invalid(String.join(" ", probe.notes()));
    }

    /**
     * Where to ask, and for which cluster. A folder's nodes say on their disks which that is. Those that do not run are left out,
     * since a copy of the folder is the same cluster by name, and may answer there.
     */
    AddressList running() {
        Path folder = localFolder().orElse(null);
        if (folder == null) return dir == null && given != null ? parse(given) : new AddressList(null, addresses());
        ClusterFile cluster = ClusterFile.readFrom(folder).orElseThrow();
        List<ClusterFile.Node> running = new ArrayList<>(cluster.nodes());
        running.removeAll(new RunningNodes(folder, cluster).stopped());
        if (running.isEmpty()) {
            throw new CommandFailure(
                    ExitCode.UNAVAILABLE,
                    "The cluster in %s is not running. Start it with 'kestrel up --dir %s', or name another with --dir or --connect."
                            .formatted(folder, folder));
        }
        return new AddressList(
                cluster.idOnDisks(folder, running).orElse(null),
                running.stream().map(ClusterFile.Node::grpc).toList());
    }

    /** The addresses of a local cluster's nodes that do not run. */
    Set<String> vacated() {
        Set<String> vacated = new HashSet<>(addresses());
        running().addresses().forEach(vacated::remove);
        return vacated;
    }

    Duration timeout() {
        return timeoutOr(DEFAULT_TIMEOUT);
    }

    public Duration timeoutOr(Duration usual) {
        if (timeoutSeconds == null) return usual;
        if (timeoutSeconds < 0.001 || !Double.isFinite(timeoutSeconds))
            throw CommandFailure.invalid("--timeout must be a number of seconds above 0.");
        return Duration.ofMillis(Math.round(timeoutSeconds * 1000));
    }

    public KestrelClient open() {
        return open(null);
    }

    /** @param history the one that the user's positions belong to, if it was given */
    KestrelClient open(@Nullable UUID history) {
        AddressList list = running();
        if (list.cluster() == null && list.addresses().size() > 1 && !needsId())
            list = new AddressList(ClusterProbe.ofOneCluster(this).cluster(), list.addresses());
        var client =
                KestrelClient.builder(list.parts()).credentials(credentials()).timeout(timeout());
        return (history == null ? client : client.history(history)).build();
    }

    public NodeHandle openNode(ClientRuntime runtime, String address) {
        return NodeHandle.open(runtime, address, credentials());
    }

    /** The client gives only its last reason for failing, which need not say whom it tried. */
    void read(Consumer<KestrelClient> reads) {
        read(null, reads);
    }

    void read(@Nullable UUID history, Consumer<KestrelClient> reads) {
        try (KestrelClient client = open(history)) {
            reads.accept(client);
        } catch (UnavailableException e) {
            throw new UnavailableException(
                    "No answer from " + String.join(", ", addresses()) + ". The last try ended with: " + e.getMessage(),
                    e.retryAfter());
        }
    }

    private Optional<Secrets> ownSecrets() {
        return localFolder().flatMap(folder -> ClusterFile.readFrom(folder).flatMap(file -> file.secretsIn(folder)));
    }

    private Optional<Path> localFolder() {
        Path local = dir != null || given != null ? dir : Path.of(UpCommand.DEFAULT_DIR);
        return Optional.ofNullable(local).filter(folder -> Files.exists(folder.resolve(ClusterFile.NAME)));
    }

    private static Optional<List<String>> addressesIn(Path dir) {
        // Looking first spares most runs the loading of the JSON mapper.
        if (!Files.exists(dir.resolve(ClusterFile.NAME))) return Optional.empty();
        return ClusterFile.readFrom(dir)
                .map(file -> file.nodes().stream().map(ClusterFile.Node::grpc).toList());
    }
}
