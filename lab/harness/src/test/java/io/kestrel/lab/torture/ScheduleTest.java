package io.kestrel.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A seed must draw the same episodes from the same faults, so that a failed round can be played again. */
class ScheduleTest {
    private static final long RECORDED_SEED = 532271250;

    @Test
    void aLongRunStrikesWithEveryFault() {
        var schedule = new Schedule(
                EnumSet.allOf(Fault.class), RoundDice.of(RECORDED_SEED).faults());

        assertThat(Stream.generate(schedule::firstOfEpisode).limit(1_000))
                .containsAll(Stream.of(Fault.values()).filter(Fault::isDealt).toList());
    }

    @Test
    void aRecordedSeedDrawsTheSameEpisodes() {
        var schedule = new Schedule(
                EnumSet.range(Fault.KILL, Fault.SWAPPED_SEGMENT),
                RoundDice.of(RECORDED_SEED).faults());

        assertThat(String.join(
                        "\n", Stream.generate(() -> episode(schedule)).limit(30).toList()))
                .isEqualTo("""
                [1572, DAMAGE_EVERYWHERE, 795, FOLLOWER_LAGS, 3413]
                [1519, KILL, 514, POWER_LOSS, 3897]
                [1057, TORN_WRITES, 523, FLIPPED_BIT, 1078]
                [606, LEADER_ISOLATED, 2718]
                [1113, CLOCK_JUMP, 3369]
                [1241, LEADER_AFTER_LEADER, 2803]
                [1395, ROLLED_BACK_DISK, 796, POLITE_STOP, 3840]
                [1476, DELAY, 1263, PARTIAL_PARTITION, 1113]
                [1528, POLITE_STOP, 54, TORN_WRITES, 2521]
                [1313, POWER_LOSS_EVERYWHERE, 1191, STALLED_DISK, 615, KILL, 3437]
                [1068, FULL_DISK, 272, TORN_WRITES, 1604]
                [889, PARTITION, 2407]
                [885, AMNESIA, 3856]
                [1940, FAILED_SYNC, 1122]
                [596, PARTIAL_PARTITION, 2410]
                [1172, WIPED_DISK, 803, DELAY, 1048, FULL_DISK, 908]
                [1539, TORN_WRITES_EVERYWHERE, 589]
                [992, LOSS, 1543]
                [972, ONE_WAY_PARTITION, 2644]
                [1106, SLOW_DISK, 2462]
                [1204, POWER_LOSS, 2849]
                [1447, FOLLOWER_LAGS, 1445, POWER_LOSS, 1481, ONE_WAY_PARTITION, 1390]
                [1343, FLIPPED_BIT, 973, FOLLOWER_LAGS, 2886]
                [1235, FREEZE, 855]
                [713, STALLED_DISK, 1565]
                [791, LEADER_TRANSFER, 443, SLOW_DISK, 24, TORN_WRITES_EVERYWHERE, 2008]
                [883, MEMBERSHIP_CHANGE, 3125]
                [981, TORN_WRITES, 3210]
                [1417, FLIPPED_BIT, 3076]
                [1542, LEADER_TRANSFER, 1062, LEADER_TRANSFER, 2660]""");
    }

    @Test
    void aRecordedSeedGivesEachPartTheSameDice() {
        var dice = RoundDice.of(RECORDED_SEED);

        assertThat(Stream.of(dice.workload(), dice.operator(), dice.expectations(), dice.swappedSegment())
                        .map(each -> each.below(1_000_000)))
                .containsExactly(163729, 855494, 966800, 30190);
    }

    private static String episode(Schedule schedule) {
        List<Object> drawn =
                new ArrayList<>(List.of(schedule.restBeforeEpisode().toMillis(), schedule.firstOfEpisode()));
        for (int more = schedule.furtherFaults(); more > 0; more--)
            drawn.addAll(List.of(schedule.restBeforeFurtherFault().toMillis(), schedule.furtherFault()));
        drawn.add(schedule.lengthOfEpisode().toMillis());
        return drawn.toString();
    }
}
