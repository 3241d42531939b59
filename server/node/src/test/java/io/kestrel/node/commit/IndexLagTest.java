package io.kestrel.node.commit;

import static io.kestrel.node.poll.Opinion.None.BUSY;
import static io.kestrel.node.poll.Opinion.None.UNABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.commit.IndexLag.State;
import io.kestrel.node.poll.Opinion;
import org.junit.jupiter.api.Test;

class IndexLagTest {
    private long nowNanos;
    private final IndexLag lag = new IndexLag(() -> nowNanos);

    @Test
    void aLostIndexIsNotWaitedFor() {
        assertThat(after(0, State.LOST, 1)).isEqualTo(UNABLE);
    }

    @Test
    void aStartingVoterIsWaitedForASecondHoweverFastItMoves() {
        assertThat(after(0, State.NOT_READY, 1)).isEqualTo(BUSY);
        assertThat(after(900, State.NOT_READY, 2)).isEqualTo(BUSY);
        assertThat(after(200, State.NOT_READY, 3)).isEqualTo(UNABLE);
    }

    @Test
    void aReadyOneIsWaitedForUntilItHasStoodStillForASecond() {
        for (int position = 1; position <= 9; position++)
            assertThat(after(900, State.BEHIND, position)).isEqualTo(BUSY);
        assertThat(after(1100, State.BEHIND, 9)).isEqualTo(UNABLE);

        lag.onCaughtUp();
        assertThat(after(5000, State.NOT_READY, 9)).isEqualTo(BUSY);
    }

    private Opinion.None after(long millis, State state, long position) {
        nowNanos += millis * 1_000_000;
        return lag.answer(state, new ChainHead(position, ChainHash.ZERO, 0));
    }
}
