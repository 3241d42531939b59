package io.kestrel.views;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Real node processes, and a client of theirs. */
record TestCluster(LocalCluster nodes, KestrelClient client) implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    static TestCluster start(int voters) throws IOException {
        LocalCluster nodes = LocalCluster.start(ClusterOptions.in(Files.createTempDirectory("kestrel-views"))
                .nodes(voters)
                .light());
        return new TestCluster(
                nodes,
                KestrelClient.builder(nodes.addressList()).timeout(PATIENCE).build());
    }

    static ConditionFactory eventually() {
        return Awaitility.await().atMost(PATIENCE).pollInterval(Duration.ofMillis(20));
    }

    UUID history() {
        client.read(Read.of());
        return client.history().orElseThrow();
    }

    /** Returns the position of the last. */
    Position append(List<Event> events) {
        return ((AppendResult.Committed) client.append(Append.of(events))).last();
    }

    @Override
    public void close() {
        client.close();
        nodes.close();
        Folders.delete(nodes.dir());
    }
}
