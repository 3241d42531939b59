package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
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
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;

/** A founded cluster of whole nodes, n1 and up, with segments of 64 KiB. */
final class InProcessVoters implements AutoCloseable {
    final StarvingSockets sockets = new StarvingSockets();
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    private final Path root;
    private final Map<String, String> addresses = new TreeMap<>();
    private final Map<String, String> founders;
    private final Map<String, KestrelNode> nodes = new ConcurrentSkipListMap<>();
    private final ClaimedPorts ports = new ClaimedPorts();

    InProcessVoters(Path root, int count) throws IOException {
        this.root = root;
        while (addresses.size() < count) nameAnother();
        founders = Map.copyOf(addresses);
        addresses.keySet().forEach(this::start);
        Founding.through(node("n1"));
        await(() -> addresses.keySet().stream().allMatch(id -> status(id).ready()));
    }

    private String nameAnother() {
        String id = "n" + (addresses.size() + 1);
        addresses.put(id, ports.freeAddress());
        return id;
    }

    /** Every node is still started with the founders alone. */
    void replaceVoter(String replaced) throws IOException {
        String id = nameAnother();
        start(id);
        await(() -> {
            try {
                node(awaitOne(NodeStatus.Role.LEADER))
                        .administration()
                        .replaceVoter(replaced, id, address(id))
                        .join();
                return true;
            } catch (CompletionException e) {
                // A leader that replaces itself may hand over to a voter that has only just stopped.
                if (e.getCause() instanceof UnavailableException refusal
                        && String.valueOf(refusal.getMessage()).contains("did not take over")) return false;
                throw e;
            }
        });
        stop(replaced);
        await(() -> status(id).ready());
    }

    void start(String id) {
        start(id, folder(id), config -> config);
    }

    void start(String id, Path folder, UnaryOperator<NodeConfig> change) {
        var peer = PeerOptions.of("test", new Member(id, address(id), "", "", true), address(id));
        var config = NodeConfig.of(peer.withSockets(sockets), ConsensusOptions.of(folder, founders))
                .withSize(NodeSize.tiny().withLog(LogOptions.tiny().withSegmentBytes(64 << 10)))
                .withOnFatal(fatal::add);
        nodes.put(id, KestrelNode.start(change.apply(config)));
    }

    void stop(String id) {
        Objects.requireNonNull(nodes.remove(id)).close();
    }

    String awaitOne(NodeStatus.Role role) {
        List<String> found = new ArrayList<>();
        await(() -> found.addAll(
                nodes.keySet().stream().filter(id -> status(id).role() == role).toList()));
        return found.getFirst();
    }

    /** Events of 12 KiB. The data is random, so that no entry shrinks to one packet on its way. */
    void sell(int seats) {
        for (int i = 0; i < seats; i++) {
            String seat = "seat:" + (status("n1").head().value() + 1) + "-" + i;
            byte[] data = new byte[12 << 10];
            new Random(i).nextBytes(data);
            Group sale = Group.of(
                    Append.of(Event.of("Sold", seat).withData(Data.wrap(data))).withKey(seat));
            await(() -> node("n1")
                            .store()
                            .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                            .join()
                            .getFirst()
                    instanceof AppendResult.Committed);
        }
    }

    NodeStatus status(String id) {
        return node(id).store().status();
    }

    KestrelNode node(String id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    Path folder(String id) {
        return root.resolve(id);
    }

    String address(String id) {
        return Objects.requireNonNull(addresses.get(id));
    }

    @Override
    public void close() {
        nodes.values().forEach(KestrelNode::close);
        ports.close();
    }
}
