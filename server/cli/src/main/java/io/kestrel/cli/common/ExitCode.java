package io.kestrel.cli.common;

/** What a script can tell from the way a command ended. */
public final class ExitCode {
    public static final int OK = 0;
    public static final int FAILED = 1;
    public static final int INVALID = 2;
    public static final int CONFLICT = 3;
    public static final int UNAVAILABLE = 4;
    public static final int UNKNOWN = 5;
    public static final int DECLINED = 6;

    private ExitCode() {}
}
