package io.kestrel.node.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.io.MachineBoot;
import io.kestrel.node.delay.previous.OutageWatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class ClockFileTest {
    private static final long HOUR = 3_600_000;

    @TempDir
    Path folder;

    private long trueMillis = 1_800_000_000_000L;
    private long bootedMillis = trueMillis - HOUR;
    private long error;
    private SteadyClock clock;
    private ClockFile file;

    @BeforeEach
    void restart() {
        long started = trueMillis;
        clock = new SteadyClock(
                () -> Instant.ofEpochMilli(trueMillis + error), () -> (trueMillis - started) * 1_000_000);
        file = new ClockFile(
                folder,
                clock,
                () -> new MachineBoot("boot-" + bootedMillis, trueMillis - bootedMillis),
                new OutageWatch(() -> 0, () -> trueMillis));
        file.restore(ClockFile.NEVER);
        file.save();
    }

    @Test
    void aStepBetweenTwoProcessesIsHeldBackButAnOutageIsNot() {
        trueMillis += 5 * HOUR;
        restart();
        assertHoldsBack(0);

        error = HOUR;
        restart();
        assertHoldsBack(HOUR);
    }

    @Test
    void oneThatWasHeldBackOutlastsRebootsUntilItIsCorrected() {
        error = HOUR;
        file.save();
        reboot();
        reboot();
        assertHoldsBack(HOUR);

        error = 0;
        reboot();
        assertHoldsBack(0);
        trueMillis += 5 * HOUR;
        reboot();
        assertHoldsBack(0);
    }

    @Test
    void aRebootMayCorrectOneThatWasHeldBackForLong() {
        error = HOUR;
        file.save();
        trueMillis += 5 * HOUR;
        file.save();

        error = 0;
        reboot();

        assertHoldsBack(0);
    }

    @Test
    void theTimeFromBeforeAStepBackOutlastsRestarts() {
        error = -HOUR;
        file.save();
        restart();
        restart();

        error = 0;
        assertHoldsBack(0);
        error = HOUR;
        assertHoldsBack(HOUR);
    }

    @Test
    void oneThatWasConfirmedStaysSo() {
        error = HOUR;
        file.save();
        clock.accept();
        file.save();
        restart();

        assertThat(clock.read()).isEqualTo(new SteadyClock.Reading(trueMillis + HOUR, 0));
    }

    @Test
    void anOutageStaysUnmeasuredThroughRestartsAndRebootsUntilTheClusterRuns() {
        file.onMeasuring();
        file.save();
        trueMillis += HOUR;
        file.save();
        long wentDown = trueMillis;

        reboot();
        restart();
        reboot();

        assertThat(file.measuredUntil()).isEqualTo(wentDown);
    }

    @Test
    void aDamagedFileIsWrittenAgain() throws IOException {
        Files.writeString(folder.resolve("clock"), "not what was written");
        restart();
        assertHoldsBack(0);

        error = HOUR;
        restart();
        assertHoldsBack(HOUR);
    }

    private void reboot() {
        trueMillis += 60_000;
        bootedMillis = trueMillis;
        restart();
    }

    private void assertHoldsBack(long millis) {
        assertThat(clock.read()).isEqualTo(new SteadyClock.Reading(trueMillis, millis));
    }
}
