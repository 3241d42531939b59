package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LogSimulationTest {
    /** {@code -Dseed=N} replays one seed; {@code -Dseeds=N} runs that many from there. */
    @Test
    void theLogSurvivesEverySeed() {
        long first = Long.getLong("seed", 0);
        long count = Long.getLong("seeds", Long.getLong("seed") == null ? 2000 : 1);
        for (long seed = first; seed < first + count; seed++) {
            try {
                new LogSimulation(seed, false).run();
                new LogSimulation(seed, true).run();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError(
                        "Replay with: mvn -pl server/log -am test -Dtest=LogSimulationTest -Dseed=" + seed, e);
            }
        }
    }

    @Test
    void theSimulationNoticesEntriesThatWereNeverSynced() {
        assertThatThrownBy(() -> {
                    for (long seed = 0; seed < 20; seed++)
                        new LogSimulation(seed, false).onADiskThatIgnoresSyncs().run();
                })
                .isInstanceOf(AssertionError.class);
    }
}
