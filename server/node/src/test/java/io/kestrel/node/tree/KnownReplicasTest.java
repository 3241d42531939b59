package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Member;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KnownReplicasTest {
    private static final long MINUTE = TimeUnit.MINUTES.toNanos(1);

    private final KnownReplicas known = new KnownReplicas(1024);

    @Test
    void aDeadOneIsMissedForAnHourWhoeverJoinsAndAcrossARestart() {
        known.note(fleet(1, 1), 0);
        known.note(fleet(1, 2), 40 * MINUTE);
        var restarted = new KnownReplicas(1024);
        restarted.restore(known.encode(40 * MINUTE, 1_000_000_000), 0, 1_000_000_000);

        restarted.note(fleet(2, 2, 3), 19 * MINUTE);
        assertThat(restarted.absent()).containsExactly(replica(1));

        restarted.note(fleet(2, 2, 3), 21 * MINUTE);
        assertThat(restarted.absent()).isEmpty();
        assertThat(restarted.size()).isEqualTo(2);
    }

    @Test
    void oneThatReturnsOrIsReplacedAtItsAddressIsNotMissed() {
        known.note(fleet(2, 1, 2), 0);
        known.note(fleet(0), 1);
        assertThat(known.absent()).hasSize(2);

        var moved = new Member("r1", "elsewhere:3", "", "", false);
        var successor = new Member("new", replica(2).peerAddress(), "", "", false);
        known.note(new SubtreeSummary(2, List.of(moved, successor), null), 2);

        assertThat(known.absent()).isEmpty();
        assertThat(known.size()).isEqualTo(2);
    }

    @Test
    void samplesOfALargeFleetAddUpAndCallNoneAbsent() {
        for (int first = 0; first < 24; first += 8)
            known.note(fleet(23, IntStream.range(first, first + 8).toArray()), first);

        assertThat(known.size()).isEqualTo(24);
        assertThat(known.absent()).isEmpty();
    }

    private static SubtreeSummary fleet(int replicas, int... sample) {
        return new SubtreeSummary(
                replicas,
                IntStream.of(sample).mapToObj(KnownReplicasTest::replica).toList(),
                null);
    }

    private static Member replica(int number) {
        return new Member("r" + number, "r" + number + ":3", "r" + number + ":1", "r" + number + ":2", false);
    }
}
