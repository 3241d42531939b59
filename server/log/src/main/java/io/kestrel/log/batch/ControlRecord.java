package io.kestrel.log.batch;

import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;

/** What the log records apart from events. It is in the hash chain, and takes no position. */
public sealed interface ControlRecord {
    /** Nothing may commit with this key any more. Whatever is sent with it gets this answer. */
    record KeyClosed(String key, Declined answer) implements ControlRecord {}

    record RuleAdded(Rule rule) implements ControlRecord {}

    record RuleRemoved(String name) implements ControlRecord {}

    /** The rules in force after this record, given those before it. */
    default RuleSet applyTo(RuleSet rules) {
        return switch (this) {
            case KeyClosed _ -> rules;
            case RuleAdded(Rule rule) -> PackedRules.withinHeap(rules.with(rule));
            case RuleRemoved(String name) -> PackedRules.withinHeap(rules.without(name));
        };
    }
}
