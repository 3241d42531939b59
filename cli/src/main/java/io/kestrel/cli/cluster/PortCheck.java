package io.kestrel.cli.cluster;

import io.kestrel.cli.Address;
import io.kestrel.cli.CommandFailure;
import io.kestrel.cli.ExitCode;
import io.kestrel.lab.cluster.NodeSpec;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.List;

/** Finds a taken port before anything is written, and before a stranger who listens there is taken for our node. */
final class PortCheck {
    private PortCheck() {}

    static void requireFree(NodeSpec node, boolean resuming) {
        for (String address : List.of(node.grpc(), node.http(), node.peer())) {
            try (var socket = new ServerSocket()) {
                socket.bind(Address.parse(address).resolve());
            } catch (IOException e) {
                throw new CommandFailure(
                        ExitCode.FAILED,
                        "%s cannot listen on %s: %s. Stop whatever uses that port%s."
                                .formatted(
                                        node.id(),
                                        address,
                                        e.getMessage(),
                                        resuming ? "" : ", or choose others with --base-port"));
            }
        }
    }
}
