package io.kestrel.lab.cli.bench;

import io.kestrel.tickets.Checks;
import picocli.CommandLine.Option;

/** For the scenarios that can leave the ticket rules to the store. */
final class RulesOption {
    // Saves the reads before a hold. In two runs each, the p99 of hot sales was 119 and 21 ms, against 184 and 145 with
    // conditions. Off so that the default measures plain conditions, and can be compared with builds that had no rules.
    // Turn it on to measure an application that uses rules. The runs are in journal/earlier-runs.md, and the design in
    // journal/limits-and-rules.md.
    @Option(names = "--rules", description = "Set the three rules in the store, so that a hold only appends.")
    boolean inStore;

    Checks checks() {
        return inStore ? Checks.RULES : Checks.CONDITIONS;
    }
}
