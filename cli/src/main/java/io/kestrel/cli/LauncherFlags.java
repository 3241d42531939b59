package io.kestrel.cli;

import io.kestrel.lab.cluster.JvmFlags;

/** Prints the JVM flags for a long-running command, so that the launcher needs no copy of them. */
public final class LauncherFlags {
    private LauncherFlags() {}

    public static void main(String[] arguments) {
        System.out.println(String.join(" ", arguments[0].equals("node") ? JvmFlags.forSpeed(1) : JvmFlags.forLoad()));
    }
}
