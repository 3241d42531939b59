package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.TreeOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaFileTest {
    @Test
    void onlyAParentWithALeaderShowsThatItsHistoryLives(@TempDir Path data) throws IOException {
        var self = new Member("r2", "127.0.0.1:2", "", "", false);
        var voter = new Member("n1", "127.0.0.1:1", "", "", true);
        UUID own = UUID.randomUUID();
        ReplicaFile file = ReplicaFile.inspect(
                NodeConfig.of(PeerOptions.of("test", self, self.peerAddress()), ConsensusOptions.of(data, Map.of())));
        file.remember(own, List.of(voter), null);
        file.supersededMark().set();
        var followed = new FollowedAt(data);

        file.onFollowing(null, Duration.ZERO, 7);

        assertThat(followed.readFor(7)).isNull();
        assertThat(file.supersededMark().exists()).isTrue();

        file.onFollowing(voter, null, 7);

        assertThat(followed.readFor(7)).as("before it has caught up").isNull();
        assertThat(file.supersededMark().exists()).isFalse();

        Instant before = Instant.now();
        file.onFollowing(voter, Duration.ofHours(1), 7);

        assertThat(followed.readFor(7))
                .isBetween(before.minusSeconds(3601), Instant.now().minusSeconds(3599));
        assertThat(followed.readFor(6)).isNull();
    }

    @Test
    void aReadReplicaDoesNotStartOnAFolderThatARestoreWroteTo(@TempDir Path folder) throws IOException {
        NodeConfig config = replicaIn(folder);
        ReplicaFile.inspect(config);

        Files.createFile(folder.resolve("restored"));

        assertThatThrownBy(() -> ReplicaFile.inspect(config)).isInstanceOf(StartupException.class);
    }

    /** Their first number reads as two lengths, and if it is 8 the rest falls into place too. */
    @Test
    void theSegmentsDigestsNameNoOwner(@TempDir Path folder) {
        var seals = ByteBuffer.allocate(6 * Long.BYTES);
        for (long lastIndex : List.of(8L, 11L, 14L)) seals.putLong(lastIndex).putLong(-lastIndex);
        new CheckedFile(folder.resolve("replica"), 1).write(seals.array());

        assertThat(ReplicaFile.inspect(replicaIn(folder)).history()).isNull();
    }

    private static NodeConfig replicaIn(Path folder) {
        Member self = new Member("r4", "127.0.0.1:0", "", "", false);
        return NodeConfig.of(PeerOptions.of("test", self, self.peerAddress()), ConsensusOptions.of(folder, Map.of()))
                .withTree(new TreeOptions(List.of("127.0.0.1:1"), 8, Duration.ZERO));
    }
}
