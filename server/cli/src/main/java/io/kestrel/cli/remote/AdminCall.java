package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Progress;
import io.kestrel.client.Admin;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.ClusterId;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes an operator's request of one node, once, and shows progress while it lasts. */
final class AdminCall {
    /** A new voter may have terabytes to fetch. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofDays(7);

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    private final ConnectOptions connection;
    private final Output output;

    AdminCall(ConnectOptions connection, Output output) {
        this.connection = connection;
        this.output = output;
    }

    void askAnyNode(String what, Consumer<Admin> request) {
        ClusterProbe probe = ClusterProbe.ofOneCluster(connection);
        askInAnyHistory(probe, probe.bestInformed().orElseThrow().node(), what, request);
    }

    /** For a request that the cluster may turn down for the moment, as it does during an election, and that is safe to repeat. */
    void keepAsking(String what, Consumer<Admin> request) {
        long deadlineNanos =
                System.nanoTime() + connection.timeoutOr(DEFAULT_TIMEOUT).toNanos();
        var budget = new RetryBudget(connection.timeout());
        ClusterId cluster = null;
        for (long beganNanos = System.nanoTime(); ; LockSupport.parkNanos(BETWEEN_TRIES.toNanos())) {
            ClusterProbe survey = ClusterProbe.beforeAChange(connection, cluster);
            cluster = survey.cluster();
            NodeStatus asked = survey.bestInformed().orElseThrow();
            // A node with no history may join another cluster before the request comes.
            UUID history = asked.history() == null && cluster != null ? cluster.history() : asked.history();
            try {
                follow(survey, asked.node(), history, what, request);
                return;
            } catch (UnavailableException notNow) {
                long nowNanos = System.nanoTime();
                if (nowNanos - deadlineNanos > 0
                        || !budget.allowsAnother(asked.term(), Duration.ofNanos(nowNanos - beganNanos))) throw notNow;
                beganNanos = nowNanos;
            }
        }
    }

    void askInAnyHistory(ClusterProbe probe, String id, String what, Consumer<Admin> request) {
        follow(probe, id, historyOf(probe, id), what, request);
    }

    /** For a request that is meant only for the history that the probe found, and is moot once a later one has begun. */
    void ask(ClusterProbe probe, String id, String what, Consumer<Admin> request) {
        attempt(probe, id, historyOf(probe, id), what, request);
    }

    private static @Nullable UUID historyOf(ClusterProbe probe, String id) {
        return probe.statusOf(id).map(NodeStatus::history).orElse(null);
    }

    private void follow(ClusterProbe probe, String id, @Nullable UUID history, String what, Consumer<Admin> request) {
        if (attempt(probe, id, history, what, request) instanceof UUID later) follow(probe, id, later, what, request);
    }

    /**
     * The request names the history, since the address may have passed to another cluster since the probe. Returns null once
     * it is done, or else the later history to which the cluster has gone on.
     */
    private @Nullable UUID attempt(
            ClusterProbe probe, String id, @Nullable UUID history, String what, Consumer<Admin> request) {
        String address = probe.addressOf(id)
                .orElseThrow(() -> new CommandFailure(
                        ExitCode.UNAVAILABLE,
                        id + " does not answer. Start it, or give its gRPC address with --connect."));
        try (ClientRuntime runtime = ClientRuntime.start(1);
                NodeHandle node = NodeHandle.open(runtime, address, connection.credentials(), history)) {
            Admin admin = node.admin(connection.timeoutOr(DEFAULT_TIMEOUT));
            Progress.during(() -> SilenceWatch.during(() -> request.accept(admin), id, node), output, () -> what);
            return null;
        } catch (InvalidRequestException | UnavailableException failure) {
            if (history != null && successorAt(address, history) instanceof UUID later) return later;
            // The name of a field in a request means nothing to someone at the command line.
            if (failure instanceof InvalidRequestException invalid)
                throw CommandFailure.invalid(invalid.answer().message());
            throw failure;
        }
    }

    /** The node's history, if its cluster has gone on to that from this one, as after another operator's vouch. */
    private @Nullable UUID successorAt(String address, UUID history) {
        try (ClientRuntime runtime = ClientRuntime.start(1);
                NodeHandle node = connection.openNode(runtime, address)) {
            NodeStatus now =
                    node.status(STATUS_TIMEOUT).exceptionally(_ -> null).join();
            return now != null && !history.equals(now.history()) && new ClusterId(history).includes(now)
                    ? now.history()
                    : null;
        }
    }
}
