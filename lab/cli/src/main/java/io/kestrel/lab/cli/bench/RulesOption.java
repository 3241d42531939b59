package io.kestrel.lab.cli.bench;

import io.kestrel.tickets.Checks;
import picocli.CommandLine.Option;

/** For the scenarios that can leave the ticket rules to the store. */
final class RulesOption {
    @Option(names = "--rules", description = "Set the three rules in the store, so that a hold only appends.")
    boolean inStore;

    Checks checks() {
        return inStore ? Checks.RULES : Checks.CONDITIONS;
    }
}
