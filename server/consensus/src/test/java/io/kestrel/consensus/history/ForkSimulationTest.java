package io.kestrel.consensus.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.history.ForkSimulation.Bug;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code -DforkSeeds=N} runs more seeds. */
class ForkSimulationTest {
    private static final long SEEDS = Long.getLong("forkSeeds", 3_000);
    private static final int STEPS = 600;

    @Test
    void noVouchGivesAPositionAwayWithinAHistoryOrUnderAReaderThatCarriesOn() {
        List<int[]> counts = LongStream.range(0, SEEDS)
                .mapToObj(seed -> run(seed, Bug.NONE))
                .map(run -> new int[] {
                    run.historiesThatSold - 1, run.trueVouches, run.refusals, run.releases, run.returnsAcrossAHistory
                })
                .toList();

        for (int kind = 0; kind < 5; kind++) {
            int column = kind;
            assertThat(counts.stream().mapToLong(count -> count[column]).sum())
                    .as("new histories that sold, true vouches, refusals, releases and returns, number %d", kind)
                    .isPositive();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "A_VOUCH_KEEPS_THE_ID, a position was used twice",
        "PLEDGES_ARE_NOT_ASKED, two histories began",
        "OTHER_VOTERS_SEALS_ARE_NOT_ASKED, a seal showed a loss",
        "READERS_TRUST_AN_UNCOMMITTED_END, a reader carried on",
        "A_PLEDGED_VOTER_TAKES_PART, a true vouch lost a sale",
        "A_RESTART_LIFTS_A_PLEDGE, a true vouch lost a sale",
        "A_PLEDGE_IGNORES_THE_LOGS_END, a true vouch lost a sale",
        "A_START_ERASES_A_LATER_SEAL, that a seal proved old"
    })
    void theChecksNoticeAPlantedBug(Bug bug, String violation) {
        assertThatThrownBy(() -> LongStream.range(0, 50 * SEEDS).forEach(seed -> run(seed, bug)))
                .rootCause()
                .hasMessageContaining(violation);
    }

    private static ForkSimulation run(long seed, Bug bug) {
        try {
            return new ForkSimulation(seed, bug).run(STEPS);
        } catch (AssertionError violation) {
            throw new AssertionError("new ForkSimulation(%d, Bug.%s).run(%d)".formatted(seed, bug, STEPS), violation);
        }
    }
}
