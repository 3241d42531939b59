package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever ails a minority, the leader included, commits resume within two seconds. The time is simulated. */
class HealthyMajorityTest {
    private static final long LONGEST_GAP_MILLIS = 2000;

    @ParameterizedTest
    @EnumSource
    void whateverAilsTheLeaderOfThree(Ailment ailment) {
        Seeds.of(10).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            ailment.strike(cluster.leader(), cluster);
            assertServes(cluster, ailment);
            cure(cluster);
        });
    }

    @ParameterizedTest
    @EnumSource
    void whateverAilsAFollowerThereIsNoElection(Ailment ailment) {
        Seeds.of(3).forEach(seed -> {
            var cluster = SimulatedCluster.of(seed, 3);
            List<String> leaders = cluster.checker.leaders();
            ailment.strike(cluster.others(cluster.leader()).getFirst(), cluster);
            assertThat(cluster.longestGapMillis(5000)).as(cluster::describe).isLessThan(100);
            cure(cluster);
            assertThat(cluster.checker.leaders()).as(cluster::describe).isEqualTo(leaders);
        });
    }

    /** The second fault comes with the first, or hits the next leader. */
    @ParameterizedTest
    @EnumSource
    void whateverAilsTwoOfFive(Ailment first) {
        for (Ailment second : Ailment.values()) {
            Seeds.of(2).forEach(seed -> strikeTwoOfFive(seed, first, second));
        }
    }

    /** These once paused commits for over two seconds. */
    @ParameterizedTest
    @CsvSource({
        "1041, DROPS_LARGE_PACKETS, DISK_STALLED",
        "1217, DROPS_LARGE_PACKETS, DISK_STALLED",
        "1331, SOME_LINKS_CUT, DROPS_LARGE_PACKETS",
        "3865, DEAF, SOME_LINKS_CUT"
    })
    void twoOfFiveThatWereOnceTooSlow(long seed, Ailment first, Ailment second) {
        strikeTwoOfFive(seed, first, second);
    }

    private static void strikeTwoOfFive(long seed, Ailment first, Ailment second) {
        var cluster = SimulatedCluster.of(seed, 5);
        Machine leader = cluster.leader();
        first.strike(leader, cluster);
        if (seed % 2 == 0) assertServes(cluster, first);
        Machine next = seed % 2 == 0 && !cluster.leader().equals(leader)
                ? cluster.leader()
                : cluster.others(leader).get((int) (seed / 2 % 4));
        second.strike(next, cluster);
        assertServes(cluster, first + " and " + second + " on " + next.id);
        cure(cluster);
    }

    private static void assertServes(SimulatedCluster cluster, Object fault) {
        assertThat(cluster.longestGapMillis(6000))
                .as(() -> fault + cluster.describe())
                .isLessThanOrEqualTo(LONGEST_GAP_MILLIS);
    }

    /** Coming back must not stop the others either. */
    private static void cure(SimulatedCluster cluster) {
        cluster.network.mend();
        cluster.machines.forEach(Machine::cure);
        cluster.machines.forEach(Machine::start);
        assertThat(cluster.longestGapMillis(2000))
                .as(() -> "after the cure" + cluster.describe())
                .isLessThan(1000);
        cluster.awaitHealth();
    }
}
