package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.heal.AuditBudget.Share;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditBudgetTest {
    private long millis;
    private long workedMillis;
    private final AuditBudget budget = new AuditBudget(() -> millis * 1_000_000);

    @ParameterizedTest
    @CsvSource({"USUAL,1,100", "USUAL,300,100", "IN_A_RUSH,300,20", "FOR_A_REPEAT,300,5"})
    void itGetsItsShareHoweverLongItsStepsAre(Share share, long stepMillis, long secondsInAThousand) {
        while (millis < 1_000_000) afterAGapOf(2_000, share, stepMillis);

        assertThat(workedMillis).isBetween(secondsInAThousand * 1000 - 1000, secondsInAThousand * 1000 + 1000);
    }

    @Test
    void aPauseOfTheProcessNeitherStopsItNorSetsItLoose() {
        afterAGapOf(0, Share.USUAL, 86_400_000);
        workedMillis = 0;

        afterAGapOf(0, Share.USUAL, 100);

        assertThat(workedMillis).isBetween(100L, 12_000L);
    }

    @Test
    void timeThatItHadNoUseForIsNotSavedUp() {
        for (; millis < 1_000_000; millis += 1_000) budget.spend(Share.USUAL, () -> false);

        afterAGapOf(0, Share.USUAL, 10);

        assertThat(workedMillis).isEqualTo(300);
    }

    private void afterAGapOf(long gapMillis, Share share, long stepMillis) {
        millis += gapMillis;
        budget.spend(share, () -> {
            millis += stepMillis;
            workedMillis += stepMillis;
            return true;
        });
    }
}
