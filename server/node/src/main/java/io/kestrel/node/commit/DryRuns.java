package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.AppendResult;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Receipt;
import io.kestrel.model.RuleSet;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.DryRun;
import io.kestrel.node.followup.LoggedFollowUps;
import io.kestrel.node.pool.LoggedPicks;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.ReceiptJudge;
import io.kestrel.sequencer.RuleActivity;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.WindowSize;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Instant;
import java.util.List;

/** Puts an append through a sequencer of its own, which is then thrown away. So any node can do it, and nothing changes. */
public final class DryRuns {
    private record KnownReceipt(boolean isCurrent) implements ReceiptJudge {
        @Override
        public boolean holds(Receipt receipt) {
            return isCurrent;
        }

        @Override
        public void acknowledge(Receipt receipt) {}
    }

    private DryRuns() {}

    /** It may read the disk. */
    public static DryRun of(
            FlatGroup append, boolean receiptHolds, IndexView view, AppliedLog applied, Charge charge, long nowMillis) {
        var history = new IndexHistory(view);
        RuleSet rules = view.end().rules();
        Findings findings = new Findings(append, _ -> {}, new ChargedGrant(charge)).advance(history, rules);
        long timestampMillis = Math.max(nowMillis, view.end().chain().timestampMillis());
        AppendResult verdict = null;
        if (findings.isRepeat() || findings.furthestAfter() <= findings.asOf()) {
            var sequencer = new Sequencer(history, rules, WindowSize.SMALLEST, new RuleActivity());
            sequencer.stampWith(timestampMillis);
            verdict = sequencer
                    .admit(findings, new KnownReceipt(receiptHolds))
                    .answers()
                    .getFirst();
        }
        AppendResult earlier = findings.isRepeat() ? verdict : null;
        return new DryRun(
                new KeyLookup(
                        Position.of(view.head()),
                        earlier instanceof AppendResult.Committed committed ? committed : null,
                        earlier instanceof AppendResult.Declined declined ? declined : null),
                Instant.ofEpochMilli(timestampMillis),
                rules,
                verdict == null
                        ? null
                        : new Duplicates(applied, new LoggedFollowUps(applied), new LoggedPicks(applied, true), charge)
                                .compare(append, List.of(verdict))
                                .getFirst());
    }
}
