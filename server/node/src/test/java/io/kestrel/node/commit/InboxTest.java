package io.kestrel.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Group;
import io.kestrel.node.api.Caller;
import io.kestrel.sequencer.WindowSize;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final int A_BATCH = 80;
    private static final int WEIGHT = of(0).weightBytes;

    private long nowNanos;
    private final Inbox inbox = new Inbox(
            new CommitTuning(WindowSize.of(1 << 18).keeping(1 << 20), A_BATCH * WEIGHT, 8, Duration.ZERO, 0),
            () -> nowNanos);

    @Test
    void manyModestClientsMayKeepAFifthOfASecondOfWorkWaiting() {
        sequenceInASecond(5000);
        for (int i = 0; i < 999; i++) inbox.offer(of(i % 400));
        pass(Duration.ofMillis(60));
        assertThat(inbox.isFullFor(of(1))).isFalse();
        inbox.offer(of(1));
        assertThat(inbox.isFullFor(of(401))).isTrue();
    }

    @Test
    void aClientWithMuchOfTheQueueWaitsUntilSomeOfThatHasGone() {
        sequenceInASecond(5000);
        for (int i = 0; i < A_BATCH + A_BATCH / 8; i++) inbox.offer(of(1));
        for (int i = 0; i < 2 * A_BATCH; i++) inbox.offer(of(2 + i));
        assertThat(inbox.isFullFor(of(1))).as("during a burst").isFalse();

        pass(Duration.ofMillis(60));
        assertThat(inbox.isFullFor(of(1))).isTrue();
        assertThat(inbox.isFullFor(of(2))).isFalse();

        for (int i = 0; i <= A_BATCH; i++) inbox.take();
        assertThat(inbox.isFullFor(of(1))).isFalse();
    }

    @Test
    void aSlowLeaderKeepsOnlyABatchWaiting() {
        sequenceInASecond(10);
        for (int i = 0; i < A_BATCH; i++) inbox.offer(of(i));
        pass(Duration.ofMillis(60));
        assertThat(inbox.isFullFor(of(A_BATCH))).isTrue();
        inbox.take();
        assertThat(inbox.isFullFor(of(A_BATCH))).isFalse();
    }

    private void sequenceInASecond(int appends) {
        for (int i = 0; i < appends; i++) {
            inbox.offer(of(i));
            inbox.take();
        }
        pass(Duration.ofSeconds(1));
        inbox.onRoundEnded();
    }

    private void pass(Duration time) {
        nowNanos += time.toNanos();
    }

    private static PendingAppend of(long client) {
        return new PendingAppend(
                FlatGroup.of(Group.abandoning("key")), Caller.within(client, Duration.ofSeconds(5)), System.nanoTime());
    }
}
