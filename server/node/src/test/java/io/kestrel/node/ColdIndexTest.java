package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.keys.KeyFilter;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three whole nodes with real consensus, whose indexes are larger than their caches. */
class ColdIndexTest {
    private final List<KestrelNode> nodes = new ArrayList<>();
    private final Map<KestrelNode, Lock> heldBuilds = new ConcurrentHashMap<>();
    private final ClaimedPorts ports = new ClaimedPorts();

    @BeforeEach
    void found(@TempDir Path folder) throws IOException {
        Map<String, String> voters = new TreeMap<>();
        for (String id : List.of("n1", "n2", "n3")) voters.put(id, ports.freeAddress());
        voters.forEach((id, address) -> nodes.add(KestrelNode.start(NodeConfig.of(
                        PeerOptions.of("test", new Member(id, address, "", "", true), address),
                        ConsensusOptions.of(folder.resolve(id), voters))
                .withSize(NodeSize.tiny().withIndex(IndexOptions.TINY.withCacheBytes(16 << 10))))));
        Founding.through(nodes.getFirst());
        sellThrough(nodes.getFirst(), "first");
        await(() -> nodes.stream()
                .allMatch(node -> node.store().status().ready()
                        && Objects.requireNonNull(node.state().indexer().index())
                                        .flushedThrough()
                                == 1000));
    }

    @AfterEach
    void stop() {
        heldBuilds.values().forEach(Lock::unlock);
        nodes.forEach(KestrelNode::close);
        ports.close();
    }

    @Test
    void coldVotersLeaveTheLeadAndTheClientsToAWarmOneAsSoonAsThereIsOne() throws ReflectiveOperationException {
        for (KestrelNode node : nodes) holdTheBuildOfItsFilter(node);
        for (KestrelNode node : nodes)
            sellThrough(node, "at " + node.store().status().node());
        await(() -> nodes.stream().noneMatch(node -> node.store().defersToOthers()));

        KestrelNode warm = nodes.stream()
                .filter(node -> !node.store().ping().leads())
                .findFirst()
                .orElseThrow();
        Objects.requireNonNull(heldBuilds.remove(warm)).unlock();
        await(() -> warm.store().ping().leads()
                && heldBuilds.keySet().stream().allMatch(node -> node.store().defersToOthers()));
        assertThat(warm.store().defersToOthers()).isFalse();

        KestrelNode cold = heldBuilds.keySet().iterator().next();
        sellThrough(cold, "all the same");
        Objects.requireNonNull(heldBuilds.remove(cold)).unlock();
        await(() -> !cold.store().defersToOthers());
    }

    /** A real build of so few keys would be over at once. */
    private void holdTheBuildOfItsFilter(KestrelNode node) throws ReflectiveOperationException {
        KeyFilter filter =
                Objects.requireNonNull(node.state().indexer().index()).keyFilter();
        var turns = (Lock) field("turns").get(filter);
        turns.lock();
        heldBuilds.put(node, turns);
        field("warm").set(filter, false);
        assertThat(node.state().isIndexCold()).isTrue();
    }

    private static Field field(String name) throws NoSuchFieldException {
        Field field = KeyFilter.class.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static void sellThrough(KestrelNode node, String key) {
        Event[] seats = IntStream.range(0, 1000)
                .mapToObj(n -> Event.of("Sold", "seat:" + n))
                .toArray(Event[]::new);
        Group sale = Group.of(Append.of(seats).withKey(key));
        await(() -> node.store()
                        .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }
}
