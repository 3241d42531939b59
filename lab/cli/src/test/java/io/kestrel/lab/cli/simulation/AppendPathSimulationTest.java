package io.kestrel.lab.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.kestrel.lab.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The suite runs the same seeds each time. For others: {@code -Dseed=FIRST -Dseeds=MANY}. */
@Tag("slow")
class AppendPathSimulationTest {
    private static final long USUAL_SEEDS = 120;

    /** Without these a pass would mean little. */
    private static final List<String> MUST_OCCUR = List.of(
            "answers: Committed",
            "answers: duplicate",
            "answers: Conflict on a clause",
            "answers: Conflict on a member",
            "answers: Declined again",
            "answers: Declined by a deadline",
            "answers: Declined by a limit",
            "answers: Declined by a rule",
            "answers: Invalid BEYOND_HEAD",
            "answers: Invalid KEY_REUSED",
            "answers: Unknown",
            "abandon: closed",
            "abandon: duplicate",
            "rule changes: acknowledged",
            "follow-ups: committed",
            "follow-ups: dropped",
            "ordered: one committed after naming another",
            "refused: an earlier append",
            "refused: the deadline passed",
            "refused: this node is overloaded",
            "overload: the account was full",
            "log: a batch did not chain",
            "log: uncommitted entries were lost",
            "log: a deposed leader's entries were kept",
            "network: a request was repeated",
            "a thread was preempted",
            "index: a look-up was cold",
            "index: a wrong one was audited",
            "path: adopted",
            "path: witnessed",
            "path: lateWitnesses",
            "path: resolvedAlone",
            "path: sentBack",
            "path: shed",
            "path: unplaced",
            "path: confirmed",
            "path: unconfirmed");

    @TempDir
    Path folder;

    @Test
    void everyPromiseHoldsAndTheRareBranchesAreReached() throws IOException {
        Long chosen = Long.getLong("seed");
        var total = new Verdict();
        List<Simulation.Outcome> failed = new ArrayList<>();
        Simulation.run(
                folder,
                chosen == null ? 1 : chosen,
                Long.getLong("seeds", chosen == null ? USUAL_SEEDS : 1),
                outcome -> {
                    if (outcome.broken().isEmpty()) total.add(outcome.verdict());
                    else failed.add(outcome);
                    return failed.size() < 10;
                });
        System.out.println(
                total.report().lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n")));

        if (!failed.isEmpty())
            fail(
                    "%s%nAll failures: %s",
                    failed.getFirst().describe(),
                    failed.stream().map(one -> one.seed() + " " + one.broken()).toList());
        if (chosen == null)
            assertThat(MUST_OCCUR)
                    .allSatisfy(what -> assertThat(total.tallied(what)).as(what).isPositive());
    }

    @Test
    void aSeedRepeatsExactly() throws IOException {
        assertThat(traces()).doesNotHaveDuplicates().isEqualTo(traces());
    }

    private List<Long> traces() throws IOException {
        List<Long> traces = new ArrayList<>();
        Simulation.run(folder, 1, 8, outcome -> traces.add(outcome.trace()));
        return traces;
    }
}
