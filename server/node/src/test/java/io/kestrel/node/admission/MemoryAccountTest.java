package io.kestrel.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryAccountTest {
    private static final int TOTAL = 1_000_000;

    private final MemoryAccount account = new MemoryAccount(TOTAL, 3 * TOTAL);
    private final MemoryAccount.Group writers = account.newGroup(true);
    private final MemoryAccount.Group readers = account.newGroup(false);

    @Test
    void greedyConnectionsLevelOutAndLeaveRoomForANewcomer() {
        List<MemoryAccount.Share> greedy =
                Stream.generate(writers::newShare).limit(9).toList();
        for (int round = 0; round < 1000; round++) greedy.forEach(share -> share.tryCharge(1000));

        assertThat(account.usedBytes()).isBetween(440_000L, 450_000L);
        assertThat(writers.newShare().tryCharge(20_000)).isNotNull();
    }

    @Test
    void oneTokenGetsHalfHoweverManyConnectionsItOpensAndLeaves() {
        for (int bytes = TOTAL; bytes > 0; bytes /= 2) {
            for (int connection = 0; connection < 100; connection++)
                readers.newShare().tryCharge(bytes);
        }

        assertThat(account.usedBytes()).isBetween(499_000L, 500_000L);
        assertThat(writers.newShare().tryCharge(100_000)).isNotNull();
    }

    @Test
    void aWritersRequestLargerThanTheAccountPassesAloneAndLeavesRoomForModestOnes() {
        assertThat(readers.newShare().tryCharge(2 * TOTAL)).isNull();
        Charge large = writers.newShare().open();
        assertThat(large.tryGrow(1000)).isTrue();
        assertThat(large.tryGrow(2 * TOTAL)).isTrue();

        assertThat(large.tryGrow(TOTAL)).as("beyond the overdraft").isFalse();
        assertThat(writers.newShare().tryCharge(2 * TOTAL)).isNull();
        assertThat(writers.newShare().tryCharge(1000)).isNotNull();
        large.release();
        assertThat(account.usedBytes()).isEqualTo(1000);
        assertThat(writers.newShare().tryCharge(2 * TOTAL)).isNotNull();
    }

    @Test
    void aChargeStaysUntilItsLastReferenceIsGoneAndThenTakesNoMore() {
        MemoryAccount.Share share = writers.newShare();
        Charge charge = share.open();
        charge.resize(1000);
        charge.retain();

        share.close();
        charge.release();
        assertThat(charge.isAbandoned()).isTrue();
        assertThat(account.usedBytes()).isEqualTo(1000);

        charge.release();
        charge.retain().resize(5);
        assertThat(charge.tryGrow(5)).isFalse();
        assertThat(account.usedBytes()).isZero();
    }
}
