package io.kestrel.index;

import io.kestrel.log.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.zip.CRC32C;

/**
 * Checks the checksums of RocksDB's manifest, which its Java API cannot do for an open database. The file is pages of
 * 32 KiB, each with records of {@code checksum:4 length:2 kind:1 payload} that never cross a page.
 */
final class Manifest {
    private static final int PAGE_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int NONE = -1;

    /** A record is whole, or the first, a middle or the last piece of one. */
    private static final int LAST_KIND = 4;

    private static final int CHECKSUM_OFFSET = 0xA282EAD8;

    private Manifest() {}

    static boolean isSound(Path folder) {
        return passes(folder, file -> firstBadRecord(file) == NONE);
    }

    /**
     * RocksDB takes zeros where a record should begin for padding, and reads on from the next page. It would open without
     * the files listed in between, and write a sound manifest that leaves them out. In the last page, where a power loss
     * tears it, that only takes the index back in time.
     *
     * <p>No other bad record may reach RocksDB: some kinds make it loop for ever.
     */
    static boolean canBeOpened(Path folder) {
        return passes(folder, file -> {
            int bad = firstBadRecord(file);
            return bad == NONE || (bad / PAGE_BYTES == (file.length - 1) / PAGE_BYTES && isBlank(file, bad));
        });
    }

    private static boolean isBlank(byte[] file, int at) {
        for (int i = at; i < Math.min(file.length, at + HEADER_BYTES); i++) {
            if (file[i] != 0) return false;
        }
        return true;
    }

    private static boolean passes(Path folder, Predicate<byte[]> check) {
        try {
            String current = new String(Files.readAllBytes(folder.resolve("CURRENT")), StandardCharsets.ISO_8859_1);
            return current.matches("MANIFEST-[0-9]{1,20}\n")
                    && check.test(Files.readAllBytes(folder.resolve(current.strip())));
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            if (Disk.isUnreadable(e)) return false;
            throw new UncheckedIOException(e);
        }
    }

    private static int firstBadRecord(byte[] file) {
        var fields = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
        int at = 0;
        while (at + HEADER_BYTES <= file.length) {
            int end = at + HEADER_BYTES + Short.toUnsignedInt(fields.getShort(at + 4));
            int kind = file[at + HEADER_BYTES - 1];
            if (kind < 1 || kind > LAST_KIND) return at;
            // The last record may be on its way to the file just now.
            if (end > file.length) break;
            var checksum = new CRC32C();
            checksum.update(file, at + HEADER_BYTES - 1, end - (at + HEADER_BYTES - 1));
            if (Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_OFFSET != fields.getInt(at)) return at;
            int leftInPage = -end & (PAGE_BYTES - 1);
            at = leftInPage < HEADER_BYTES ? end + leftInPage : end;
        }
        return at > 0 ? NONE : 0;
    }
}
