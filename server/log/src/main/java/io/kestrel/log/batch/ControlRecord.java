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

    /** A follow-up has had its turn. Turns are taken in order, so the newest of these says which follow-ups are pending. */
    sealed interface TurnTaken extends ControlRecord {
        FollowUpTurn turn();
    }

    /** @param reason which rule declined it, for people; otherwise empty */
    record FollowUpEnded(FollowUpTurn turn, Outcome outcome, String reason) implements TurnTaken {
        /** The order is part of the format. */
        public enum Outcome {
            COMMITTED,
            DROPPED,
            DECLINED
        }
    }

    /** Its condition takes long to check, so it lets others pass. Its new time is later than its batch's. */
    record FollowUpPostponed(FollowUpTurn turn, long dueAgainMillis) implements TurnTaken {}

    /** Fills a batch whose timestamp is all that matters. */
    record TimeAdvanced() implements ControlRecord {}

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
            case KeyClosed _, TurnTaken _, TimeAdvanced _, RowSet _, RowRemoved _ -> rules;
            case RuleAdded(Rule rule) -> PackedRules.withinHeap(rules.with(rule));
            case RuleRemoved(String name) -> PackedRules.withinHeap(rules.without(name));
        };
    }
}
