package io.kestrel.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuietDetectorTest {
    private long head;
    private long nanos;
    private final QuietDetector detector = new QuietDetector(1000, () -> head, () -> nanos);

    @Test
    void aRushEndsTheQuietAtOnceAndALullDoesNotBringItBack() {
        assertThat(detector.isQuiet()).as("before anything is known").isFalse();
        assertThat(isQuietAfter(1, 1000)).isTrue();
        assertThat(isQuietAfter(1, 1001)).isFalse();
        assertThat(isQuietAfter(29, 0)).isFalse();
        assertThat(isQuietAfter(1, 0)).isTrue();
    }

    private boolean isQuietAfter(long seconds, long events) {
        nanos += seconds * 1_000_000_000;
        head += events;
        return detector.isQuiet();
    }
}
