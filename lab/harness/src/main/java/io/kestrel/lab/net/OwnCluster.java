package io.kestrel.lab.net;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.Credentials;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.AddressList;
import io.kestrel.model.ClusterId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A founded cluster that a run has started itself, on any machines, or whose every address it has checked. */
public final class OwnCluster {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private OwnCluster() {}

    /** These addresses with the id that clients need. Unless they have one, the first node that answers gives it. */
    public static AddressList at(List<String> addresses, ClientRuntime runtime, Credentials credentials) {
        AddressList list = AddressList.parse(addresses);
        if (list.cluster() != null) return list;
        for (String address : list.addresses()) {
            try (var node = NodeHandle.open(runtime, address, credentials)) {
                Optional<ClusterId> id = node.status(TIMEOUT)
                        .thenApply(ClusterId::of)
                        .exceptionally(_ -> Optional.empty())
                        .join();
                if (id.isPresent()) return new AddressList(id.get(), list.addresses());
            }
        }
        throw new ClusterException("No node of a founded cluster answers at " + list + ".");
    }
}
