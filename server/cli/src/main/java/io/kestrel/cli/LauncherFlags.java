package io.kestrel.cli;

import io.kestrel.cli.local.AotCache;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.node.NodeCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Prints the JVM flags for a long-running command, one a line, so that the launcher needs no copy of them. */
public final class LauncherFlags {
    private LauncherFlags() {}

    public static void main(String[] arguments) {
        List<String> flags = switch (arguments[0]) {
            case "node" -> forNode(Arrays.copyOfRange(arguments, 1, arguments.length));
            case "bench" -> JvmFlags.forMeasuring();
            default -> JvmFlags.forLoad();
        };
        flags.forEach(System.out::println);
    }

    /** A new node can take its time. One with data may be needed this second, so it does without what it lacks. */
    private static List<String> forNode(String[] arguments) {
        if (AotCache.isMissing() && NodeCommand.dataFolder(arguments) instanceof Path folder) {
            if (Files.exists(folder.resolve("log"))) {
                System.err.println(
                        "This installation has no ahead-of-time cache, so this node's first seconds under load, and as the leader, will be slow. 'kestrel train' makes one for its next start.");
            } else {
                AotCache.makeIfMissing();
            }
        }
        return JvmFlags.forSpeed(1);
    }
}
