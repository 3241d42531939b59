package io.kestrel.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.consensus.simulation.OldMemberships.Without;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A failure names its seed. See {@link Seeds} for how to replay it. */
@Tag("slow")
class OldMembershipsTest {
    private static final Pattern LOSS =
            Pattern.compile("leads without a committed entry|has two leaders|applied another entry");

    @Test
    void disksOfAnEarlierMembershipElectNobodyAndTheClusterHeals() {
        List<int[]> runs = Seeds.of(400)
                .mapToObj(seed -> {
                    var run = new OldMemberships(seed, Without.NOTHING);
                    run.run();
                    return new int[] {(int) run.cluster.checker.changesOfVoters(), run.oldDisks};
                })
                .toList();

        // A run in which nothing happens would pass too.
        assertThat(runs.stream().mapToInt(run -> run[0]).sum()).as("changes").isGreaterThan(runs.size());
        assertThat(runs.stream().mapToInt(run -> run[1]).sum()).as("old disks").isGreaterThan(runs.size() / 2);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NOTHING")
    @Tag("planted")
    void aSaleIsLost(Without rule) {
        assertThat(LongStream.range(0, 5000).anyMatch(seed -> losesASale(seed, rule)))
                .isTrue();
    }

    private static boolean losesASale(long seed, Without rule) {
        return catchThrowable(() -> new OldMemberships(seed, rule).run()) instanceof AssertionError failure
                && LOSS.matcher(String.valueOf(failure.getMessage())).find();
    }
}
