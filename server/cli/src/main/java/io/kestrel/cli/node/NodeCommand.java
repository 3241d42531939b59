package io.kestrel.cli.node;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.PortCheck;
import io.kestrel.cli.local.TrainedClasses;
import io.kestrel.consensus.peer.Lifeline;
import io.kestrel.gateway.Gateway;
import io.kestrel.gateway.GatewayOptions;
import io.kestrel.index.rocks.NativeLibrary;
import io.kestrel.log.compress.ZstdFrames;
import io.kestrel.node.KestrelNode;
import io.kestrel.node.config.NodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;

@Command(
        name = "node",
        sortOptions = false,
        abbreviateSynopsis = true,
        defaultValueProvider = NodeSettings.class,
        description = {
            "Run one node, in the foreground.",
            "On an empty folder it waits, for 'kestrel init' or to catch up with a cluster that exists. It always restarts with the same command, whatever has happened to its disk."
        },
        footer = """

        An option such as --advertise-peer may also be given as KESTREL_ADVERTISE_PEER
        in the environment, or as advertise-peer in the file. Flags win, then the
        environment. SIGTERM is a polite stop, in which a leader hands over first.

        Example:
          kestrel node --id n1 --cluster tickets --data /var/lib/kestrel \\
            --grpc 10.0.0.1:50051 --http 10.0.0.1:50052 --peer 10.0.0.1:50053 \\
            --voters n1=10.0.0.1:50053,n2=10.0.0.2:50053,n3=10.0.0.3:50053 \\
            --tls /etc/kestrel/n1 --tokens /etc/kestrel/tokens

        Exit codes:
          0 stopped politely, 1 could not start, 2 invalid options, 3 out of memory,
          70 disk failure or broken invariant""")
public final class NodeCommand implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(15);

    private final UnaryOperator<NodeConfig> adjust;

    @Mixin
    NodeOptions options = new NodeOptions();

    public NodeCommand() {
        this(UnaryOperator.identity());
    }

    /** For programs that run a node on their own file system, clock or sizes. */
    public NodeCommand(UnaryOperator<NodeConfig> adjust) {
        this.adjust = adjust;
    }

    /** The environment variables that stand for its options. */
    public static List<String> variables() {
        return CommandSpec.forAnnotatedObject(new NodeCommand()).options().stream()
                .map(NodeSettings::variable)
                .toList();
    }

    @Override
    public void run() {
        CompilerPriority.lowerIfAsked();
        NameCaching.shorten();
        // Now, since a failure on one of the node's own threads would pass for a fault of its disk.
        ZstdFrames.loadLibrary();
        NativeLibrary.load();
        NodeConfig config = adjust.apply(options.node());
        GatewayOptions doors = options.gateway();
        options.security.requireLockedOrLocal(options.grpc, options.http, options.peer);
        // A node that cannot serve clients should not first create a folder and join an election.
        PortCheck.requireFree(options.grpc, "Stop whatever uses it, or choose another with --grpc.");
        PortCheck.requireFree(options.http, "Stop whatever uses it, or choose another with --http.");
        TrainedClasses.initialize();
        Lifeline.enable();
        KestrelNode node = KestrelNode.start(config);
        Gateway gateway;
        try {
            gateway = Gateway.start(node.store(), node.administration(), doors);
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node, gateway), "polite-stop"));
        LOG.info(
                "Node {} of cluster {} is up: gRPC on {}, HTTP on {}, peers on {}, data in {}.",
                options.id,
                options.cluster,
                options.grpc,
                options.http,
                options.peer,
                options.data.toAbsolutePath());
        BackgroundTraining.startIfNeeded(() -> node.store().status().ready());
        // Only a signal or a fatal failure ends a node.
        var log = new StatusLog();
        while (true) {
            log.note(node.store().status());
            LockSupport.parkNanos(STATUS_INTERVAL.toNanos());
        }
    }

    /** The node closes first, so that the answers it still owes can leave through the gateway. */
    private static void stop(KestrelNode node, Gateway gateway) {
        LOG.info("Stopping.");
        int exitCode = CompletableFuture.supplyAsync(
                        () -> {
                            node.close();
                            gateway.close();
                            LOG.info("Stopped.");
                            return ExitCode.OK;
                        },
                        task -> new Thread(task, "closing").start())
                .orTimeout(STOP_LIMIT.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    LOG.warn("Could not stop politely ({}). Nothing acknowledged is lost.", failure.toString());
                    return ExitCode.FAILED;
                })
                .join();
        // Otherwise the JVM would report 143, which service managers take for a failure.
        Runtime.getRuntime().halt(exitCode);
    }
}
