package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.rocks.IndexFolder;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.RocksStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replay a failure with {@code -Dkestrel.seed=N}; run more with {@code -Dkestrel.seeds=N}. */
@Tag("slow")
class HandOverSimulationTest {
    private static final int LONG_RUN_STEPS = 400;

    static LongStream seeds() {
        return seedsUpTo(16);
    }

    static LongStream fewerSeeds() {
        return seedsUpTo(6);
    }

    @ParameterizedTest(name = "-Dkestrel.seed={0}")
    @MethodSource("seeds")
    void onRocksDb(long seed, @TempDir Path folder) {
        run("onRocksDb", seed, new RealFiles(folder), LONG_RUN_STEPS);
    }

    /** Most runs are short, since the plain scan makes a run's cost grow with the square of its length. */
    @Test
    void onASimulatedStore() {
        seedsUpTo(2000)
                .parallel()
                .forEach(seed ->
                        run("onASimulatedStore", seed, new SimulatedFiles(), seed % 50 == 0 ? LONG_RUN_STEPS : 80));
    }

    @ParameterizedTest(name = "-Dkestrel.seed={0}")
    @MethodSource("fewerSeeds")
    void withControlRecordsOnRocksDb(long seed, @TempDir Path folder) {
        run(
                "withControlRecordsOnRocksDb",
                seed,
                new HandOverSimulation(seed, new RealFiles(folder)).withControlRecords(),
                LONG_RUN_STEPS);
    }

    @Test
    void withControlRecordsOnASimulatedStore() {
        seedsUpTo(600)
                .parallel()
                .forEach(seed -> run(
                        "withControlRecordsOnASimulatedStore",
                        seed,
                        new HandOverSimulation(seed, new SimulatedFiles()).withControlRecords(),
                        seed % 50 == 0 ? LONG_RUN_STEPS : 80));
    }

    @ParameterizedTest(name = "-Dkestrel.seed={0}")
    @MethodSource("fewerSeeds")
    void withAmountsOnRocksDb(long seed, @TempDir Path folder) {
        run(
                "withAmountsOnRocksDb",
                seed,
                new HandOverSimulation(seed, new RealFiles(folder)).withAmounts(),
                LONG_RUN_STEPS);
    }

    @Test
    void withAmountsOnASimulatedStore() {
        seedsUpTo(400)
                .parallel()
                .forEach(seed -> run(
                        "withAmountsOnASimulatedStore",
                        seed,
                        new HandOverSimulation(seed, new SimulatedFiles()).withAmounts(),
                        seed % 50 == 0 ? LONG_RUN_STEPS : 80));
    }

    @Test
    void withLargeBatchesOnASimulatedStore() {
        seedsUpTo(40)
                .parallel()
                .forEach(seed -> run(
                        "withLargeBatchesOnASimulatedStore",
                        seed,
                        new HandOverSimulation(seed, new SimulatedFiles())
                                .withControlRecords()
                                .withLargeBatches(),
                        120));
    }

    @Test
    void aStoreThatTakesInHalfOfAFlushIsNoticed() {
        assertThatThrownBy(() -> {
                    for (long seed = 1; seed <= 20; seed++)
                        run("", seed, new SimulatedFiles().losingTheFirstFile(), 80);
                })
                .isInstanceOf(AssertionError.class);
    }

    private static LongStream seedsUpTo(long usualCount) {
        Long only = Long.getLong("kestrel.seed");
        return only != null
                ? LongStream.of(only)
                : LongStream.rangeClosed(1, Long.getLong("kestrel.seeds", usualCount));
    }

    private static void run(String test, long seed, HandOverSimulation.Medium medium, int steps) {
        run(test, seed, new HandOverSimulation(seed, medium), steps);
    }

    private static void run(String test, long seed, HandOverSimulation simulation, int steps) {
        try (simulation) {
            simulation.run(steps);
        } catch (AssertionError | RuntimeException | IOException e) {
            throw new AssertionError(
                    "replay with -Dtest=HandOverSimulationTest#" + test + " -Dkestrel.seed=" + seed, e);
        }
    }

    private record RealFiles(Path folder) implements HandOverSimulation.Medium {
        @Override
        public IndexStore open(IndexOptions options) {
            IndexFolder.prepare(folder);
            return new RocksStore(folder, options);
        }

        @Override
        public void whileFull(Runnable work) throws IOException {
            try (var _ = new BlockedStaging(folder)) {
                work.run();
            }
        }

        @Override
        public void leaveAHalfWrittenFile(int bytes) throws IOException {
            Path halfWritten = IndexFolder.emptyStaging(folder).resolve("postings-0.sst");
            Files.write(halfWritten, new byte[bytes], StandardOpenOption.CREATE_NEW);
        }
    }
}
