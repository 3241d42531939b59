package io.kestrel.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.read.DamagedLogException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** JRaft gives a follower up for good, or stops applying, if a read throws. */
class DamagePolicyTest {
    private final AtomicInteger failuresLeft = new AtomicInteger(2);

    @Test
    void replicationGetsNothingWhileTheLogCannotBeOpened() {
        assertThat(new DamagePolicy(() -> false, () -> false).read(this::read)).isNull();
    }

    @Test
    void applyingWaitsUntilTheLogCanBeOpened() {
        assertThat(new DamagePolicy(() -> true, () -> false).read(this::read)).isEqualTo("entry");
    }

    @Test
    void aTruncationWaitsUntilTheEntryThatItKeepsIsRepaired() {
        new DamagePolicy(() -> false, () -> false).awaitRepairFor(() -> {
            if (failuresLeft.getAndDecrement() > 0)
                throw new DamagedLogException(Path.of("segment"), "entry 7 cannot be read");
        });
        assertThat(failuresLeft).hasValue(-1);
    }

    private String read() {
        if (failuresLeft.getAndDecrement() > 0) throw new UncheckedIOException(new IOException("Too many open files"));
        return "entry";
    }
}
