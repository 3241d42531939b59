package io.kestrel.node.importing;

import io.kestrel.model.Rule;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What the operator says of the whole history. It stands in for the end mark that only an export has.
 *
 * @param events the last position that it must have
 * @param statesRules whether the operator has said which rules hold
 * @param rules exactly those that are to be in force, or null for the source's
 */
public record StatedEnd(
        OptionalLong events, boolean statesRules, @Nullable List<Rule> rules) {
    public static final StatedEnd NONE = new StatedEnd(OptionalLong.empty(), false, null);

    boolean isWhole() {
        return events.isPresent() && statesRules;
    }
}
