package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ShortOfSpaceTest {
    /** Left alone, compression looks at the segments at the start, and then once in this time. */
    private static final Duration REST = Duration.ofMinutes(1);

    @Test
    void compressionBeginsWithoutWaitingForItsNextLook(@TempDir Path root) throws IOException {
        var isShort = new AtomicBoolean();
        var health = new DiskHealth() {
            @Override
            public boolean isFull() {
                return isShort.get();
            }
        };
        Path folder = new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(root.resolve("data"));
        LogOptions log = LogOptions.tiny().withCompression(LogOptions.Compression.USUAL);
        long startNanos = System.nanoTime();
        try (var node = new ScriptedNode(folder, NodeSize.tiny().withLog(log)).committingAtOnce()) {
            for (int i = 0; i < 4 * 3; i++)
                node.commit(Append.of(Event.of("Sold").withData("x".repeat(log.segmentBytes() / 3))));
            FormatFile.inspect(root.resolve("data"), EntryFormat.NEWEST).raiseTo(EntryFormat.COMPRESSED_SEGMENTS);

            isShort.set(true);

            await(() -> isCompressed(new Segment(1, 1).file(root.resolve("data/log"))));
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(REST);
            isShort.set(false);
        }
    }

    private static boolean isCompressed(Path segment) {
        try (var file = SegmentFile.open(segment)) {
            return file.isCompressed();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
