package io.kestrel.node.commit;

import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.Verdict;
import java.util.ArrayList;
import java.util.List;

/** What one turn of the commit loop has decided to write, which becomes one batch. */
final class BatchDraft {
    final List<EncodedAppend> appends = new ArrayList<>();
    final List<ControlRecord> records = new ArrayList<>();

    /** Must follow the verdict at once, since a rule change holds for the very next append. */
    void add(PendingAppend pending, Verdict verdict, Sequencer sequencer) {
        for (int member = 0; member < verdict.accepted(); member++) appends.add(pending.encoded(member));
        if (!verdict.closesKey()) return;
        String key = pending.group.members().get(verdict.accepted()).key();
        records.add(
                new ControlRecord.KeyClosed(key, (Declined) verdict.answers().get(verdict.accepted())));
        if (pending.ruleChange instanceof RuleChange change) {
            ControlRecord record = change.rule() instanceof Rule rule
                    ? new ControlRecord.RuleAdded(rule)
                    : new ControlRecord.RuleRemoved(change.name());
            records.add(record);
            sequencer.changeRules(record.applyTo(sequencer.rules()));
        }
    }

    boolean isEmpty() {
        return appends.isEmpty() && records.isEmpty();
    }
}
