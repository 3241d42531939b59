package io.kestrel.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.Simulation.Bug;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code -Drejoin.seed=S} starts at that seed, and {@code -Drejoin.seeds=N} runs that many. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("rejoin.seed", 0);
    private static final long SEEDS = Long.getLong("rejoin.seeds", 2000);

    @ParameterizedTest
    @CsvSource({"3, 1", "4, 1", "5, 1", "5, 2"})
    void nothingCommittedIsLostAndTheClusterHeals(int voters, int tolerance) {
        long commits = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Simulation simulation = new Simulation(seed, voters, tolerance, Bug.NONE);
            assertThat(simulation.run())
                    .as("replay with -Dtest=SimulationTest -Drejoin.seed=%d -Drejoin.seeds=1", seed)
                    .isEmpty();
            commits += simulation.committedCount();
        }
        assertThat(commits).as("commits beyond those of the calm start").isGreaterThan(SEEDS * (voters + 1));
    }

    @ParameterizedTest
    @CsvSource({
        "RULES_OFF, 3",
        "LOSS_IS_NOT_MARKED, 3",
        "ACKS_ARE_NOT_HELD, 5",
        "VOTES_ARE_REPEATED, 3",
        "READS_COUNT_EVERYONE, 3"
    })
    @Tag("planted")
    void aPlantedBugIsCaughtAndItsSeedReplays(Bug bug, int voters) {
        LongFunction<List<String>> run = seed -> new Simulation(seed, voters, 1, bug).run();

        long caught = LongStream.range(0, 100_000)
                .filter(seed -> !run.apply(seed).isEmpty())
                .findFirst()
                .orElseThrow();
        assertThat(run.apply(caught)).isNotEmpty().isEqualTo(run.apply(caught));
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "4, 1", "5, 1", "5, 2"})
    void norWithHeartbeatsAndAnOperatorWhoVouchesForSoundDisks(int voters, int tolerance) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            assertThat(new Simulation(seed, voters, tolerance, Bug.NONE)
                            .attended()
                            .run())
                    .as("replay with -Dtest=SimulationTest -Drejoin.seed=%d -Drejoin.seeds=1", seed)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"OLD_DISKS_ARE_VOUCHED_FOR", "RAFT_HEARTBEATS_ARE_BELIEVED", "HEARTBEATS_ARE_BELIEVED"})
    @Tag("planted")
    void aBugPlantedInThoseIsCaught(Bug bug) {
        assertThat(LongStream.range(0, 100_000)
                        .anyMatch(seed -> !new Simulation(seed, 3, 1, bug)
                                .attended()
                                .run()
                                .isEmpty()))
                .isTrue();
    }
}
