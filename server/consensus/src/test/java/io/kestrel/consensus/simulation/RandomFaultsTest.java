package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failure names its seed. See {@link Seeds} for how to replay it. */
class RandomFaultsTest {
    @ParameterizedTest
    @CsvSource({"3, 1, 0", "5, 2, 0", "3, 1, 2"})
    void nothingCommittedIsLostNoReadIsStaleAndTheClusterHeals(int voters, int tolerance, int spareMachines) {
        assertRunsAreSafeAndBusy(
                spareMachines, seed -> new RandomFaults(seed, voters, tolerance, spareMachines, Bug.NONE));
    }

    private static void assertRunsAreSafeAndBusy(int spareMachines, LongFunction<RandomFaults> faults) {
        List<SafetyChecker> runs =
                Seeds.of(400).mapToObj(seed -> run(faults.apply(seed)).checker).toList();

        // A run in which nothing happens would pass too.
        assertThat(sum(runs, SafetyChecker::sales)).isGreaterThan(20L * runs.size());
        assertThat(sum(runs, SafetyChecker::reads)).isGreaterThan(20L * runs.size());
        assertThat(sum(runs, run -> run.leaders().size())).isGreaterThan(2L * runs.size());
        if (spareMachines > 0)
            assertThat(sum(runs, SafetyChecker::changesOfVoters)).isGreaterThanOrEqualTo(runs.size() / 4);
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 1"})
    void norWhenReplacedProcessesWakeOrEmptyDisksJoinOldOnes(int voters, int tolerance) {
        assertRunsAreSafeAndSomeForfeit(
                seed -> new RandomFaults(seed, voters, tolerance, 0, Bug.NONE).replacingMachines());
    }

    private static void assertRunsAreSafeAndSomeForfeit(LongFunction<RandomFaults> faults) {
        long forfeits = Seeds.of(150)
                .map(seed -> run(faults.apply(seed)).countNotes("starts afresh"))
                .sum();

        assertThat(forfeits).isPositive();
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 0", "5, 2, 0", "3, 1, 2"})
    void norWithTheAilmentsThatWereAddedLater(int voters, int tolerance, int spareMachines) {
        assertRunsAreSafeAndBusy(
                spareMachines,
                seed -> new RandomFaults(seed, voters, tolerance, spareMachines, Bug.NONE).withEveryAilment());
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 1"})
    void norWithBoth(int voters, int tolerance) {
        assertRunsAreSafeAndSomeForfeit(seed -> new RandomFaults(seed, voters, tolerance, 0, Bug.NONE)
                .replacingMachines()
                .withEveryAilment());
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 2"})
    void norWhileVotersAreReplacedAndDisksOfEarlierMembershipsReturn(int voters, int tolerance) {
        assertRunsAreSafeAndBusy(3, seed -> new RandomFaults(seed, voters, tolerance, 3, Bug.NONE).swappingVoters());
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 2"})
    void norWhileTheLeaderSwapsInSparesByItself(int voters, int tolerance) {
        long[] swaps = Seeds.of(100)
                .map(seed -> {
                    var faults = new RandomFaults(seed, voters, tolerance, 0, Bug.NONE)
                            .withSpares(3)
                            .withEveryAilment();
                    faults.run();
                    if (voters == 5)
                        assertThat(faults.formerVotersWithDisks())
                                .as("seed %d", seed)
                                .isLessThanOrEqualTo(1);
                    return faults.cluster.checker.changesOfVoters();
                })
                .toArray();

        assertThat(LongStream.of(swaps).sum()).isGreaterThanOrEqualTo(swaps.length / 2);
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(7, 3, 1, 2, Bug.NONE).describe())
                .isEqualTo(run(7, 3, 1, 2, Bug.NONE).describe());
    }

    @ParameterizedTest
    @CsvSource({
        "VOTES_ARE_NOT_HELD, leads without a committed entry",
        "ACKS_ARE_NOT_HELD, applied another entry",
        "LEADERS_START_AT_ONCE, missed a commit",
        "COMMITS_ARE_BELIEVED_BY_INDEX, applied another entry",
        "APPLIED_COUNTS_AS_DURABLE, confirmed on an old disk",
        "OLD_DISKS_ARE_VOUCHED_FOR, leads without a committed entry"
    })
    @Tag("planted")
    void aPlantedBugIsCaught(Bug bug, String complaint) {
        assertThat(LongStream.range(0, 5000)
                        .anyMatch(seed -> failureOf(seed, bug).contains(complaint)))
                .isTrue();
    }

    private static String failureOf(long seed, Bug bug) {
        try {
            run(seed, 3, 1, 0, bug);
            return "";
        } catch (AssertionError failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    private static long sum(List<SafetyChecker> runs, ToLongFunction<SafetyChecker> count) {
        return runs.stream().mapToLong(count).sum();
    }

    private static SimulatedCluster run(long seed, int voters, int tolerance, int spareMachines, Bug bug) {
        return run(new RandomFaults(seed, voters, tolerance, spareMachines, bug));
    }

    private static SimulatedCluster run(RandomFaults faults) {
        faults.run();
        return faults.cluster;
    }
}
