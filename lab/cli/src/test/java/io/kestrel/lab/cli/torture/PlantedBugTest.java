package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.check.Promise;
import io.kestrel.lab.check.Verdict;
import io.kestrel.lab.torture.Scene;
import io.kestrel.lab.torture.Stage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A checker that finds nothing means something only if it would have found these. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class PlantedBugTest {
    /** A sound store breaks these too if other tests starve it, so {@link ShortTortureTest} holds it to them. */
    private static final Set<Promise> HELD_TO_THE_CLOCK =
            Set.of(Promise.ANSWERED_IN_TIME, Promise.DAMAGE_IS_REPAIRED, Promise.HEALTHY_MAJORITY_SERVES);

    // Tells whether the fault run's random load still meets each bug. Off because that takes five times the processor
    // time, and
    // may miss by chance. Turn it on after a change to the load or its faults. See journal/planted-scenes.md.
    private static final boolean UNDER_LOAD = Boolean.getBoolean("planted.underLoad");

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.MATCH_NONE,
            names = {PlantedRaces.NAMES, PlantedPauseTest.NAME})
    void theCheckerCatches(Bug bug) throws IOException, ClassNotFoundException {
        assertIsCaught(bug, folder);
    }

    static void assertIsCaught(Bug bug, Path folder) throws IOException, ClassNotFoundException {
        if (UNDER_LOAD) {
            PlantedRound.assertIsCaught(bug, folder);
            return;
        }
        BugPlanter.requireSoil(bug);
        Scene scene = Objects.requireNonNull(bug.forcedBy, "it has no scene");
        Path mark = folder.resolve("reached");
        List<String> flags = List.of(BugPlanter.flagFor(bug, folder), BugPlanter.flagForMarking(mark));

        Verdict verdict = Stage.play(List.of(scene), folder, flags, mark);

        assertThat(verdict.broken())
                .as("%s should break %s:%n%s", bug, bug.breaks, verdict.report())
                .contains(bug.breaks);
    }

    /** Or a scene that recorded wrongly would pass for one that had caught its bug. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theSameScenesBreakNoneOfThosePromisesInASoundStore(int voters) throws IOException {
        List<Bug> bugs = Arrays.stream(Bug.values())
                .filter(bug -> bug.forcedBy != null && bug.forcedBy.voters == voters)
                .filter(bug -> !HELD_TO_THE_CLOCK.contains(bug.breaks))
                .toList();
        List<Scene> scenes = bugs.stream()
                .flatMap(bug -> Stream.ofNullable(bug.forcedBy))
                .distinct()
                .sorted()
                .toList();

        Verdict verdict = Stage.play(scenes, folder, List.of(), null);

        assertThat(verdict.broken())
                .as(verdict.report())
                .doesNotContainAnyElementsOf(
                        bugs.stream().map(bug -> bug.breaks).toList());
    }
}
