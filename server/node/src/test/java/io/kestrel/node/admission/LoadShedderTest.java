package io.kestrel.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** On a clock of its own. The node can take ten requests a millisecond. */
class LoadShedderTest {
    private static final int CAPACITY = 10;

    private record Waiting(long stamp, long arrivalMillis) {}

    private LoadShedder shedder = new LoadShedder();
    private final Queue<Waiting> queue = new ArrayDeque<>();
    private long nowMillis;
    private int taken;
    private int refused;
    private long lastWaitMillis;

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
        assertThat(lastWaitMillis).isLessThanOrEqualTo(50);

        offer(CAPACITY / 2, 200);
        assertThat(lastWaitMillis).isZero();
        assertThat(taken + refused).isEqualTo(3 * CAPACITY * 5_000 + CAPACITY / 2 * 200);
    }

    @Test
    void afterAnOverloadBurstsAreWelcomeAgain() {
        offer(3 * CAPACITY, 3_000);
        offer(1, 2_000);
        refused = 0;

        offer(2 * CAPACITY, 500);
        offer(1, 1_000);

        assertThat(refused).isZero();
    }

    @Test
    void aQueueThatStandsIsShedOnlyWhereItHidesAnother() {
        offer(2 * CAPACITY, 200);
        offer(CAPACITY, 5_000);
        assertThat(refused).isZero();

        offer(0, 1_000);
        shedder = LoadShedder.forConnectionPools();
        offer(2 * CAPACITY, 200);
        offer(CAPACITY, 1_500);
        assertThat(lastWaitMillis).isLessThanOrEqualTo(20);
    }

    @Test
    void aQueueStandsAlsoIfItsLoopEmptiesItAtEveryPass() {
        shedder = LoadShedder.forConnectionPools();

        passOverSockets(500, 50, 0, 950);
        assertThat(refused).isZero();

        passOverSockets(500, 50, 0, 500);
        assertThat(refused).isGreaterThan(1_000);
    }

    @Test
    void anEighthOfALargePoolIsServedThoughNearlyAllOfItWaitsTooLong() {
        shedder = LoadShedder.forConnectionPools();

        passOverSockets(2_000, 800, 0, 4_000);
        taken = 0;
        refused = 0;
        passOverSockets(2_000, 800, 0, 8_000);

        assertThat(refused).isBetween(4 * taken, 7 * taken);
    }

    @Test
    void aPoolThatIsServedQuicklyOrThatRestsBetweenItsBurstsIsNotRefused() {
        shedder = LoadShedder.forConnectionPools();

        passOverSockets(150, 15, 0, 5_000);
        passOverSockets(500, 50, 50, 5_000);
        passOverSockets(10, 200, 0, 5_000);

        assertThat(refused).isZero();
    }

    @Test
    void aClientThatAsksLittleIsNotRefusedHoweverLongOthersKeepItWaiting() {
        for (int second = 0; second < 5; second++) {
            nowMillis += 1_000;
            arrive(10);
        }
        offer(0, 10);

        assertThat(taken).isEqualTo(50);
    }

    @Test
    void onlyInAnOverloadIsAnEighthOfItsTimeTooLongForModestWork() {
        long leftNanos = TimeUnit.MILLISECONDS.toNanos(1_700);
        long stamp = shedder.onArrival(0);
        offer(1, 300);
        assertThat(shedder.isTooLate(stamp, leftNanos)).isFalse();

        offer(3 * CAPACITY, 2_000);
        stamp = shedder.onArrival(TimeUnit.MILLISECONDS.toNanos(nowMillis));
        offer(3 * CAPACITY, 300);
        assertThat(shedder.isTooLate(stamp, leftNanos)).isTrue();
    }

    @Test
    void aPauseOfTheProcessShedsNothing() {
        offer(2 * CAPACITY, 100);
        nowMillis += 30_000;
        offer(CAPACITY / 2, 1_000);

        assertThat(refused).isZero();
    }

    @Test
    void unaryCallsOfManyConnectionsAreShedOnceTheirQueueStandsAndReadsGoFirst() {
        assertThat(shedsAStandingQueue(1, false, 150)).as("a bulk loader's").isFalse();
        assertThat(shedsAStandingQueue(10, false, 150)).isTrue();
        assertThat(shedsAStandingQueue(10, true, 150)).as("appends").isFalse();
        assertThat(shedsAStandingQueue(10, true, 300))
                .as("appends with no reads to shed")
                .isTrue();
    }

    private boolean shedsAStandingQueue(int otherConnections, boolean writes, int waitMillis) {
        boolean shed = false;
        queue.clear();
        for (long end = nowMillis + 1_500; nowMillis < end; nowMillis++) {
            arrive(1);
            if (queue.size() > waitMillis)
                shed |= shedder.shedsCall(queue.remove().stamp(), queue.size(), otherConnections, writes);
        }
        return shed;
    }

    private void offer(int perMilli, int millis) {
        for (int milli = 0; milli < millis; milli++) {
            nowMillis++;
            arrive(perMilli);
            for (int left = CAPACITY; left > 0 && queue.poll() instanceof Waiting oldest; ) {
                if (shedder.sheds(oldest.stamp(), queue.size())) {
                    refused++;
                } else {
                    taken++;
                    left--;
                    lastWaitMillis = nowMillis - oldest.arrivalMillis();
                }
            }
        }
    }

    /** As over HTTP: requests gather in the sockets during one pass, and the next reads them all and then serves them all. */
    private void passOverSockets(int connections, int passMillis, int restMillis, int millis) {
        record Read(long stamp, boolean favoured) {}
        Queue<Read> read = new ArrayDeque<>();
        for (long end = nowMillis + millis; nowMillis < end; ) {
            nowMillis += restMillis + passMillis;
            for (int i = 1; i <= connections; i++) {
                long unreadNanos = TimeUnit.MILLISECONDS.toNanos(passMillis) * (connections - i) / connections;
                long stamp = shedder.onArrival(TimeUnit.MILLISECONDS.toNanos(nowMillis)) - unreadNanos;
                boolean favoured = shedder.favoursNext();
                if (shedder.sheds(stamp, read.size(), favoured)) refused++;
                else read.add(new Read(stamp, favoured));
            }
            while (read.poll() instanceof Read oldest) {
                if (shedder.sheds(oldest.stamp(), read.size(), oldest.favoured())) refused++;
                else taken++;
            }
        }
    }

    private void arrive(int requests) {
        for (int i = 0; i < requests; i++)
            queue.add(new Waiting(shedder.onArrival(TimeUnit.MILLISECONDS.toNanos(nowMillis)), nowMillis));
    }
}
