package io.kestrel.cli.local;

/**
 * The variables through which a real node is configured. A throwaway node that took them would, for instance, put its
 * made-up events into the real archive.
 */
public final class InheritedSettings {
    private InheritedSettings() {}

    public static void removeFrom(ProcessBuilder node) {
        node.environment().keySet().removeIf(name -> name.startsWith("KESTREL_") && !name.equals("KESTREL_AOT"));
    }
}
