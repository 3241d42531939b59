package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three whole nodes. The leader dies at the worst moment: while a wiped voter is stopped to put copied segments in place. */
class RestartAfterCopyTest {
    private static final int BACKLOG = 150;

    private final StarvingSockets sockets = new StarvingSockets();
    private final Map<String, String> voters = new TreeMap<>();
    private final Map<String, KestrelNode> nodes = new TreeMap<>();
    private final Map<String, PeerNetwork> networks = new ConcurrentHashMap<>();
    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        nodes.values().forEach(KestrelNode::close);
        assertThat(fatal).isEmpty();
    }

    @Test
    void theTwoSurvivorsCommitAndTheWipedOneIsConfirmed() throws IOException {
        found();
        for (int i = 0; i < BACKLOG; i++) sellThrough("n1", "seat:" + i);
        String laggard = awaitOne(NodeStatus.Role.FOLLOWER);
        node(laggard).close();
        Disk.deleteTree(folder.resolve(laggard));
        // The leader's entries do not reach it. Files do, since it asks for those itself.
        sockets.starve(address(laggard));

        var starts = new AtomicInteger();
        start(laggard, (options, log, network, onFatal) -> {
            Consensus consensus = Consensus.open(options, log, network, onFatal);
            if (starts.get() == 1) {
                Objects.requireNonNull(networks.remove(awaitOne(NodeStatus.Role.LEADER)))
                        .close();
                sockets.mend();
            }
            return starts.getAndIncrement() == 0 ? copyingOnlyOnceItCounts(consensus) : consensus;
        });
        await(() -> starts.get() == 2);

        sellThrough(laggard, "seat:last");
        await(() -> status(laggard).ready() && status(laggard).head().value() == BACKLOG + 1);
        assertThat(status(laggard).details()).containsEntry("standing", "confirmed");
    }

    /** A copy of segments begins by pausing the fetching of entries. */
    private static Consensus copyingOnlyOnceItCounts(Consensus real) {
        return (Consensus) Proxy.newProxyInstance(
                Consensus.class.getClassLoader(), new Class<?>[] {Consensus.class}, (_, method, arguments) -> {
                    if (method.getName().equals("pauseFetching"))
                        await(() -> "catching_up".equals(real.details().get("standing")));
                    return method.invoke(real, arguments);
                });
    }

    private void found() throws IOException {
        // Below the ephemeral range, which would steal a port from a node that restarts.
        for (int port = 10_000 + new Random().nextInt(1900); voters.size() < 3; port++) {
            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                voters.put("n" + (voters.size() + 1), "127.0.0.1:" + port);
            } catch (BindException _) {
                // Taken: try the next.
            }
        }
        for (String id : voters.keySet()) {
            start(id, (options, log, network, onFatal) -> {
                networks.put(id, network);
                return Consensus.open(options, log, network, onFatal);
            });
        }
        Founding.through(node("n1"));
        await(() -> voters.keySet().stream().allMatch(id -> status(id).ready()));
    }

    private void start(String id, KestrelNode.Ordering ordering) {
        var peer = PeerOptions.of("test", new Member(id, address(id), "", "", true), address(id));
        var config = NodeConfig.of(peer.withSockets(sockets), ConsensusOptions.of(folder.resolve(id), voters))
                .withSize(NodeSize.tiny().withLog(LogOptions.tiny().withSegmentBytes(64 << 10)))
                .withOnFatal(fatal::add);
        nodes.put(id, KestrelNode.start(config, ordering));
    }

    private String awaitOne(NodeStatus.Role role) {
        List<String> found = new ArrayList<>();
        await(() -> found.addAll(
                voters.keySet().stream().filter(id -> status(id).role() == role).toList()));
        return found.getFirst();
    }

    /** The data is random, so that no entry shrinks to one packet on its way. */
    private void sellThrough(String id, String seat) {
        byte[] data = new byte[12 << 10];
        new Random(seat.hashCode()).nextBytes(data);
        Group sale = Group.of(
                Append.of(Event.of("Sold", seat).withData(Data.wrap(data))).withKey(seat));
        await(() -> node(id).store()
                        .append(sale, Caller.within(1, Duration.ofSeconds(3)))
                        .join()
                        .getFirst()
                instanceof AppendResult.Committed);
    }

    private NodeStatus status(String id) {
        return node(id).store().status();
    }

    private KestrelNode node(String id) {
        return Objects.requireNonNull(nodes.get(id));
    }

    private String address(String id) {
        return Objects.requireNonNull(voters.get(id));
    }
}
