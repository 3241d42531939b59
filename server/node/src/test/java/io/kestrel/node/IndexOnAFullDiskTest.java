package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexOnAFullDiskTest {
    private final AtomicBoolean full = new AtomicBoolean();
    private final AtomicInteger refusalsOfTheIndexer = new AtomicInteger();

    @Test
    void aRebuildWaitsForRoom(@TempDir Path root) throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeWrite(boolean needsSpace) throws IOException {
                if (!needsSpace || !full.get()) return;
                if (Thread.currentThread().getName().equals("kestrel-indexer")) refusalsOfTheIndexer.incrementAndGet();
                throw new IOException("No space left on device");
            }
        };
        Path folder = new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(root.resolve("data"));
        try (var node = new ScriptedNode(folder).committingAtOnce()) {
            node.commit(Append.of(Event.of("Sold")));
            full.set(true);

            node.node.state().indexer().rebuild("the test says so");

            ScriptedNode.await(() -> refusalsOfTheIndexer.get() > 1 || !node.fatal.isEmpty());
            assertThat(node.fatal).isEmpty();
            assertThat(node.store().status().ready()).isFalse();
            full.set(false);
            ScriptedNode.await(() -> node.store().status().ready());
            assertThat(node.events()).hasSize(1);
        }
    }
}
