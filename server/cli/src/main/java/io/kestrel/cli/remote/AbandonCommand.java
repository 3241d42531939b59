package io.kestrel.cli.remote;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.AppendResult;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "abandon",
        sortOptions = false,
        description = {
            "Cancel an append whose outcome is unknown.",
            "It closes the key, so that no copy of the append can ever commit, or says where one has."
        },
        footer = """

        Example:
          kestrel abandon order-17

        Exit codes:
          0 the key is closed, 2 invalid, 3 too late: it has committed,
          4 or 5 not settled: run it again""")
public final class AbandonCommand implements Callable<Integer> {
    @Parameters(paramLabel = "KEY", description = "The append's idempotency key.")
    String key = "";

    @Mixin
    ConnectOptions connection = new ConnectOptions();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() {
        try (KestrelClient client = connection.open()) {
            return report(client.abandon(key)).print(output, key);
        }
    }

    private AnswerReport report(AppendResult answer) {
        AnswerReport usual = AnswerReport.of(answer, key);
        return switch (answer) {
            case AppendResult.Declined declined ->
                usual.saying(
                        ExitCode.OK,
                        "No append has committed with this key, and none will: " + declined.explanation()
                                + ".\nThis does not cancel a change of the rules. Settle that by repeating it with its --key.");
            case AppendResult.Committed committed ->
                usual.saying(ExitCode.CONFLICT, "Too late: it committed at " + committed.first() + ".");
            case AppendResult.Refused(String reason, var _) -> usual.saying(ExitCode.UNAVAILABLE, notSettled(reason));
            case AppendResult.Unknown(String reason) -> usual.saying(ExitCode.UNKNOWN, notSettled(reason));
            case AppendResult.Conflict _, AppendResult.Invalid _ -> usual;
        };
    }

    private static String notSettled(String reason) {
        return "The append may still commit: " + reason + "\nRun this command again.";
    }
}
