package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.io.BusyCores;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class MergePacerTest {
    private static final long CAP = 32 << 20;

    static {
        NativeLibrary.load();
    }

    private final MergeRate rate = new MergeRate(CAP);
    private final List<Long> ratesDuringNaps = new ArrayList<>();
    private long nowNanos;
    private int lateNaps;
    private boolean isBehind;
    private final MergePacer pacer =
            new MergePacer(rate, new BusyCores(() -> nowNanos, this::nap), () -> true, () -> !isBehind);

    @AfterEach
    void close() {
        rate.close();
    }

    @Test
    void mergesAreSlowedUntilACoreIsIdle() {
        nowNanos += 10_000_000_000L;
        lateNaps = 2;

        pacer.look();
        pacer.look();

        assertThat(ratesDuringNaps).containsExactly(CAP, CAP / 32, CAP / 32, CAP);
    }

    @Test
    void mergesThatAreBehindKeepTheirRate() {
        nowNanos += 10_000_000_000L;
        lateNaps = Integer.MAX_VALUE;
        isBehind = true;

        pacer.look();
        pacer.look();

        assertThat(ratesDuringNaps).containsExactly(CAP, CAP);
    }

    @Test
    void aCapThatAPileOfFilesHasRaisedIsSlowedAsFar() {
        nowNanos += 10_000_000_000L;
        lateNaps = 1;
        rate.setCap(8 * CAP);

        pacer.look();

        assertThat(ratesDuringNaps).containsExactly(8 * CAP, CAP / 32);
    }

    private void nap(long nanos) {
        ratesDuringNaps.add(rate.limiter.getBytesPerSecond());
        nowNanos += nanos + (lateNaps-- > 0 ? 1_000_000 : 0);
    }
}
