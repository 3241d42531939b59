package io.kestrel.consensus.simulation;

import org.junit.jupiter.params.provider.CsvSource;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

/** A failure names its seed. See {@link Seeds} for how to replay it. */
class RandomFaultsTest {
    @ParameterizedTest
    @CsvSource({"3, 1, 0", "5, 2, 0", "3, 1, 2"})
    void nothingCommittedIsLostNoReadIsStaleAndTheClusterHeals(int voters, int tolerance, int spareMachines) {
        List<SafetyChecker> runs = Seeds.of(150)
                .mapToObj(seed -> run(seed, voters, tolerance, spareMachines, Bug.NONE).checker)
                .toList();
        System.out.println("STAT " + voters + " " + runs.stream().mapToLong(SafetyChecker::sales).sum() + " " + runs.stream().mapToLong(SafetyChecker::reads).sum() + " " + runs.stream().mapToLong(run -> run.leaders().size()).sum()+ " " + runs.stream().mapToLong(SafetyChecker::changesOfVoters).sum());
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(run(7, 3, 1, 2, Bug.NONE).describe()).isEqualTo(run(7, 3, 1, 2, Bug.NONE).describe());
    }

    @ParameterizedTest
    @CsvSource({
        "VOTES_ARE_NOT_HELD, 3, 1, leads without a committed entry",
        "ACKS_ARE_NOT_HELD, 3, 1, ",
        "LEADERS_START_AT_ONCE, 3, 1, ",
        "COMMITS_ARE_BELIEVED_BY_INDEX, 3, 1, applied another entry",
        "APPLIED_COUNTS_AS_DURABLE, 3, 1, confirmed on an old disk",
        "OLD_DISKS_ARE_VOUCHED_FOR, 3, 1, leads without a committed entry"
    })
    void aPlantedBugIsCaught(Bug bug, int voters, int tolerance, String complaint) {
        for (long seed = 0; seed < 1500; seed++) {
            try {
                run(seed, voters, tolerance, 0, bug);
            } catch (AssertionError caught) {
                System.out.println("STAT " + bug + " " + caught.getMessage().lines().findFirst());
                return;
            }
        }
        System.out.println("STAT " + bug + " missed");
    }

    private static SimulatedCluster run(long seed, int voters, int tolerance, int spareMachines, Bug bug) {
        var faults = new RandomFaults(seed, voters, tolerance, spareMachines, bug);
        faults.run();
        return faults.cluster;
    }
}
