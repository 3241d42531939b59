package io.kestrel.cli;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.remote.ConnectOptions;
import io.kestrel.model.Causes;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.StartupException;
import io.kestrel.model.UnavailableException;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into a message and an exit code. Only our own bugs get a stack trace. */
final class ErrorReporter implements CommandLine.IParameterExceptionHandler, CommandLine.IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException problem, String[] arguments) {
        CommandLine command = problem.getCommandLine();
        PrintWriter err = command.getErr();
        err.println("kestrel: " + problem.getMessage());
        UnmatchedArgumentException.printSuggestions(problem, err);
        err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return ExitCode.INVALID;
    }

    /** For a command that has got no answer from its cluster. */
    void explainConnection(CommandLine kestrel) {
        CommandLine command = kestrel.getParseResult().asCommandLineList().getLast();
        for (CommandLine.Model.CommandSpec mixin :
                command.getCommandSpec().mixins().values()) {
            if (mixin.userObject() instanceof ConnectOptions connection)
                connection.problems().forEach(command.getErr()::println);
        }
    }

    @Override
    public int handleExecutionException(Exception thrown, CommandLine command, CommandLine.ParseResult parsed) {
        Throwable failure = Causes.unwrap(thrown);
        PrintWriter err = command.getErr();
        err.println("kestrel: " + String.valueOf(failure.getMessage()).strip());
        return switch (failure) {
            case CommandFailure known -> known.exitCode();
            case InvalidRequestException _ -> ExitCode.INVALID;
            case UnavailableException _ -> {
                err.println("Try again, or see what 'kestrel status' says.");
                yield ExitCode.UNAVAILABLE;
            }
            case StartupException _, ClusterException _ -> ExitCode.FAILED;
            default -> {
                failure.printStackTrace(err);
                yield ExitCode.FAILED;
            }
        };
    }
}
