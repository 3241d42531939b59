package io.kestrel.lab.torture.load;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.List;

/** A node to send calls to. Addresses are {@code host:port}. */
public record Target(String id, String grpc, String http) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** Asks each of these nodes, by its gRPC address, who it is and where its HTTP port is. */
    public static List<Target> discover(List<String> grpcAddresses) {
        try (var runtime = ClientRuntime.start(1)) {
            return grpcAddresses.stream().map(grpc -> discover(runtime, grpc)).toList();
        }
    }

    private static Target discover(ClientRuntime runtime, String grpc) {
        try (var node = NodeHandle.open(runtime, grpc)) {
            NodeStatus status = node.status(TIMEOUT).join();
            String http = status.members().stream()
                    .filter(member -> member.id().equals(status.node()))
                    .map(Member::httpAddress)
                    .findAny()
                    .orElseThrow(() -> new ClusterException(grpc + " is not a member of a founded cluster."));
            // The host that reaches one of its ports reaches the other, whatever it advertises.
            return new Target(
                    status.node(),
                    grpc,
                    grpc.substring(0, grpc.lastIndexOf(':')) + http.substring(http.lastIndexOf(':')));
        }
    }
}
