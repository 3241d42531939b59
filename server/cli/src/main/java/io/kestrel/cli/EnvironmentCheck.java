package io.kestrel.cli;

import io.kestrel.cli.node.NodeCommand;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds {@code KESTREL_} variables that nothing reads. One that is nearly a known name stops the command, which would otherwise
 * use the wrong cluster or setting. Any other may be an application's or a later release's, and only gets a warning.
 */
final class EnvironmentCheck {
    private static final String PREFIX = "KESTREL_";
    private static final List<String> NOT_OF_A_NODE = List.of(
            "KESTREL_AOT",
            "KESTREL_CA",
            "KESTREL_CONNECT",
            "KESTREL_JAVA_HOME",
            "KESTREL_JAVA_OPTS",
            "KESTREL_TICKETS_DATABASE",
            "KESTREL_TOKEN",
            "KESTREL_TOKEN_FILE");

    /** Kubernetes gives these to every pod, for each service whose name begins with "kestrel". */
    private static final Pattern SERVICE_LINK = Pattern.compile(".*_(SERVICE_HOST|PORT|PORT_.*)");

    private EnvironmentCheck() {}

    /** Returns whether the command may run. */
    static boolean passes(Collection<String> variables, PrintWriter err) {
        List<String> doubtful = variables.stream()
                .filter(name -> name.startsWith(PREFIX) && !NOT_OF_A_NODE.contains(name))
                .filter(name -> !SERVICE_LINK.matcher(name).matches())
                .sorted()
                .toList();
        // Listing a node's options takes reflection, which most commands are spared.
        if (doubtful.isEmpty()) return true;
        List<String> known = new ArrayList<>(NOT_OF_A_NODE);
        known.addAll(NodeCommand.variables());
        boolean passes = true;
        for (String name : doubtful) {
            if (known.contains(name)) continue;
            String nearest = known.stream()
                    .min(Comparator.comparingInt(other -> editDistance(name, other)))
                    .orElseThrow();
            if (editDistance(name, nearest) <= (nearest.length() - PREFIX.length() > 4 ? 2 : 1)) {
                err.printf("kestrel: %s is not a setting. Did you mean %s? Correct it or unset it.%n", name, nearest);
                passes = false;
            } else {
                err.printf("kestrel: warning: %s is not a setting, and has no effect.%n", name);
            }
        }
        return passes;
    }

    private static int editDistance(String one, String other) {
        int[] row = new int[other.length() + 1];
        for (int j = 0; j < row.length; j++) row[j] = j;
        for (int i = 0; i < one.length(); i++) {
            int diagonal = row[0]++;
            for (int j = 1; j < row.length; j++) {
                int replaced = diagonal + (one.charAt(i) == other.charAt(j - 1) ? 0 : 1);
                diagonal = row[j];
                row[j] = Math.min(replaced, Math.min(row[j], row[j - 1]) + 1);
            }
        }
        return row[other.length()];
    }
}
