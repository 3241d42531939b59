package io.kestrel.lab.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.kestrel.lab.bench.hosts.HostBarrier;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PhaseExtractTest {
    private static final long MS = 1_000_000;

    @Test
    void percentilesAreOfAllCallsAndNotOfEachMachines() throws IOException {
        Phase quick = phaseWith(9_950, 1 * MS);
        Phase slow = phaseWith(50, 900 * MS);

        merge(quick, slow, 0);

        assertThat(quick.bystanders().count()).isEqualTo(10_000);
        assertThat(quick.committed()).isEqualTo(10_000);
        assertThat(quick.bystanders().p99Ms()).isCloseTo(1, withinPercentage(1));
        assertThat(quick.bystanders().percentileMs(99.9)).isCloseTo(900, withinPercentage(1));
    }

    @Test
    void anotherMachinesUnansweredCallsAreInfinitelySlow() throws IOException {
        Phase own = phaseWith(90, MS);
        Phase other = phaseWith(0, 0);
        other.otherBystanders.neverAnswered(10);
        for (int i = 0; i < 10; i++) other.bystandersOverTime.neverAnswered(other.startNanos);

        merge(own, other, 0);

        assertThat(own.unanswered()).isEqualTo(10);
        assertThat(own.bystanders().p99Ms()).isInfinite();
        assertThat(own.bystanderP99Ms(Duration.ZERO, Duration.ofSeconds(1))).isInfinite();
    }

    @Test
    void commitsPauseOnlyWhileNoMachineSeesOneWhateverTheirClocksSay() throws IOException {
        long ahead = Duration.ofHours(5).toNanos();
        Phase own = phaseWith(0, 0);
        Phase other = phaseWith(0, 0);
        own.pauses = List.of(pause(own.startNanos, 100, 500), pause(own.startNanos, 700, 2_000));
        other.pauses = List.of(pause(own.startNanos + ahead, 0, 150), pause(own.startNanos + ahead, 200, 800));

        merge(own, other, -ahead);

        assertThat(own.longestGapMs()).isEqualTo(300);
    }

    private static Gaps.Pause pause(long startNanos, long fromMs, long untilMs) {
        return new Gaps.Pause(startNanos + fromMs * MS, startNanos + untilMs * MS);
    }

    private static Phase phaseWith(int commits, long waitNanos) {
        var phase = new Phase(new ProcessUse(Map::of));
        for (int i = 0; i < commits; i++) {
            phase.otherBystanders.answered(waitNanos);
            phase.bystandersOverTime.answered(phase.startNanos, waitNanos);
            Objects.requireNonNull(phase.commitsByKind.get(Step.HOLD)).increment();
        }
        phase.end(System.nanoTime());
        return phase;
    }

    private static void merge(Phase first, Phase second, long secondToFirstNanos) throws IOException {
        String sent = HostBarrier.JSON.writeValueAsString(PhaseExtract.of(second, 1, true, secondToFirstNanos));
        PhaseExtract.merge(
                first,
                List.of(PhaseExtract.of(first, 0, true, 0), HostBarrier.JSON.readValue(sent, PhaseExtract.class)),
                0,
                0);
    }
}
