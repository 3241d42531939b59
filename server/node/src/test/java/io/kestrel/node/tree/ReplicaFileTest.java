package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.TreeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaFileTest {
    @Test
    void aReadReplicaDoesNotStartOnAFolderThatARestoreWroteTo(@TempDir Path folder) throws IOException {
        Member self = new Member("r4", "127.0.0.1:0", "", "", false);
        NodeConfig config = NodeConfig.of(
                        PeerOptions.of("test", self, self.peerAddress()), ConsensusOptions.of(folder, Map.of()))
                .withTree(new TreeOptions(List.of("127.0.0.1:1"), 8, Duration.ZERO));
        ReplicaFile.inspect(config);

        Files.createFile(folder.resolve("restored"));

        assertThatThrownBy(() -> ReplicaFile.inspect(config)).isInstanceOf(StartupException.class);
    }
}
