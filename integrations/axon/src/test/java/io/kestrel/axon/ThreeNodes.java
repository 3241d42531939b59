package io.kestrel.axon;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.client.KestrelClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.axonframework.conversion.ChainingContentTypeConverter;
import org.axonframework.messaging.eventhandling.conversion.DelegatingEventConverter;

/** Real node processes, and an engine on them. */
record ThreeNodes(LocalCluster cluster, KestrelClient client) implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    static ThreeNodes start() throws IOException {
        LocalCluster cluster = LocalCluster.start(
                ClusterOptions.in(Files.createTempDirectory("kestrel-axon")).light());
        return new ThreeNodes(
                cluster,
                KestrelClient.builder(cluster.grpcAddresses()).timeout(PATIENCE).build());
    }

    KestrelEventStorageEngine engine() {
        return new KestrelEventStorageEngine(client, new DelegatingEventConverter(new ChainingContentTypeConverter()));
    }

    @Override
    public void close() {
        client.close();
        cluster.close();
        Folders.delete(cluster.dir());
    }
}
