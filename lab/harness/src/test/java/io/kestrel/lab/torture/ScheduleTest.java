package io.kestrel.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.torture.load.Edition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Recorded seeds must replay as they ran. If this fails, put the change into the latest edition instead. */
class ScheduleTest {
    private static final long RECORDED_SEED = 532271250;

    @Test
    void theFirstEditionKeepsItsFaultsTheirOrderAndTheirReach() {
        assertThat(String.join(
                        " ",
                        Fault.of(Edition.V1).stream()
                                .map(fault -> fault + ":" + fault.reach())
                                .toList()))
                .isEqualToIgnoringWhitespace("""
                KILL:ANY POLITE_STOP:ANY FREEZE:ANY PARTITION:ANY
                LEADER_ISOLATED:LEADER LEADER_AFTER_LEADER:ALL ONE_WAY_PARTITION:ANY PARTIAL_PARTITION:ANY
                DELAY:ANY LOSS:ANY POWER_LOSS:ANY POWER_LOSS_EVERYWHERE:ALL
                TORN_WRITES:ANY TORN_WRITES_EVERYWHERE:ALL FLIPPED_BIT:MINORITY_OF_DISKS DAMAGE_EVERYWHERE:ALL
                WIPED_DISK:MINORITY_OF_DISKS ROLLED_BACK_DISK:MINORITY_OF_DISKS FULL_DISK:ANY STALLED_DISK:ANY
                FOLLOWER_LAGS:FOLLOWER SLOW_DISK:ANY FAILED_SYNC:ANY CLOCK_JUMP:LEADER
                LEADER_TRANSFER:LEADER AMNESIA:SCRIPTED MEMBERSHIP_CHANGE:SCRIPTED WIPED_MAJORITY:FINALE
                SWAPPED_SEGMENT:FINALE""");
    }

    @Test
    void theSecondAndThirdEditionsKeepTheirsToo() {
        assertThat(Fault.of(Edition.V3).stream()
                        .filter(fault -> !Fault.of(Edition.V1).contains(fault))
                        .map(fault -> fault + ":" + fault.reach())
                        .collect(Collectors.joining(" ")))
                .isEqualToIgnoringWhitespace("""
                VOUCHED_RESTART:SCRIPTED FORKED_LOG:FINALE ACCEPTED_LOSS:FINALE REBOOT:ANY
                RESTART_BESIDE_THE_DEAD:SCRIPTED COLD_START_WITH_LAGGARDS:SCRIPTED LEADER_LOST_DURING_CATCH_UP:SCRIPTED
                EXPIRED_SEAL:SCRIPTED COPY_SOURCE_DIES:SCRIPTED COPY_SOURCE_DAMAGED:SCRIPTED
                POWER_LOSS_WHILE_COMPRESSING:SCRIPTED POWER_LOSS_AFTER_A_COMMIT:ALL FAULTY_BUCKET:THROUGHOUT""");
    }

    @Test
    void theFourthEditionKeepsItsOwn() {
        assertThat(Fault.of(Edition.V4).stream()
                        .filter(fault -> !Fault.of(Edition.V3).contains(fault))
                        .map(fault -> fault + ":" + fault.reach()))
                .containsExactly("STALLED_THREADS:SCRIPTED", "STALLED_ROUND:SCRIPTED", "FAILED_HAND_OVER:SCRIPTED");
    }

    @Test
    void soDoesTheFifth() {
        assertThat(Fault.of(Edition.V5).stream()
                        .filter(fault -> !Fault.of(Edition.V4).contains(fault))
                        .map(fault -> fault + ":" + fault.reach()))
                .containsExactly("HUNG_DISK:SCRIPTED", "HUNG_READS:SCRIPTED", "UNREACHABLE_LEADER:SCRIPTED");
    }

    @Test
    void aRecordedSeedDrawsTheSameEpisodes() {
        var schedule =
                new Schedule(Fault.of(Edition.V1), RoundDice.of(RECORDED_SEED).faults());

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
