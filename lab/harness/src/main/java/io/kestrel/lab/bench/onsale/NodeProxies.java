package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.net.FaultyNetwork;
import io.kestrel.lab.net.Link;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Puts a proxy before each node's peer port and client port, so that a node can be cut off without root. */
final class NodeProxies implements AutoCloseable {
    private final FaultyNetwork network = new FaultyNetwork();
    private final Map<String, String> clientAddresses = new HashMap<>();
    private final List<Integer> ports = new ArrayList<>();

    NodeSpec wire(NodeSpec plain) {
        int index = plain.number() - 1;
        NodeSpec spec = plain.withPeerHost(FaultyNetwork.hostOf(index)).withGrpcHost(FaultyNetwork.hostOf(index));
        String forClients = proxy(index, spec.grpc());
        clientAddresses.put(spec.id(), forClients);
        return spec.withAdvertisedPeer(proxy(index, spec.peer())).plusArguments("--advertise-grpc", forClients);
    }

    Optional<String> forClients(NodeSpec spec) {
        return Optional.ofNullable(clientAddresses.get(spec.id()));
    }

    /** Returns what mends it. */
    Runnable cutOff(LocalNode node) {
        return network.isolate(node.spec().number() - 1)::mend;
    }

    /** Adds so much to each round trip. Returns what mends it. */
    Runnable delay(LocalNode node, int millis) {
        int index = node.spec().number() - 1;
        return network.disturb((from, to) -> from == index || to == index, Link.delayed(millis / 2))::mend;
    }

    @Override
    public void close() {
        ports.forEach(FreePorts::release);
        try {
            network.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String proxy(int index, String target) {
        ports.add(FreePorts.claim());
        try {
            return network.proxy(index, ports.getLast(), NodeSpec.port(target));
        } catch (IOException e) {
            throw new ClusterException("Cannot listen on " + FaultyNetwork.hostOf(index) + ": " + e.getMessage(), e);
        }
    }
}
