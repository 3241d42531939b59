package io.kestrel.cli.process;

import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.net.FaultyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;

final class PeerProxy {
    private PeerProxy() {}

    /** The other nodes reach this one only through {@code network}, which knows it by its number less one. */
    static NodeSpec behindAProxy(NodeSpec spec, FaultyNetwork network) {
        int index = spec.number() - 1;
        try {
            return spec.withPeerHost(FaultyNetwork.hostOf(index))
                    .withAdvertisedPeer(network.proxy(index, FreePorts.claim(), NodeSpec.port(spec.peer())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
