package io.kestrel.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.call.Budget;
import io.kestrel.protocol.Wire;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** On a clock of its own. The node can take ten requests a millisecond. */
class BacklogTest {
    private static final int CAPACITY = 10;

    private static final Wire.Request REQUEST = Wire.Request.newBuilder()
            .setLookUp(Wire.LookUp.newBuilder().setKey("k".repeat(100)))
            .build();

    private final Budget budget = new Budget(16 << 20);
    private Backlog backlog = new Backlog(budget.newShare());
    private long nowNanos;
    private int unread;
    private int taken;
    private int refused;
    private long lastWaitNanos;

    @Test
    void aBurstIsServedWholeHoweverLongThatTakes() {
        offer(5 * CAPACITY, 900);
        offer(0, 4_000);

        assertThat(refused).isZero();
        assertThat(taken).isEqualTo(5 * CAPACITY * 900);
    }

    @Test
    void anOverloadLosesOnlyItsExcessAndLeavesNoQueueBehind() {
        offer(3 * CAPACITY, 5_000);
        assertThat(taken).isEqualTo(CAPACITY * 5_000);
        assertThat(lastWaitNanos).isLessThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(50));

        offer(CAPACITY / 2, 200);
        assertThat(lastWaitNanos).isZero();
        assertThat(taken + refused).isEqualTo(3 * CAPACITY * 5_000 + CAPACITY / 2 * 200);
        assertThat(budget.used()).isZero();
    }

    @Test
    void afterAnOverloadBurstsAreWelcomeAgain() {
        offer(3 * CAPACITY, 3_000);
        offer(1, 4_000);
        refused = 0;

        offer(2 * CAPACITY, 500);
        offer(1, 1_000);

        assertThat(refused).isZero();
    }

    @Test
    void aClientThatAsksLittleIsNotRefusedHoweverLongOthersKeepItWaiting() {
        for (int second = 0; second < 5; second++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            arrive(10);
        }
        offer(0, 10);

        assertThat(taken).isEqualTo(50);
    }

    @Test
    void itsMemoryIsBoundedAndGivenBack() {
        while (backlog.hasRoom()) arrive(1_000);
        assertThat(budget.used()).isBetween(1L, 8L << 20);

        backlog.clear();

        assertThat(budget.used()).isZero();
        assertThat(backlog.hasRoom()).isTrue();
    }

    @Test
    void anOverloadIsNoticedThoughThereIsNoRoomForASecondOfIt() {
        backlog = new Backlog(new Budget(64 << 10).newShare());
        offer(3 * CAPACITY, 5_000);

        assertThat(taken).isGreaterThan(CAPACITY * 4_900);
        assertThat(unread).as("left in the socket").isZero();
    }

    private void offer(int perMilli, int millis) {
        for (int milli = 0; milli < millis; milli++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
            if (perMilli > 0) unread++;
            for (; unread > 0 && backlog.hasRoom(); unread--) arrive(perMilli);
            for (int left = CAPACITY; left > 0 && backlog.oldest() instanceof Backlog.Message message; ) {
                message.requests().advance();
                if (backlog.isExcess(message)) {
                    refused++;
                } else {
                    taken++;
                    left--;
                    lastWaitNanos = nowNanos - message.arrivalNanos();
                }
            }
        }
    }

    private void arrive(int requests) {
        byte[] message = Wire.Requests.newBuilder()
                .addAllRequests(Collections.nCopies(requests, REQUEST))
                .build()
                .toByteArray();
        backlog.add(new RequestsReader(message), message.length, null, nowNanos);
    }
}
