package io.kestrel.cli.backup;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.importing.RulesFile;
import io.kestrel.model.Rule;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The rules with which a restored or promoted cluster begins. It sells, and fires follow-ups, from the moment of its founding, and no
 * copy of a log shows that it has the last change of rule. So one that replaces a cluster has no default.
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
                    "Or declare that the rules which survived are the right ones. To replace a cluster takes one of these three.")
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

    /** Even a copy with no rule may be from before the first. */
    void requireMade() {
        if (keep || none || file != null) return;
        throw CommandFailure.invalid(
                "The new cluster would sell without any rule that was set or changed after this copy's end. Nothing was changed. Add "
                        + "--rules FILE, which lists those that must hold; or --keep-rules, if none has changed since; or --no-rules.");
    }
}
