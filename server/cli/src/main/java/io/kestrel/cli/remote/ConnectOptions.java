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
import io.kestrel.model.UnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster a command is for. */
public final class ConnectOptions {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    @Option(
            names = {"-c", "--connect"},
            paramLabel = "HOST:PORT",
            split = ",",
            defaultValue = "${env:KESTREL_CONNECT}",
            description =
                    "The gRPC address of any node, or of several. Default: $KESTREL_CONNECT, else the cluster in ./data, else 127.0.0.1:50051.")
    @Nullable
    List<Address> given;

    @Option(names = "--dir", paramLabel = "DIR", description = "Connect to the cluster that 'up' started in DIR.")
    @Nullable
    Path dir;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep trying.")
    @Nullable
    Double timeoutSeconds;

    @Mixin
    ClientSecurity security = new ClientSecurity();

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
        if (given != null) return given.stream().map(Address::toString).toList();
        return addressesIn(Path.of(UpCommand.DEFAULT_DIR)).orElse(List.of("127.0.0.1:" + UpCommand.DEFAULT_BASE_PORT));
    }

    /**
     * Where not to ask: at the addresses of a local cluster's nodes that do not run. Local clusters take turns on the same
     * ports, so another may answer there.
     */
    Set<String> vacated() {
        Path folder = localFolder().orElse(null);
        if (folder == null) return Set.of();
        ClusterFile cluster = ClusterFile.readFrom(folder).orElseThrow();
        List<ClusterFile.Node> stopped = new RunningNodes(folder, cluster).stopped();
        if (stopped.size() == cluster.nodes().size()) {
            throw new CommandFailure(
                    ExitCode.UNAVAILABLE,
                    "The cluster in %s is not running. Start it with 'kestrel up --dir %s', or name another with --dir or --connect."
                            .formatted(folder, folder));
        }
        return stopped.stream().map(ClusterFile.Node::grpc).collect(Collectors.toSet());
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
        List<String> own = new ArrayList<>(addresses());
        own.removeAll(vacated());
        KestrelClient.Builder client =
                KestrelClient.builder(own).credentials(credentials()).timeout(timeout());
        // Otherwise the client pins the history of the first to answer, which among several given addresses may be a
        // stranger.
        if (!isLocal()) historyAt(own, credentials(), timeout()).ifPresent(client::history);
        return client.build();
    }

    /** The history that several addresses agree on, if any tells of one. Fails if they leave it open which cluster is meant. */
    public static Optional<UUID> historyAt(List<String> addresses, Credentials credentials) {
        return historyAt(addresses, credentials, DEFAULT_TIMEOUT);
    }

    private static Optional<UUID> historyAt(List<String> addresses, Credentials credentials, Duration timeout) {
        return addresses.size() > 1 ? ClusterProbe.historyMeant(addresses, credentials, timeout) : Optional.empty();
    }

    /** Whether the cluster is named by its folder, which says where its own nodes run. */
    boolean isLocal() {
        return localFolder().isPresent();
    }

    public NodeHandle openNode(ClientRuntime runtime, String address) {
        return NodeHandle.open(runtime, address, credentials());
    }

    /** The client gives only its last reason for failing, which need not say whom it tried. */
    void read(Consumer<KestrelClient> reads) {
        try (KestrelClient client = open()) {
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
