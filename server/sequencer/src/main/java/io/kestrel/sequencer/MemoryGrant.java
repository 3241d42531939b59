package io.kestrel.sequencer;

import io.kestrel.model.UnavailableException;

/** Room for the balances of one group. How many those are depends on the rules, so the size of a request does not show it. */
public interface MemoryGrant {
    MemoryGrant UNLIMITED = new MemoryGrant() {
        @Override
        public boolean tryTake(long bytes) {
            return true;
        }

        @Override
        public void take(long bytes) {}

        @Override
        public void giveBack(long bytes) {}
    };

    boolean tryTake(long bytes);

    /** @throws UnavailableException if there is no room */
    void take(long bytes);

    void giveBack(long bytes);
}
