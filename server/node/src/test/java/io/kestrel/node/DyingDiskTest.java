package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.disks.Noise;
import io.kestrel.log.io.DyingDiskException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DyingDiskTest {
    private final AtomicLong unreadableBytes = new AtomicLong();

    @Test
    void oneBadSectorAwaitsRepairAndManyStopTheNode(@TempDir Path root) throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeRead(Path file, long offset) throws IOException {
                if (file.toString().endsWith(".log") && offset < unreadableBytes.get())
                    throw new IOException("Input/output error");
            }
        };
        Path folder = new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(root.resolve("data"));
        NodeSize size = NodeSize.tiny().withLog(LogOptions.tiny().withSegmentBytes(1 << 20));
        try (var node = new ScriptedNode(folder, size).committingAtOnce()) {
            node.commit(Append.of(Event.of("Large").withData(Data.wrap(Noise.bytes(0, 400_000)))));

            unreadableBytes.set(1);
            ScriptedNode.await(
                    () -> !node.node.state().log().repair().damagedSegments().isEmpty());
            node.commit(Append.of(Event.of("Sold")));
            assertThat(node.fatal).isEmpty();

            unreadableBytes.set(Long.MAX_VALUE);
            ScriptedNode.await(() -> !node.fatal.isEmpty());
            assertThat(node.fatal.getFirst()).hasCauseInstanceOf(DyingDiskException.class);
            node.node.close();
            node.fatal.clear();
        }
    }
}
