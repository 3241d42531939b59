package io.kestrel.cli.importing;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.model.Rule;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The rules with which a restored, promoted or imported cluster begins. It sells, and fires follow-ups, from the moment of its
 * founding, and no copy of a log shows that it has the last change of rule. So one that replaces a cluster has no default.
 */
public final class RulesChoice {
    @Option(
            names = "--rules",
            paramLabel = "FILE",
            description = "Begin with exactly these rules, as 'kestrel rule list --json' prints them.")
    @Nullable
    Path file;

    @Option(names = "--keep-rules", description = "Or declare that the source's rules are the right ones.")
    boolean keep;

    @Option(names = "--no-rules", description = "Or begin with none. To replace a cluster takes one of these three.")
    boolean none;

    /** Null for the log's own. */
    public @Nullable List<Rule> read() {
        if (file == null ? keep && none : keep || none)
            throw CommandFailure.invalid("Give only one of --rules, --keep-rules and --no-rules.");
        if (none) return List.of();
        return file == null ? null : RulesFile.read(file);
    }

    boolean isMade() {
        return keep || none || file != null;
    }

    /** Even a copy with no rule may be from before the first. */
    public void requireMade() {
        if (isMade()) return;
        throw CommandFailure.invalid(
                "The new cluster would sell without any rule that was set or changed after this copy's end. Nothing was changed. Add "
                        + "--rules FILE, which lists those that must hold; or --keep-rules, if none has changed since; or --no-rules.");
    }
}
