package io.kestrel.consensus.slow;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * Replays what three real voters measured. A line has the time in milliseconds, and then for each voter its best and worst waits
 * in microseconds: for the processor, the disk and the link. No voter is excused for being busy.
 */
class RecordedWaitsTest {
    private static final List<String> VOTERS = List.of("n1", "n2", "n3");

    @Test
    void anOverloadOnFullCoresAndOneDiskBlamesNobody() throws IOException {
        assertThat(namedIn("overload.txt")).isEmpty();
    }

    /** A link of 40 ms, a fifth of the processor, freezes, syncs of 500 ms, 5% loss, and syncs of 100 ms. */
    @Test
    void eachFaultIsPutDownToItsVoterAndPart() throws IOException {
        assertThat(namedIn("faults.txt"))
                .containsExactly("n1 link", "n2 processor", "n1 processor", "n3 disk", "n1 link", "n1 disk");
    }

    private static List<String> namedIn(String file) throws IOException {
        var judge = new SlowVoters("n1", TimeUnit.MILLISECONDS.toNanos(600), _ -> false);
        List<String> named = new ArrayList<>();
        Set<String> before = Set.of();
        for (String line : linesOf(file)) {
            long[] row =
                    Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
            Set<String> now = new TreeSet<>();
            judge.review(comparisonOf(row), null, 0, TimeUnit.MILLISECONDS.toNanos(row[0]))
                    .slow()
                    .forEach((voter, slowness) ->
                            now.add(voter + " " + slowness.part().label()));
            for (String each : now) {
                if (!before.contains(each)) named.add(each);
            }
            before = now;
        }
        return named;
    }

    private static VoterComparison comparisonOf(long[] row) {
        Map<String, Vitals> vitals = new TreeMap<>();
        for (String voter : VOTERS) {
            int at = 1 + 6 * VOTERS.indexOf(voter);
            var link = new Vitals.RoundTrip(new WaitRange(row[at + 4], row[at + 5]), 0);
            Map<String, Vitals.RoundTrip> links = new TreeMap<>();
            VOTERS.stream().filter(other -> !other.equals(voter)).forEach(other -> links.put(other, link));
            var processor = new WaitRange(row[at], row[at + 1]);
            vitals.put(voter, new Vitals(processor, new WaitRange(row[at + 2], row[at + 3]), links, false, null));
        }
        return new VoterComparison(VOTERS.size(), vitals, (_, _) -> false);
    }

    private static List<String> linesOf(String file) throws IOException {
        try (InputStream in = Objects.requireNonNull(RecordedWaitsTest.class.getResourceAsStream(file))) {
            List<String> lines = new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            assertThat(lines).hasSizeGreaterThan(100);
            return lines;
        }
    }
}
