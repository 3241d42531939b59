package io.kestrel.cli.local;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.log.io.Disk;
import io.kestrel.model.ClusterId;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * {@code cluster.json}, with which scripts drive and break a local cluster, and from which it is resumed.
 *
 * @param founded remembered here so that a cluster whose disks were all wiped is not quietly founded again
 * @param voters the founding voters, as given to {@code kestrel node}
 */
public record ClusterFile(String cluster, boolean founded, String voters, List<Node> nodes) {
    public static final String NAME = "cluster.json";
    static final String SECRETS = "secrets";
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** @param command restarts the node in the foreground */
    public record Node(
            String id,
            long pid,
            String grpc,
            String http,
            String peer,
            String dataDir,
            String log,
            List<String> command) {}

    public static Optional<ClusterFile> readFrom(Path dir) {
        Path file = dir.resolve(NAME);
        if (!Files.exists(file)) return Optional.empty();
        try {
            return Optional.of(JSON.readerFor(ClusterFile.class)
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .readValue(Files.readAllBytes(file)));
        } catch (IOException e) {
            throw new ClusterException(file + " does not describe a cluster. Restore it, or choose another folder.", e);
        }
    }

    /** Where the cluster in {@code dir} keeps its certificates and tokens, if it is a secure one. */
    public Optional<Secrets> secretsIn(Path dir) {
        boolean secure = nodes.stream().anyMatch(node -> node.command().contains("--tls"));
        return secure ? Optional.of(new Secrets(dir.resolve(SECRETS))) : Optional.empty();
    }

    void writeTo(Path dir) {
        Path draft = dir.resolve(NAME + ".tmp");
        try {
            Disk.createDirectory(dir);
            Files.writeString(draft, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
            try (var written = FileChannel.open(draft)) {
                written.force(true);
            }
            Files.move(draft, dir.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
            Disk.syncDirectory(dir);
        } catch (IOException e) {
            throw new ClusterException("Cannot write " + dir.resolve(NAME) + ": " + e, e);
        }
    }

    /** Empty before the founding. It is also empty while the disks differ, and the nodes must then prove to be one cluster. */
    public Optional<ClusterId> idOnDisks(Path dir, List<Node> among) {
        Set<UUID> histories = new HashSet<>();
        for (Node node : among) {
            if (NodeSpec.isReplica(node.id())) continue;
            try {
                UUID history = DataFolder.inspect(dir.resolve(node.id()), cluster, node.id())
                        .history();
                if (history != null) histories.add(history);
            } catch (StartupException | UncheckedIOException unusable) {
                // Its own node will not serve from it either.
            }
        }
        return histories.size() == 1 ? histories.stream().findAny().map(ClusterId::new) : Optional.empty();
    }
}
