package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.lab.torture.machine.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FullDiskAtStartTest {
    @Test
    void aNodeWithNoRoomForItsFirstFilesWaitsAndThenJoins(@TempDir Path dir) throws IOException {
        ClusterOptions options = ClusterOptions.in(dir.resolve("cluster"))
                .nodes(3)
                .light()
                .customise(spec -> Machine.install(spec, true).withMainClass(TorturedNode.class.getName()));
        try (var history = new HistoryWriter(dir.resolve("history"));
                var cluster = LocalCluster.start(options)) {
            LocalNode node = cluster.followers().getFirst();
            var machine = new Machine(node, history);
            machine.wipe();
            machine.afflict(Ailment.FULL, UnaryOperator.identity());

            machine.start();

            await().atMost(Duration.ofMinutes(2))
                    .until(() -> !node.isAlive() || node.output().contains("starts once there is room"));
            assertThat(node.isAlive()).as(node.describe()).isTrue();
            machine.cure(Ailment.FULL);
            node.awaitReady();
        }
    }
}
