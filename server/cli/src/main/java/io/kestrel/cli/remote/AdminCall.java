package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Progress;
import io.kestrel.client.Admin;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Makes an operator's request of one node, once, and shows progress while it lasts. */
final class AdminCall {
    /** A new voter may have terabytes to fetch. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofDays(7);

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);

    private final ConnectOptions connection;
    private final Output output;

    AdminCall(ConnectOptions connection, Output output) {
        this.connection = connection;
        this.output = output;
    }

    void askAnyNode(String what, Consumer<Admin> request) {
        ClusterProbe probe = ClusterProbe.ofOneCluster(connection);
        ask(probe, probe.bestInformed().orElseThrow().node(), what, request);
    }

    /** For a request that the cluster may turn down for the moment, as it does during an election, and that is safe to repeat. */
    void keepAsking(String what, Consumer<Admin> request) {
        long deadlineNanos =
                System.nanoTime() + connection.timeoutOr(DEFAULT_TIMEOUT).toNanos();
        var budget = new RetryBudget(connection.timeout());
        for (long beganNanos = System.nanoTime(); ; LockSupport.parkNanos(BETWEEN_TRIES.toNanos())) {
            ClusterProbe survey = ClusterProbe.beforeAChange(connection);
            NodeStatus asked = survey.bestInformed().orElseThrow();
            try {
                ask(survey, asked.node(), what, request);
                return;
            } catch (UnavailableException notNow) {
                long nowNanos = System.nanoTime();
                if (nowNanos - deadlineNanos > 0
                        || !budget.allowsAnother(asked.term(), Duration.ofNanos(nowNanos - beganNanos))) throw notNow;
                beganNanos = nowNanos;
            }
        }
    }

    void ask(ClusterProbe probe, String id, String what, Consumer<Admin> request) {
        String address = probe.addressOf(id)
                .orElseThrow(() -> new CommandFailure(
                        ExitCode.UNAVAILABLE,
                        id + " does not answer. Start it, or give its gRPC address with --connect."));
        try (ClientRuntime runtime = ClientRuntime.start(1);
                NodeHandle node = connection.openNode(runtime, address)) {
            Admin admin = node.admin(connection.timeoutOr(DEFAULT_TIMEOUT));
            Progress.during(() -> SilenceWatch.during(() -> request.accept(admin), id, node), output, () -> what);
        } catch (InvalidRequestException e) {
            // The name of a field in a request means nothing to someone at the command line.
            throw CommandFailure.invalid(e.answer().message());
        }
    }
}
