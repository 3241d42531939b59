package io.kestrel.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sets the rule of this name, in place of any earlier one, or removes it.
 *
 * @param rule null to remove
 * @param key makes the change safe to send again: a delayed copy cannot undo a later change. It is apart from appends' keys.
 */
public record RuleChange(String name, @Nullable Rule rule, String key) {
    public RuleChange {
        Objects.requireNonNull(key, "key");
        if (rule != null && !rule.name().equals(name)) throw new IllegalArgumentException("the rule has another name");
    }

    public static RuleChange set(Rule rule) {
        return new RuleChange(rule.name(), rule, Keys.next());
    }

    public static RuleChange remove(String name) {
        return new RuleChange(name, null, Keys.next());
    }
}
