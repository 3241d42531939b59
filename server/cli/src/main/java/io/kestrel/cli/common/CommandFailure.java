package io.kestrel.cli.common;

/** Ends a command with a message that says what to do, and no stack trace. */
public final class CommandFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int exitCode;

    public CommandFailure(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public static CommandFailure invalid(String message) {
        return new CommandFailure(ExitCode.INVALID, message);
    }

    public int exitCode() {
        return exitCode;
    }
}
