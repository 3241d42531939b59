package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Real nodes compress their old segments, and go on doing everything else. */
class CompressionTest extends RealProcessTest {
    private static final List<String> COMPRESSING = List.of("--segment-mib", "1", "--compress-after-minutes", "0");

    private final FaultyNetwork network = closedAfterwards(new FaultyNetwork());
    private final Random random = new Random(1);
    private final List<Event> written = new ArrayList<>();

    @Test
    void compressedSegmentsAreReadRepairedCopiedAndVerified() throws IOException {
        start(compressing(options(3).replicas(1)));
        fillWithRepeatedBlocks(32);
        cluster.nodes().forEach(CompressionTest::awaitCompressed);
        assertEveryNodeHasEverything();

        LocalNode damaged = cluster.followers().getFirst();
        try (var file = new RandomAccessFile(segmentsOf(damaged).get(2).toFile(), "rw")) {
            file.seek(file.length() / 2);
            file.writeLong(0x1234_5678_9ABC_DEF0L);
        }
        CommandRun verified = kestrel("verify");
        assertThat(verified.exitCode()).as(verified.toString()).isZero();
        damaged.await("a repair", status -> figure(status, "healing", "repairedEntries") > 0);
        awaitCompressed(damaged);

        // It compresses nothing itself, so what it has in that form came so.
        LocalNode empty = cluster.followers().getLast();
        empty.kill();
        empty.wipe();
        empty.reconfigure(spec -> spec.plusArguments("--no-compression"));
        // Otherwise it could fetch the entries before it has begun to copy.
        FaultyNetwork.Trouble slow =
                network.disturb((_, to) -> to == empty.spec().number() - 1, Link.delayed(40));
        empty.start();
        await("the copy to begin", () -> empty.output().contains("Copying the log of"));
        slow.mend();
        assertThat(figure(empty.awaitReady(), "healing", "segmentsCopied")).isPositive();
        assertThat(segmentsOf(empty).stream().filter(CompressionTest::isCompressed))
                .hasSizeGreaterThan(3);
        assertEveryNodeHasEverything();

        empty.stop();
        assertThat(CommandRun.of("verify", "--data", empty.dataDir().toString()).exitCode())
                .isZero();
    }

    private ClusterOptions compressing(ClusterOptions options) {
        return options.customise(
                spec -> PeerProxy.behindAProxy(spec, network).plusArguments(COMPRESSING.toArray(String[]::new)));
    }

    /** Each event is a block that does not shrink. But a batch's three are alike, so their segment does. */
    private void fillWithRepeatedBlocks(int mebibytes) {
        KestrelClient client = client();
        int posterBytes = 8 << 10;
        while (written.size() < (mebibytes << 20) / posterBytes) {
            byte[] poster = new byte[posterBytes];
            random.nextBytes(poster);
            List<Event> posters = IntStream.range(written.size(), written.size() + 3)
                    .mapToObj(n -> Event.of("Poster", "wall:" + n).withData(Data.wrap(poster)))
                    .toList();
            committed(client.append(Append.of(posters)));
            written.addAll(posters);
        }
    }

    private void assertEveryNodeHasEverything() {
        assertThat(logOfEveryNode().stream().map(StoredEvent::event).toList().equals(written))
                .isTrue();
    }

    private static void awaitCompressed(LocalNode node) {
        await("the old segments of " + node + " to be compressed", () -> {
            List<Path> all = segmentsOf(node);
            return all.size() > 3 && all.subList(0, all.size() - 3).stream().allMatch(CompressionTest::isCompressed);
        });
    }

    private static long figure(NodeStatus status, String group, String name) {
        return status.details().get(group) instanceof Map<?, ?> figures && figures.get(name) instanceof Number number
                ? number.longValue()
                : -1;
    }

    private static List<Path> segmentsOf(LocalNode node) {
        try (Stream<Path> files = Files.list(node.dataDir().resolve("log"))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
