package io.kestrel.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoomForKeysTest {
    private static final long MIB = 1 << 20;
    private static final long GIB = 1 << 30;

    @Test
    void theAdvisedMachineHoldsEighteenBillionKeys() {
        assertThat(room(8 * GIB, 12 * GIB, 96 * GIB)).isBetween(18_000_000_000L * 14 / 8, 36 * GIB);
    }

    @Test
    void aTightContainerOrASmallNodeGivesItOnlyALittle() {
        assertThat(room(600 * MIB, 120 * MIB, GIB)).isEqualTo(25 * MIB);
        assertThat(room(96 * MIB, 8 * MIB, 96 * GIB)).isEqualTo(4 * MIB);
    }

    private static long room(long heap, long cache, long machine) {
        NodeSize size = NodeSize.of(heap, 8);
        return size.withIndex(size.index().withCacheBytes(cache))
                .withRoomForKeys(heap, machine)
                .index()
                .keyFilterBytes();
    }
}
