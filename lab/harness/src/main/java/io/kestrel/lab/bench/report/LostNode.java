package io.kestrel.lab.bench.report;

import java.util.List;

/**
 * A process of a node that ended while the run still went on.
 *
 * @param exitCode 128 and the signal's number, if a signal ended it
 * @param asked whether the scenario ended it
 */
public record LostNode(String node, int exitCode, boolean asked, List<String> lastLines) {
    private static final int LINES_KEPT = 15;

    public LostNode {
        lastLines = List.copyOf(lastLines.subList(Math.max(0, lastLines.size() - LINES_KEPT), lastLines.size()));
    }

    String headline() {
        return "%s %s, with exit code %d".formatted(node, asked ? "was ended on purpose" : "ended by itself", exitCode);
    }

    String describe() {
        return headline() + ". Its last lines:\n    " + String.join("\n    ", lastLines);
    }
}
