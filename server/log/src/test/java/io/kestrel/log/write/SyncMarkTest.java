package io.kestrel.log.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.write.SyncMark.Reading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncMarkTest {
    private static final Fingerprint SEVENTH = new Fingerprint(7, 2, ChainHead.EMPTY);

    @TempDir
    Path folder;

    @Test
    void itIsExactUntilTheMachineLosesWhatWasNotSynced() throws IOException {
        assumeTrue(MarkSlot.bootOf(folder) != MarkSlot.NO_BOOT, "this system does not name its boots");
        try (var mark = new SyncMark(folder)) {
            mark.raiseTo(SEVENTH);
            mark.settle();
        }
        assertThat(SyncMark.read(folder)).isEqualTo(new Reading(7, SEVENTH, true, false));

        reboot();
        assertThat(SyncMark.read(folder)).isEqualTo(new Reading(7, SEVENTH, false, false));
    }

    @Test
    void aPromiseOutlastsARebootUntilItIsEnded() throws IOException {
        try (var mark = new SyncMark(folder)) {
            mark.raiseTo(SEVENTH);
            mark.settle(true);
        }
        reboot();
        assertThat(SyncMark.read(folder)).isEqualTo(new Reading(7, SEVENTH, true, true));

        try (var mark = new SyncMark(folder)) {
            assertThat(mark.isBinding()).isTrue();
            mark.raiseTo(SEVENTH);
            mark.settle(false);
        }
        reboot();
        assertThat(SyncMark.read(folder)).isEqualTo(new Reading(7, SEVENTH, false, false));
    }

    @Test
    void anEarlierReleaseReadsAndRaisesTheIndexAlone() throws IOException {
        try (var mark = new SyncMark(folder)) {
            mark.raiseTo(SEVENTH);
            mark.settle(true);
        }
        byte[] bytes = Files.readAllBytes(folder.resolve("synced"));
        assertThat(Bytes.getLong(bytes, 4)).isEqualTo(7);
        assertThat(Bytes.getInt(bytes, 0)).isEqualTo(Bytes.checksum(bytes, 4, 12));

        Bytes.putLong(bytes, 4, 8);
        Bytes.putInt(bytes, 0, Bytes.checksum(bytes, 4, 12));
        Files.write(folder.resolve("synced"), bytes);
        assertThat(SyncMark.read(folder)).isEqualTo(new Reading(8, null, false, false));
    }

    private void reboot() throws IOException {
        byte[] bytes = Files.readAllBytes(folder.resolve("synced"));
        System.arraycopy(new MarkSlot(7, SEVENTH, 12345, KnownCommit.NONE).encode(), 0, bytes, 0, MarkSlot.BYTES);
        Files.write(folder.resolve("synced"), bytes);
    }
}
