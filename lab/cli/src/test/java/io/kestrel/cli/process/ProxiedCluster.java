package io.kestrel.cli.process;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Three node processes, with a proxy between them and their clients, and another between each other. */
final class ProxiedCluster implements AutoCloseable {
    final ClientProxy proxy = new ClientProxy();
    final LocalCluster nodes;

    private final FaultyNetwork network = new FaultyNetwork();
    private final List<FaultyNetwork.Trouble> partitions = new ArrayList<>();
    private final ClientRuntime runtime = ClientRuntime.start(1);

    ProxiedCluster(Path dir) {
        nodes = LocalCluster.start(ClusterOptions.in(dir).nodes(3).light().customise(this::behindProxies));
    }

    /** With the cluster's id in front. */
    List<String> addresses() {
        return nodes.named(bareAddresses());
    }

    List<String> bareAddresses() {
        return nodes.nodes().stream().map(node -> proxy.addressOf(node.id())).toList();
    }

    /** Cuts a node off from its peers, but not from its clients. */
    void isolate(LocalNode node) {
        partitions.add(network.isolate(node.spec().number() - 1));
    }

    /** Ends every fault of the nodes and between them, and waits until all are ready. */
    void heal() {
        partitions.forEach(FaultyNetwork.Trouble::mendAndReset);
        partitions.clear();
        nodes.nodes().stream().filter(LocalNode::isPaused).forEach(LocalNode::resume);
        nodes.startAll();
        nodes.awaitReady();
    }

    /** Appends as a rival would, past the proxy. */
    AppendResult append(Append append) {
        return at(nodes.leader(), leader -> leader.settle(append));
    }

    /** What the log really holds, by a fresh read past the proxy. */
    List<StoredEvent> log(Query query) {
        return at(nodes.leader(), leader -> leader.events(query));
    }

    <T> T at(LocalNode node, Function<Direct, T> call) {
        try (NodeHandle handle = NodeHandle.open(runtime, node.spec().grpc(), nodes.credentials())) {
            return call.apply(new Direct(handle));
        }
    }

    @Override
    public void close() throws IOException {
        try (runtime;
                network;
                proxy) {
            nodes.close();
        }
    }

    private NodeSpec behindProxies(NodeSpec spec) {
        return PeerProxy.behindAProxy(proxy.before(spec), network);
    }
}
