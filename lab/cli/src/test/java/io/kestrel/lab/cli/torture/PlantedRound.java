package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.check.Verdict;
import io.kestrel.lab.torture.Torture;
import io.kestrel.lab.torture.TortureOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** A round of the fault run, with a fresh seed, on a store that has a bug. */
final class PlantedRound {
    private static final int RATE = 300;

    /** A fault that strikes a cluster with nothing to lose brings out no bug. */
    private static final int APPENDS_BEFORE_FAULTS = 100;

    private static final Duration LENGTH = Duration.ofSeconds(3);

    private PlantedRound() {}

    static void assertIsCaught(Bug bug, Path folder) throws IOException, ClassNotFoundException {
        BugPlanter.requireSoil(bug);
        long seed = Long.getLong("seed", ThreadLocalRandom.current().nextLong(1_000_000_000));
        var options = new TortureOptions(
                folder,
                LENGTH,
                seed,
                3,
                0,
                false,
                RATE,
                Set.of(bug.broughtOutBy),
                TorturedNode.class.getName(),
                List.of(BugPlanter.flagFor(bug, folder)),
                false);

        Verdict verdict = Torture.run(options, APPENDS_BEFORE_FAULTS, _ -> {});

        // A small number warns of a miss to come.
        System.out.printf("%s at rate %d, seed %d: %d violations%n", bug, RATE, seed, verdict.violationsOf(bug.breaks));
        assertThat(verdict.broken())
                .as(
                        "%s should break %s, but seed %d broke %s:%n%s",
                        bug, bug.breaks, seed, verdict.broken(), verdict.report())
                .contains(bug.breaks);
        assertThat(Torture.recheck(folder.resolve("seed-" + seed)).broken()).isEqualTo(verdict.broken());
    }
}
