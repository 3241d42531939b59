package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.sequencer.RuleActivity;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.WindowSize;
import org.jspecify.annotations.Nullable;

/**
 * One unbroken chain of batches from one leader. It ends with the term, or when a batch is dropped, since every later
 * verdict assumed that batch. Only the commit loop's thread touches the sequencer and the tip.
 */
final class Epoch {
    final long term;
    final InFlight inFlight;
    ChainHead tip;
    private @Nullable Sequencer sequencer;
    private volatile boolean ended;

    Epoch(long term, ChainHead applied, Answers answers) {
        this.term = term;
        this.inFlight = new InFlight(applied, answers);
        this.tip = applied;
    }

    /** No later than when a batch that is not the next of its own is applied, and before a confirmation can cover that batch. */
    void end() {
        ended = true;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Null until the index has reached the place where this epoch begins: only it knows the rules that are in force there. */
    @Nullable
    Sequencer sequencer(IndexView view, WindowSize window, RuleActivity activity) {
        if (sequencer == null && view.end().chain().equals(tip))
            sequencer = new Sequencer(new IndexHistory(view), view.end().rules(), window, activity);
        return sequencer;
    }
}
