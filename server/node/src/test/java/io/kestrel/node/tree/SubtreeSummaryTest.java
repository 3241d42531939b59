package io.kestrel.node.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubtreeSummaryTest {
    private final RandomGenerator random = new SplittableRandom(7);

    @Test
    void aSmallBranchGetsNoMoreThanItsShareOfClients() {
        SubtreeSummary large = SubtreeSummary.merge(leaves("large", 90), random);
        SubtreeSummary small = SubtreeSummary.merge(leaves("small", 10), random);

        long fromSmall = Stream.generate(() -> SubtreeSummary.merge(List.of(large, small), random))
                .limit(1_000)
                .flatMap(fleet -> fleet.sample().stream())
                .filter(member -> member.id().startsWith("small"))
                .count();

        // Drawing without weights would give it half. Its true share is a tenth.
        assertThat(fromSmall / (1_000.0 * SubtreeSummary.SAMPLE_SIZE)).isBetween(0.05, 0.25);
    }

    @Test
    void aSummaryStaysSmallAndNamesTheShallowestVacancy() {
        List<SubtreeSummary> subtrees = leaves("r", 600);
        subtrees.add(new SubtreeSummary(0, List.of(), new Vacancy("voter:1", 0)));

        SubtreeSummary fleet = SubtreeSummary.merge(subtrees, random);

        assertThat(fleet.replicas()).isEqualTo(600);
        assertThat(fleet.sample()).hasSize(SubtreeSummary.SAMPLE_SIZE);
        assertThat(fleet.vacancy()).isEqualTo(new Vacancy("voter:1", 0));
    }

    private static List<SubtreeSummary> leaves(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Member(prefix + i, prefix + i + ":1", "", "", false))
                .map(member -> new SubtreeSummary(1, List.of(member), new Vacancy(member.peerAddress(), 3)))
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
