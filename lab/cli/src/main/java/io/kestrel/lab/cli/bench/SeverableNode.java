package io.kestrel.lab.cli.bench;

import io.kestrel.cli.Main;
import io.kestrel.lab.bench.fleet.SeverableSockets;

/** The same as {@code kestrel node}, but the fleet scenario can cut it off from its peers. */
public final class SeverableNode {
    private SeverableNode() {}

    public static void main(String[] arguments) {
        Main.runNode(
                arguments,
                config -> config.withPeer(config.peer().withSockets(SeverableSockets.obeyingStandardInput())));
    }
}
