package io.kestrel.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.call.AdmissionControl;
import java.util.HashSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpareArraysTest {
    private final SpareArrays spares = new SpareArrays();

    @Test
    void anArrayHasRoomForItsMessageAndNoMoreThanIsChargedFor() {
        for (int length = 0; length < 10_000; length++) {
            spares.giveBack(new byte[length]);
            byte[] array = spares.take(length);
            assertThat(array.length).isBetween(length, length + SpareArrays.STEP_BYTES);
            spares.giveBack(array);
        }
    }

    @Test
    void aFewArraysOfABurstAreUsedAgainAndEachOnlyOnce() {
        var burst = Stream.generate(() -> spares.take(800)).limit(1000).toList();
        burst.forEach(spares::giveBack);

        var next = new HashSet<>(
                Stream.generate(() -> spares.take(800)).limit(1000).toList());

        assertThat(next).hasSize(1000);
        next.retainAll(burst);
        assertThat(next).hasSizeBetween(8, 32);
    }

    @Test
    void theArrayOfARequestThatAnotherThreadDecodesIsNeverUsedAgain() {
        byte[] large = spares.take(AdmissionControl.LARGE_REQUEST_BYTES);
        spares.giveBack(large);

        assertThat(spares.take(large.length)).isNotSameAs(large);
    }
}
