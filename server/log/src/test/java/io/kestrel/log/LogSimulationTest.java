package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LogSimulationTest {
    /** {@code -Dseed=N} replays one seed; {@code -Dseeds=N} runs that many from there. */
    @Test
    void theLogSurvivesEverySeed() {
        everySeed(2000, LogSimulation::run);
    }

    @Test
    void soItDoesWithBatchesThatHoldNoEvents() {
        everySeed(1000, simulation -> simulation.withControlRecords().run());
    }

    @Test
    void soItDoesWhileSegmentsAreCompressed() {
        var runs = new AtomicLong();
        var compressions = new AtomicLong();
        everySeed(1000, simulation -> {
            simulation.withControlRecords().withCompression().run();
            runs.incrementAndGet();
            compressions.addAndGet(simulation.compressions());
        });
        if (Long.getLong("seed") == null) assertThat(compressions.get()).isGreaterThan(5 * runs.get());
    }

    @Test
    void soItDoesWithTheEntryChain() {
        everySeed(1000, simulation -> simulation.withLinks().run());
        everySeed(
                1000,
                simulation -> simulation
                        .withLinks()
                        .withControlRecords()
                        .withCompression()
                        .run());
    }

    private static void everySeed(int usualCount, Consumer<LogSimulation> run) {
        long first = Long.getLong("seed", 0);
        long count = Long.getLong("seeds", Long.getLong("seed") == null ? usualCount : 1);
        for (long seed = first; seed < first + count; seed++) {
            try {
                run.accept(new LogSimulation(seed, false));
                run.accept(new LogSimulation(seed, true));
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
