package io.kestrel.node.commit;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.sequencer.Sequencer;
import io.kestrel.sequencer.WindowSize;

/**
 * One unbroken chain of batches from one leader. It ends with the term, or when a batch is dropped, since every later
 * verdict assumed that batch. Only the commit loop's thread touches the sequencer and the tip.
 */
final class Epoch {
    final long term;
    final Sequencer sequencer;
    final InFlight inFlight;
    ChainHead tip;

    Epoch(long term, ChainHead applied, WindowSize window, Answers answers) {
        this.term = term;
        this.sequencer = new Sequencer(applied.position(), window);
        this.inFlight = new InFlight(applied, answers);
        this.tip = applied;
    }
}
