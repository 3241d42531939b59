package io.kestrel.axon;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.BackupRestorer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.axonframework.conversion.ChainingContentTypeConverter;
import org.axonframework.messaging.eventhandling.conversion.DelegatingEventConverter;

/** Real node processes, and an engine on them. */
record ThreeNodes(LocalCluster cluster, KestrelClient client) implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(2);

    static ThreeNodes start() throws IOException {
        return startIn(Files.createTempDirectory("kestrel-axon"));
    }

    private static ThreeNodes startIn(Path dir) {
        LocalCluster cluster = LocalCluster.start(ClusterOptions.in(dir).light());
        return new ThreeNodes(
                cluster,
                KestrelClient.builder(cluster.addressList()).timeout(PATIENCE).build());
    }

    /** Another cluster, restored from what this one holds now. */
    ThreeNodes restored(boolean parentDead) throws IOException {
        Path dir = Files.createTempDirectory("kestrel-axon");
        UUID history = Objects.requireNonNull(client.status().history());
        try (LocalCluster empty = LocalCluster.prepare(ClusterOptions.in(dir).light())) {
            for (LocalNode node : empty.nodes()) {
                try (BackupRestorer restorer = BackupRestorer.begin(node.dataDir())) {
                    ChainHead head = ChainHead.EMPTY;
                    for (boolean more = true; more; ) {
                        byte[] after = head.writeTo(ByteBuffer.allocate(ChainHead.BYTES))
                                .array();
                        List<byte[]> page = client.admin()
                                .batchesAfter(history, after, true)
                                .batches();
                        for (byte[] bytes : page) {
                            Batch batch = Batch.parse(bytes);
                            restorer.add(batch);
                            head = batch.head();
                        }
                        more = !page.isEmpty();
                    }
                    byte[] lineage = client.admin()
                            .batchesAfter(
                                    history,
                                    head.writeTo(ByteBuffer.allocate(ChainHead.BYTES))
                                            .array(),
                                    true)
                            .lineage();
                    restorer.finish(history, lineage.length == 0 ? null : Lineage.parse(lineage), parentDead);
                }
            }
            empty.save();
        }
        return startIn(dir);
    }

    void cutThePowerAndVouchFor(List<LocalNode> survivors) {
        cluster.killAllAndLoseSeals();
        survivors.forEach(LocalNode::start);
        for (LocalNode node : survivors) node.await("to answer", status -> true);
        StringWriter said = new StringWriter();
        PrintWriter to = new PrintWriter(said, true);
        for (LocalNode node : survivors)
            assertThat(Main.run(
                            to, to, "member", "vouch", "--connect", node.spec().grpc()))
                    .as(said::toString)
                    .isZero();
        survivors.forEach(LocalNode::awaitReady);
    }

    KestrelEventStorageEngine engine() {
        return new KestrelEventStorageEngine(client, converter());
    }

    Translation translation() {
        return new Translation(converter(), client);
    }

    static DelegatingEventConverter converter() {
        return new DelegatingEventConverter(new ChainingContentTypeConverter());
    }

    @Override
    public void close() {
        client.close();
        cluster.close();
        Folders.delete(cluster.dir());
    }
}
