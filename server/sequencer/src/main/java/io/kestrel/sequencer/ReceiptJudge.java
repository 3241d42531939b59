package io.kestrel.sequencer;

import io.kestrel.model.Receipt;

/** Knows which receipts hold. None ends during a call of the {@link Sequencer}, except by its own doing. */
public interface ReceiptJudge {
    /** For a leader that has given out none. */
    ReceiptJudge NONE = new ReceiptJudge() {
        @Override
        public boolean holds(Receipt receipt) {
            return false;
        }

        @Override
        public void acknowledge(Receipt receipt) {
            throw new IllegalStateException("no receipt holds");
        }
    };

    boolean holds(Receipt receipt);

    /** For one that holds. The acknowledgement must go into the batch of the append that has just been accepted. */
    void acknowledge(Receipt receipt);
}
