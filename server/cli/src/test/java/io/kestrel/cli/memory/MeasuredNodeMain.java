package io.kestrel.cli.memory;

import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.GatewayOptions;
import io.kestrel.gateway.access.ServerTls;
import io.kestrel.gateway.access.TokenWatch;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Member;
import io.kestrel.node.KestrelNode;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.commit.CommitTuning;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** A sole voter and its gateway, in a process that does nothing else. It answers each command of {@link MeasuredNode} with a line. */
public final class MeasuredNodeMain {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private MeasuredNodeMain() {}

    /** Takes a data folder, and a folder of secrets if it is to ask for tokens and TLS. */
    public static void main(String[] arguments) throws Throwable {
        var stall = new Stall();
        KestrelNode node = KestrelNode.start(configOf(Path.of(arguments[0])).withClock(stall));
        node.administration().found().join();
        while (!node.store().ping().ready()) Thread.sleep(10);
        Shapes.fill(node.store(), node.administration());

        GatewayOptions options = GatewayOptions.of(ANY_PORT, ANY_PORT);
        if (arguments.length > 1) {
            var secrets = new Secrets(Path.of(arguments[1]));
            options = options.withTls(ServerTls.of(PemFiles.nodeCertificate(secrets.folderOf("n1"), "test")))
                    .withTokens(new TokenWatch(secrets.tokens().path()).tokens());
        }
        Gateway gateway = Gateway.start(
                stall.around(EventStore.class, node.store()),
                stall.around(Administration.class, node.administration()),
                options);
        System.out.println(
                gateway.grpcAddress().getPort() + " " + gateway.httpAddress().getPort());

        var commands = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        while (commands.readLine() instanceof String command) {
            if (command.equals("head")) {
                System.out.println(node.store().status().head().value());
                continue;
            }
            if (command.equals("stall")) stall.begin(node.store());
            if (command.equals("resume")) stall.end();
            String live = command.equals("measure")
                    ? LiveMemory.heapBytes() + " " + LiveMemory.bufferBytes() + " " + LiveMemory.libraryBytes()
                    : "0 0 0";
            System.out.println(stall.calls() + " " + gateway.chargedBytes() + " " + live);
        }
        Runtime.getRuntime().halt(0);
    }

    private static NodeConfig configOf(Path folder) {
        var self = new Member("n1", "127.0.0.1:0", "", "", true);
        NodeSize size = NodeSize.forThisProcess().withRecentBytes(1 << 20);
        CommitTuning usual = size.commit();
        // With such batches no append waits before it is encoded, so each holds as much as it ever does.
        var roomy = new CommitTuning(usual.window(), 256 << 20, usual.batchesInFlight(), usual.batchInterval(), 0);
        LogOptions quiet = size.log()
                .withScrubbing(Long.MAX_VALUE >> 8, Duration.ofDays(1))
                .withCompression(LogOptions.Compression.NEVER);
        return NodeConfig.of(
                        PeerOptions.of("test", self, self.peerAddress()),
                        ConsensusOptions.of(folder, Map.of("n1", self.peerAddress())))
                .withSize(size.withCommit(roomy).withLog(quiet));
    }
}
