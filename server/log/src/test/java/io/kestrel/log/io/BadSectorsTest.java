package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.memory.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BadSectorsTest {
    @Test
    void aDirectReadIsToldOfAMediumErrorInOtherWords() {
        assertThat(Disk.isUnreadable(new IOException("No data available"))).isTrue();
        assertThat(Disk.isUnreadable(new IOException("Structure needs cleaning")))
                .isTrue();
        assertThat(Disk.isUnreadable(new IOException("Too many open files"))).isFalse();
    }

    /** The channel stands in for a page cache whose folio has failed, over a file whose sector is good. */
    @Test
    void aGoodSectorInAFailedFolioIsReadAndNeverCleared(@TempDir Path folder) throws IOException {
        byte[] content = new byte[BadSectors.BYTES];
        new SplittableRandom(1).nextBytes(content);
        Path real = Files.write(folder.resolve("segment"), content);
        var cache = new MemoryDisk(new SplittableRandom(1));
        Path cached = cache.path("/segment");

        try (FileChannel channel = Disk.openForWriting(cached)) {
            Disk.write(channel, 0, content);
            cache.spoilSectorAt(cached, 0);

            ByteBuffer read = ByteBuffer.allocate(content.length);
            assertThat(BadSectors.tryRead(real, channel, read, 0)).isTrue();
            assertThat(read.array()).isEqualTo(content);
            BadSectors.clear(real, channel, 0, content.length);
            assertThat(cache.hasBadSectors(cached)).as("was not overwritten").isTrue();
        }
    }
}
