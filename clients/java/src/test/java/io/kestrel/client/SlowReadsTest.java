package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowReadsTest {
    private static final Read ANYTHING = Read.of(Selection.count(Query.ALL));

    @Test
    void readsLeaveAFollowerThatIsSlowThoughItAnswers() {
        try (FakeCluster cluster = new FakeCluster(2)) {
            KestrelClient client = cluster.connectAndSettle();
            FakeNode leader = cluster.nodes.get(0);
            FakeNode follower = cluster.nodes.get(1);
            FakeCluster.await(() -> {
                client.read(ANYTHING);
                return follower.reads.get() > 20;
            });

            follower.readMillis = 80;
            int atLeader = leader.reads.get();

            FakeCluster.await(() -> {
                client.read(ANYTHING);
                return leader.reads.get() > atLeader;
            });
        }
    }

    @Test
    void theyStayThroughAHiccupAndWhileTheLeaderIsAsSlow() {
        assertThat(leavers(4, 200, 0, false)).isZero();
        assertThat(leavers(100, 200, 150, false)).isZero();
    }

    @Test
    void theyLeaveALeaderWhoseAppendsQueueButNotAllAtOnce() {
        assertThat(leavers(5, 0, 100, true)).isBetween(1L, 30L);
        assertThat(leavers(100, 0, 100, true)).isEqualTo(100);
    }

    /** Of a hundred clients. */
    private static long leavers(int intervals, int readMillis, int appendMillis, boolean atLeader) {
        var random = new SplittableRandom(1);
        long readNanos = TimeUnit.MILLISECONDS.toNanos(readMillis);
        long appendNanos = TimeUnit.MILLISECONDS.toNanos(appendMillis);
        return IntStream.range(0, 100)
                .mapToObj(each -> new SlowReads(random))
                .filter(client -> IntStream.range(0, intervals)
                        .anyMatch(interval -> client.shouldLeave(readNanos, appendNanos, atLeader)))
                .count();
    }
}
