package io.kestrel.node.tree;

import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ReplicaFile} holds.
 *
 * @param voters their peer addresses, as last heard
 */
public record ReplicaRecord(
        String cluster,
        String node,
        UUID history,
        List<String> voters,
        @Nullable Lineage lineage) {
    static final String NAME = "replica";
    static final int FORMAT_VERSION = 1;

    /** @throws StartupException unless the folder is a read replica's, or has been promoted and awaits {@code init} */
    public static ReplicaRecord toPromote(Path folder) {
        try {
            if (readFrom(currentIn(folder)) instanceof ReplicaRecord found) return found;
        } catch (DamagedFileException | MalformedException _) {
            throw new StartupException(
                    folder.resolve(NAME)
                            + " is damaged, so nothing says whose log this is. Promote another replica, or use 'kestrel restore'.");
        }
        throw new StartupException(folder + " is not the data folder of a read replica that has met its cluster.");
    }

    /** The last step of a promotion: from then on a voter starts on the folder. */
    public static void retireIn(Path folder) throws IOException {
        if (Files.exists(folder.resolve(NAME)))
            Disk.rename(folder.resolve(NAME), folder.resolve(RestoreMark.PROMOTED_REPLICA));
        Disk.syncDirectory(folder);
    }

    public ReplicaRecord in(Lineage next) {
        return new ReplicaRecord(cluster, node, next.history(), voters, next);
    }

    /** Writes it where {@link #toPromote} reads. */
    public void replaceIn(Path folder) {
        currentIn(folder).write(toBytes());
    }

    private static CheckedFile currentIn(Path folder) {
        return new CheckedFile(pathIn(folder), FORMAT_VERSION);
    }

    private static Path pathIn(Path folder) {
        Path retired = folder.resolve(RestoreMark.PROMOTED_REPLICA);
        return Files.exists(retired) ? retired : folder.resolve(NAME);
    }

    static @Nullable ReplicaRecord readFrom(CheckedFile file) {
        return file.readIfShaped(_ -> true)
                .map(Decoder::new)
                .map(in -> new ReplicaRecord(
                        in.name(), in.name(), in.uuid(), in.texts(), in.hasMore() ? Lineage.readFrom(in) : null))
                .orElse(null);
    }

    byte[] toBytes() {
        Encoder out = new Encoder().text(cluster).text(node).uuid(history).texts(voters);
        return (lineage == null ? out : lineage.writeTo(out)).toBytes();
    }
}
