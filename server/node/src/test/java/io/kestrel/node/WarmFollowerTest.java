package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.TagSummary;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three whole nodes with real consensus, whose memory has room for the fans' counts but not for their summaries. */
class WarmFollowerTest {
    private static final int FANS = 40_000;
    private static final int FANS_PER_SALE = 1000;
    private static final IndexOptions INDEX = IndexOptions.TINY.withMemoryBytes(1 << 20);

    private final List<KestrelNode> nodes = new ArrayList<>();
    private final ClaimedPorts ports = new ClaimedPorts();
    private final TagSummary summary = new TagSummary();

    @AfterEach
    void stop() {
        nodes.forEach(KestrelNode::close);
        ports.close();
    }

    @Test
    void aVoterThatNobodyAsksLearnsWhichCountsAnotherIsAskedFor(@TempDir Path folder) throws IOException {
        Map<String, String> voters = new TreeMap<>();
        for (String id : List.of("n1", "n2", "n3")) voters.put(id, ports.freeAddress());
        voters.forEach((id, address) -> nodes.add(KestrelNode.start(NodeConfig.of(
                        PeerOptions.of("test", new Member(id, address, "", "", true), address),
                        ConsensusOptions.of(folder.resolve(id), voters))
                .withSize(NodeSize.of(256 << 20, 2).withIndex(INDEX)))));
        Founding.through(nodes.getFirst());
        for (int first = 0; first < FANS; first += FANS_PER_SALE) sellFrom(first);
        await(() -> nodes.stream().allMatch(node -> indexOf(node).flushedThrough() == FANS));

        var asked = new AtomicInteger();
        await(() -> {
            for (int n = 0; n < 100; n++) {
                // All fans in a scattered order, and then new ones.
                long turn = asked.incrementAndGet();
                byte[] fan = fan(turn < FANS ? turn * 7919 % FANS : turn).getBytes(UTF_8);
                indexOf(nodes.getFirst()).view().countByType(fan, 0, fan.length, summary);
            }
            return nodes.stream()
                    .allMatch(node ->
                            indexOf(node).summaries().demand().needs().stream().anyMatch(need -> need.isForCounts()));
        });
    }

    private void sellFrom(int first) {
        Event[] sales = IntStream.range(first, first + FANS_PER_SALE)
                .mapToObj(n -> Event.of("Sold", fan(n)))
                .toArray(Event[]::new);
        Group sale = Group.of(Append.of(sales).withKey("from " + first));
        await(() -> nodes.getFirst()
                        .store()
                        .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }

    private static String fan(long number) {
        return "fan:" + number;
    }

    private static EventIndex indexOf(KestrelNode node) {
        return Objects.requireNonNull(node.state().indexer().index());
    }
}
