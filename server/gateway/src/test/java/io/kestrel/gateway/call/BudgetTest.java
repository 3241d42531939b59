package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BudgetTest {
    private final Budget budget = new Budget(1_000_000);

    @Test
    void greedyClientsLevelOutAndLeaveRoomForANewcomer() {
        List<Budget.Share> greedy = Stream.generate(budget::newShare).limit(9).toList();
        for (int round = 0; round < 1000; round++) greedy.forEach(share -> share.tryHold(1000));

        assertThat(budget.used()).isBetween(880_000L, 900_000L);
        assertThat(budget.newShare().tryHold(40_000)).isTrue();
    }

    @Test
    void aRequestLargerThanTheBudgetPassesOnlyAlone() {
        Budget.Share first = budget.newShare();
        Budget.Share second = budget.newShare();
        assertThat(first.tryHold(2_000_000)).isTrue();
        assertThat(second.tryHold(2_000_000)).isFalse();
        first.release(2_000_000);
        assertThat(second.tryHold(2_000_000)).isTrue();
    }

    @Test
    void aRequestLargerThanTheBudgetLeavesRoomForModestOnes() {
        Budget.Share greedy = budget.newShare();
        Budget.Share modest = budget.newShare();
        assertThat(greedy.tryHold(2_000_000)).isTrue();

        assertThat(modest.tryHold(1000)).isTrue();
        assertThat(modest.tryHold(1000)).isTrue();

        greedy.release(2_000_000);
        modest.release(2000);
        assertThat(budget.used()).isZero();
    }
}
