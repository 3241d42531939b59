package io.kestrel.cli.process;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Path;

/** Takes one node through what most tests ask of theirs, so that it loads the classes for the {@link NodeClassCache}. */
final class RecordedCluster {
    private static final String RECORDED = "n1";

    private RecordedCluster() {}

    static void run(Path dir, String... recordingFlags) throws IOException {
        ClusterOptions options = ClusterOptions.in(dir.resolve("cluster"))
                .light()
                .customise(spec -> spec.id().equals(RECORDED) ? spec.plusJvmFlags(recordingFlags) : spec);
        try (var bucket = new FaultyBucket(dir.resolve("bucket"), 0);
                var cluster = LocalCluster.start(ArchiveFixture.archivingTo(bucket.location(), options));
                var client = KestrelClient.builder(cluster.addressList())
                        .timeout(RealProcessTest.PATIENCE)
                        .build()) {
            LocalNode recorded = cluster.node(RECORDED);
            try (var buyers = new Buyers(client)) {
                buyers.awaitMoreSales();
                RealProcessTest.await("the recorded node to lead", () -> handsOver(client));
                buyers.awaitMoreSales();
            }
            client.count(Query.ALL);
            CommandRun.of("read", "--connect", recorded.spec().grpc()).succeeded();
            // It writes the recording as it exits, which on busy cores may outlast what a polite stop allows.
            ProcessHandle.of(recorded.pid()).orElseThrow().destroy();
            recorded.awaitExit();
        }
    }

    private static boolean handsOver(KestrelClient client) {
        try {
            client.admin().transferLeadership(RECORDED);
            return true;
        } catch (RuntimeException notYet) {
            return false;
        }
    }
}
