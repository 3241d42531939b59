package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Member;
import io.kestrel.node.read.FreshHead;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterFeedSourceTest {
    private static final Member SELF = new Member("n1", "n1:7000", "", "", true);

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void aVoterWhoseDiskStandsStillIsStaleThoughNoEventCommitsOrItHasNoChild(
            long head, boolean hasChildren, @TempDir Path dir) throws InterruptedException {
        try (var network = PeerNetwork.open(PeerOptions.of("test", SELF, "127.0.0.1:0"));
                var log = SegmentLog.open(dir, LogOptions.tiny())) {
            var source = new VoterFeedSource(
                    network,
                    log,
                    followerWithAnEmptyDisk(),
                    _ -> CompletableFuture.completedFuture(new FreshHead(head, 1000)));
            var branch = new SubtreeSummary(1, List.of(), null);

            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
            do {
                source.hear(source.summary(branch));
                source.tend(branch, hasChildren);
                Thread.sleep(10);
            } while (source.stalenessMillis() < FeedSource.STALE_MILLIS && System.nanoTime() - deadlineNanos < 0);

            assertThat(source.stalenessMillis()).isGreaterThanOrEqualTo(FeedSource.STALE_MILLIS);
        }
    }

    private static Consensus followerWithAnEmptyDisk() {
        return (Consensus) Proxy.newProxyInstance(
                Consensus.class.getClassLoader(),
                new Class<?>[] {Consensus.class},
                (_, method, _) -> switch (method.getName()) {
                    case "durableIndex" -> 0L;
                    case "leader" -> SELF;
                    case "members" -> List.of(SELF);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
