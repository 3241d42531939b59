package io.kestrel.cli.remote;

import io.kestrel.cli.CommandFailure;
import io.kestrel.cli.ExitCode;
import io.kestrel.cli.Output;
import io.kestrel.cli.Progress;
import io.kestrel.client.Admin;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import java.time.Duration;
import java.util.function.Consumer;

/** Makes an operator's request of one node, once, and shows progress while it lasts. */
final class Operator {
    /** A new voter may have terabytes to fetch. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofDays(7);

    private final Connection connection;
    private final Output output;

    Operator(Connection connection, Output output) {
        this.connection = connection;
        this.output = output;
    }

    void askAnyNode(String what, Consumer<Admin> request) {
        Survey survey = Survey.of(connection);
        ask(survey, survey.bestInformed().orElseThrow().node(), what, request);
    }

    void ask(Survey survey, String id, String what, Consumer<Admin> request) {
        String address = survey.addressOf(id)
                .orElseThrow(() -> new CommandFailure(
                        ExitCode.UNAVAILABLE,
                        id + " does not answer. Start it, or give its gRPC address with --connect."));
        try (ClientRuntime runtime = ClientRuntime.start(1);
                NodeHandle node = NodeHandle.open(runtime, address)) {
            Admin admin = node.admin(connection.timeoutOr(DEFAULT_TIMEOUT));
            Progress.during(() -> request.accept(admin), output, () -> what);
        }
    }
}
