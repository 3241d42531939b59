package io.kestrel.cli;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.OperatorFlags;
import java.util.List;

/** Prints the JVM flags for a long-running command, one a line, so that the launcher needs no copy of them. */
public final class LauncherFlags {
    private LauncherFlags() {}

    public static void main(String[] arguments) {
        List<String> flags = switch (arguments[0]) {
            case "node" -> JvmFlags.forProduction();
            case "bench" -> JvmFlags.forMeasuring();
            case "torture" -> JvmFlags.forFaultRuns();
            case "import", "read", "backup", "restore", "promote" -> JvmFlags.forThroughput();
            default -> JvmFlags.forLoad();
        };
        OperatorFlags.in(System.getenv()).fit(flags).forEach(System.out::println);
    }
}
