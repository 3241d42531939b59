package io.kestrel.index.memtable;

import io.kestrel.index.api.IndexHead;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TableRows;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies one batch's control records, and keeps what they change. */
final class ControlChanges implements Consumer<ControlRecord> {
    private final Memtable memtable;
    long closedKeys;
    RuleSet rules;
    boolean changesRules;
    /** What the changes of rules add to the digest. That is a sum, so it takes only the rules that come and go. */
    long digestOfRules;

    ControlChanges(IndexHead before, Memtable memtable) {
        this.memtable = memtable;
        closedKeys = before.closedKeys();
        rules = before.rules();
    }

    @Override
    public void accept(ControlRecord record) {
        switch (record) {
            case ControlRecord.KeyClosed closed -> {
                memtable.addClosedKey(Name.key(closed.key()), closed.answer());
                closedKeys++;
            }
            case ControlRecord.RuleAdded(Rule rule) -> changeRule(rule.name(), record);
            case ControlRecord.RuleRemoved(String name) -> changeRule(name, record);
            case ControlRecord.RowSet(byte[] key, byte[] value) -> memtable.changeRow(key, value);
            case ControlRecord.RowRemoved(byte[] key) -> memtable.changeRow(key, TableRows.REMOVED);
            case ControlRecord.FollowUpEnded _ -> {}
        }
    }

    private void changeRule(String name, ControlRecord change) {
        digestOfRules -= digestOf(rules.named(name));
        rules = change.applyTo(rules);
        digestOfRules += digestOf(rules.named(name));
        changesRules = true;
    }

    private static long digestOf(@Nullable Rule rule) {
        return rule == null ? 0 : ContentDigest.ofRule(rule);
    }
}
