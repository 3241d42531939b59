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

    /**
     * @param turn with the time at which it first fell due
     * @param reason which rule declined it, for people; otherwise empty
     */
    record FollowUpEnded(FollowUpTurn turn, Outcome outcome, String reason) implements ControlRecord {
        /** The order is part of the format. */
        public enum Outcome {
            COMMITTED,
            DROPPED,
            DECLINED,
            /** From format 6, like the next: it had been declined, and an operator's retry has committed it. */
            RETRIED,
            /** It had been declined, and will never commit. */
            DISMISSED
        }
    }

    /** Sets a row of the table that the index keeps. A key's first byte says whose row it is. */
    @SuppressWarnings("ArrayRecordComponent")
    record RowSet(byte[] key, byte[] value) implements ControlRecord {
        public RowSet {
            if (key.length == 0 || value.length == 0)
                throw new MalformedBatchException("a row has no key, or no value");
        }
    }

    /** The row need not exist. */
    @SuppressWarnings("ArrayRecordComponent")
    record RowRemoved(byte[] key) implements ControlRecord {
        public RowRemoved {
            if (key.length == 0) throw new MalformedBatchException("a row has no key");
        }
    }

    /** The rules in force after this record, given those before it. */
    default RuleSet applyTo(RuleSet rules) {
        return switch (this) {
            case KeyClosed _, FollowUpEnded _, RowSet _, RowRemoved _ -> rules;
            case RuleAdded(Rule rule) -> PackedRules.withinHeap(rules.with(rule));
            case RuleRemoved(String name) -> PackedRules.withinHeap(rules.without(name));
        };
    }
}
