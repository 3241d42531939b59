package io.kestrel.cli.node;

import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.gateway.GatewayOptions;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.AddressList;
import io.kestrel.model.Member;
import io.kestrel.node.config.KeepLocal;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.TreeOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What an operator says about a node. */
@SuppressWarnings("NullAway.Init")
final class NodeOptions {
    @Option(
            names = "--id",
            required = true,
            paramLabel = "ID",
            description = "This node's name, such as n1. It stays with the data folder.")
    String id;

    @Option(
            names = "--cluster",
            required = true,
            paramLabel = "NAME",
            description = "The cluster's name, the same on every node.")
    String cluster;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DIR",
            description = "Holds everything that this node persists.")
    Path data;

    @Option(
            names = "--grpc",
            paramLabel = "HOST:PORT",
            description = "Where it listens for gRPC clients. Default: ${DEFAULT-VALUE}.")
    Address grpc = new Address("127.0.0.1", 50_051);

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Where it listens for HTTP clients. Default: ${DEFAULT-VALUE}.")
    Address http = new Address("127.0.0.1", 50_052);

    @Option(
            names = "--peer",
            paramLabel = "HOST:PORT",
            description = "Where it listens for other nodes. Default: ${DEFAULT-VALUE}.")
    Address peer = new Address("127.0.0.1", 50_053);

    @Option(
            names = "--voters",
            paramLabel = "ID=HOST:PORT",
            split = ",",
            description =
                    "The founding voters and their peer addresses, at most five. Later it tells an empty disk whom to ask. A node that is no founder waits for 'kestrel member add'. Default: this node alone.")
    @Nullable
    Map<String, Address> voters;

    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description =
                    "The machines that may fail together with this one, such as eu-west-1a. Clients and read replicas prefer nodes in their own.")
    @Nullable
    String zone;

    // Keeps the leader where the operator wants it; that gain has no figure. Off because each move back is one more
    // change
    // of leader. Turn it on if most writers are in one zone, or zones are unequally far apart. See journal/zones.md.
    @Option(
            names = "--leader-zone",
            paramLabel = "NAME",
            description =
                    "The leader hands over to a voter of this zone once that has been well for 30 s. The same on every voter. Default: any zone.")
    @Nullable
    String leaderZone;

    @Option(
            names = "--replica-of",
            paramLabel = "[ID@]HOST:PORT",
            split = ",",
            description =
                    "Makes this a read replica. Give the peer address of any member, or of several with the cluster's ID; it finds its own parent.")
    @Nullable
    List<String> replicaOf;

    @Option(
            names = "--spare",
            fallbackValue = "true",
            description =
                    "Makes this a whole read replica that can take a voter's place. Give it a voter's certificate and settings, and --voters or --replica-of. It keeps this flag once it votes.")
    boolean spare;

    @Option(
            names = "--replace-after-seconds",
            paramLabel = "SECONDS",
            description =
                    "How long a voter may be silent before the leader gives its place to a spare. 0 leaves that to 'kestrel member replace'. Default: 300.")
    @Nullable
    Integer replaceAfterSeconds;

    // Spares a read replica the disk for the old log. Off because a read of an older event then takes a fetch, and
    // fails
    // while the archive and the voters are all away. Turn it on for a fleet. See journal/small-replicas.md.
    @Option(
            names = "--keep-local",
            paramLabel = "AGE|SIZE",
            description =
                    "A read replica keeps only so much of the log, such as 7d or 500GB, and reads older events from the archive or its parent. Default: all of it.")
    @Nullable
    String keepLocal;

    // Lets programs that send positions in place of cursors carry on after a fork. Off because an `after` that was lost
    // would then pass over sales. Give it once they have dropped their positions. See journal/cursors.md.
    @Option(
            names = "--forget-history",
            paramLabel = "ID",
            description =
                    "Your word that no caller still holds a position of this ended history. Positions that name no history then pass again, beside cursors.")
    @Nullable
    UUID forgottenHistory;

    @Option(
            names = "--fan-out",
            paramLabel = "N",
            description =
                    "How many read replicas a read replica feeds at most. A voter feeds an eighth as many. Default: ${DEFAULT-VALUE}.")
    int fanOut = TreeOptions.VOTER.fanOut();

    @Option(
            names = "--feed-pace-ms",
            paramLabel = "MILLIS",
            description = "A read replica asks a voter for new events at most this often. Default: ${DEFAULT-VALUE}.")
    int feedPaceMillis = (int) TreeOptions.VOTER.pace().toMillis();

    @Option(
            names = "--advertise-peer",
            paramLabel = "HOST:PORT",
            description = "Where other nodes reach it. Default: its entry in --voters, else --peer.")
    @Nullable
    Address advertisedPeer;

    @Option(
            names = "--advertise-grpc",
            paramLabel = "HOST:PORT",
            description = "Where gRPC clients reach it, if not at --grpc.")
    @Nullable
    Address advertisedGrpc;

    @Option(
            names = "--advertise-http",
            paramLabel = "HOST:PORT",
            description = "Where HTTP clients reach it, if not at --http.")
    @Nullable
    Address advertisedHttp;

    @Option(
            names = "--rollback-tolerance",
            paramLabel = "DISKS",
            description =
                    "How many disks may be silently rolled back at once. Less lets a cluster restart with voters missing. Default: the largest minority.")
    @Nullable
    Integer rollbackTolerance;

    @Option(
            names = "--election-timeout-ms",
            paramLabel = "MILLIS",
            description = "How long a leader may be silent before it is replaced. Default: 600.")
    @Nullable
    Integer electionTimeoutMillis;

    @Option(
            names = "--seal-dir",
            paramLabel = "DIR",
            description =
                    "A folder in memory (tmpfs) that outlasts this process. With it, a restart counts at once. Default: systemd's RuntimeDirectory, else one in /dev/shm.")
    @Nullable
    Path sealDirectory;

    // Keeps the way back to the earlier release open; that gain has no figure. Off because the cluster meanwhile goes
    // without whatever needs the newer format. Set it on the voters while you try an upgrade. See journal/versions.md.
    @Option(
            names = "--max-entry-format",
            paramLabel = "N",
            description =
                    "Keeps the cluster from moving past this format of log entries, so that an upgrade can still be undone. Default: the newest.")
    int maxEntryFormat = Versions.CURRENT.newestFormat();

    @Option(
            names = "--event-loops",
            paramLabel = "N",
            description =
                    "Threads that serve gRPC. HTTP gets up to eight times as many. Default: by the number of cores.")
    @Nullable
    Integer eventLoops;

    @Option(
            names = NodeSettings.CONFIG,
            paramLabel = "FILE",
            description = "Read further options from lines such as 'id = n1'.")
    @Nullable
    Path config;

    @Mixin
    SecurityOptions security = new SecurityOptions();

    @Mixin
    ArchiveSettings archive = new ArchiveSettings();

    @Mixin
    SizeOptions sizes = new SizeOptions();

    NodeConfig node() {
        requireName("--id", id);
        requireName("--cluster", cluster);
        Address self = peerAddress();
        var member = new Member(
                id,
                self.toString(),
                reachable(advertisedGrpc, grpc, self),
                reachable(advertisedHttp, http, self),
                replicaOf == null && !spare,
                zoneName("--zone", zone));
        return NodeConfig.of(
                        PeerOptions.of(cluster, member, peer.toString())
                                .withSockets(security.peerSockets(cluster, member.voter() || spare))
                                .withLeaderZone(zoneName("--leader-zone", leaderZone))
                                .withVersions(Versions.CURRENT.readingUpTo(heldFormat())),
                        consensus(self))
                .withTree(tree())
                .withArchive(archive.options())
                .withSize(sizes.size());
    }

    GatewayOptions gateway() {
        GatewayOptions options = security.lock(GatewayOptions.of(grpc.resolve(), http.resolve()), cluster)
                .withHostNames(hostNames())
                .withForgottenHistory(forgottenHistory);
        if (eventLoops != null) return options.withEventLoops(atLeast(1, "--event-loops", eventLoops));
        if (!Boolean.getBoolean(JvmFlags.SHARED_CORES)) return options;
        return options.withEventLoops(
                GatewayOptions.eventLoopsOnShared(Runtime.getRuntime().availableProcessors()));
    }

    private List<String> hostNames() {
        Stream<String> own = Stream.of(http, advertisedHttp, peerAddress())
                .filter(Objects::nonNull)
                .map(Address::host);
        return Stream.concat(own, security.allowedHosts.stream()).toList();
    }

    private TreeOptions tree() {
        AddressList members = replicaOf == null ? null : Address.parseList("--replica-of", replicaOf);
        return new TreeOptions(
                members != null ? members.addresses() : spare ? otherVoters() : List.of(),
                members == null ? null : members.cluster(),
                atLeast(1, "--fan-out", fanOut),
                Duration.ofMillis(atLeast(0, "--feed-pace-ms", feedPaceMillis)),
                keptLog(),
                spare);
    }

    private List<String> otherVoters() {
        Map<String, Address> others = new TreeMap<>(Objects.requireNonNullElse(voters, Map.of()));
        others.remove(id);
        if (others.isEmpty())
            throw CommandFailure.invalid(
                    "A spare must be told where its cluster is. Give it --voters, or --replica-of.");
        return others.values().stream().map(Address::toString).toList();
    }

    private @Nullable KeepLocal keptLog() {
        if (keepLocal == null) return null;
        if (spare) throw CommandFailure.invalid("A spare keeps the whole log. Leave out --keep-local, or --spare.");
        if (replicaOf == null)
            throw CommandFailure.invalid(
                    "A voter keeps the whole log. Leave out --keep-local, or make this a read replica with --replica-of.");
        if (KeepLocal.parse(keepLocal) instanceof KeepLocal kept) return kept;
        throw CommandFailure.invalid(
                "--keep-local must be an age (90s, 30m, 12h, 7d) or a size (500MB, 20GiB, 1.5TB), not '" + keepLocal
                        + "'.");
    }

    private ConsensusOptions consensus(Address self) {
        if (replicaOf != null && !spare) {
            if (voters != null)
                throw CommandFailure.invalid(
                        "A read replica learns who votes by itself. Leave out --voters, or --replica-of.");
            return ConsensusOptions.of(data.toAbsolutePath(), givenMembers());
        }
        Map<String, String> founders = new TreeMap<>();
        Objects.requireNonNullElse(voters, Map.of(id, self)).forEach((voter, address) -> {
            requireName("Each id in --voters", voter);
            if (founders.containsValue(address.toString()))
                throw CommandFailure.invalid("--voters gives " + address + " to two nodes. Each needs its own.");
            founders.put(voter, address.toString());
        });
        ConsensusOptions options =
                ConsensusOptions.of(data.toAbsolutePath(), founders).withVotersNamed(voters != null);
        if (spare && voters == null) options = options.withVoters(givenMembers());
        if (replaceAfterSeconds != null)
            options = options.withReplaceAfter(
                    Duration.ofSeconds(atLeast(0, "--replace-after-seconds", replaceAfterSeconds)));
        if (sealDirectory != null) options = options.withSeals(new SealDirectory(sealDirectory.toAbsolutePath()));
        if (rollbackTolerance != null)
            options = options.withRollbackTolerance(atLeast(0, "--rollback-tolerance", rollbackTolerance));
        if (electionTimeoutMillis != null) {
            options = options.withElectionTimeout(
                    Duration.ofMillis(atLeast(100, "--election-timeout-ms", electionTimeoutMillis)));
        }
        return options;
    }

    /** Until a read replica has learnt the voters, it repairs its log from the members that it was given. */
    private Map<String, String> givenMembers() {
        Map<String, String> members = new TreeMap<>();
        tree().replicaOf().forEach(address -> members.put(address, address));
        return members;
    }

    private Address peerAddress() {
        Address listed = voters == null ? null : voters.get(id);
        Address address = advertisedPeer != null ? advertisedPeer : Objects.requireNonNullElse(listed, peer);
        if (listed != null && !listed.equals(address)) {
            throw CommandFailure.invalid("--voters puts %s at %s, but --advertise-peer says %s. Make them agree."
                    .formatted(id, listed, address));
        }
        if (advertisedPeer == null && address.port() != peer.port()) {
            throw CommandFailure.invalid(
                    "--voters puts %s at %s, but it listens on %s. Correct --peer, or confirm a forwarded port with --advertise-peer."
                            .formatted(id, address, peer));
        }
        if (address.isWildcard())
            throw CommandFailure.invalid("Other nodes cannot connect to " + address
                    + ". Give this machine's address with --advertise-peer.");
        return address;
    }

    /** A node that listens on every address is reached by clients at the host where its peers reach it. */
    private static String reachable(@Nullable Address advertised, Address listening, Address peer) {
        if (advertised != null) return advertised.toString();
        return (listening.isWildcard() ? new Address(peer.host(), listening.port()) : listening).toString();
    }

    private static String zoneName(String option, @Nullable String name) {
        if (name != null) requireName(option, name);
        return Objects.requireNonNullElse(name, "");
    }

    private static void requireName(String what, String name) {
        if (!Member.isName(name)) {
            throw CommandFailure.invalid(what + " must be " + Member.NAME_RULE + ", not '" + name + "'.");
        }
    }

    private int heldFormat() {
        if (maxEntryFormat >= EntryFormat.LEAST_SERVED) return maxEntryFormat;
        throw CommandFailure.invalid(
                ("--max-entry-format must be at least %d, since this release serves in no older format. Leave it out, or give %1$d. "
                                + "An older folder rises to that format as its cluster starts.")
                        .formatted(EntryFormat.LEAST_SERVED));
    }

    static int atLeast(int least, String option, int value) {
        if (value < least) throw CommandFailure.invalid(option + " must be " + least + " or more, not " + value + ".");
        return value;
    }
}
