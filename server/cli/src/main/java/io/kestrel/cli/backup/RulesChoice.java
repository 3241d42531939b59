package io.kestrel.cli.backup;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.importing.RulesFile;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The rules with which a restored or promoted cluster begins. It sells, and fires follow-ups, from the moment of its founding, and no
 * copy of a log shows that it has the last change of rule. So one that replaces a cluster with rules has no default.
 */
final class RulesChoice {
    @Option(
            names = "--rules",
            paramLabel = "FILE",
            description = "Begin with exactly these rules, as 'kestrel rule list --json' prints them.")
    @Nullable
    Path file;

    @Option(
            names = "--keep-rules",
            description =
                    "Or declare that the rules which survived are the right ones. To replace a cluster that has had rules takes one of these three.")
    boolean keep;

    @Option(names = "--no-rules", description = "Or begin with none.")
    boolean none;

    /** Null for the log's own. */
    @Nullable
    List<Rule> read() {
        if (file == null ? keep && none : keep || none)
            throw CommandFailure.invalid("Give only one of --rules, --keep-rules and --no-rules.");
        if (none) return List.of();
        return file == null ? null : RulesFile.read(file);
    }

    boolean isMade() {
        return keep || none || file != null;
    }

    /** For every batch of the old cluster, unless the choice is made. */
    static void requireNoRuleIn(Batch batch) {
        batch.forEachControlRecord(record -> {
            if (!(record instanceof ControlRecord.RuleAdded)) return;
            throw CommandFailure.invalid(
                    "The old cluster has had rules, and the new one would sell without any change of them that was lost. Run this again "
                            + "with --rules FILE, which lists those that must hold, or with --keep-rules if none has changed since this copy's end.");
        });
    }

    static void noteThatThereAreNone(Output output) {
        output.note(
                "It has no rules. If the old cluster had any, do this again with --rules, before anything can be sold.");
    }
}
