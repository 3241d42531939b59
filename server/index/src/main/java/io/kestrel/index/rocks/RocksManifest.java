package io.kestrel.index.rocks;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Checks the checksums of RocksDB's manifest, which its Java API cannot do for an open database. The file is pages of
 * 32 KiB, each with records of {@code checksum:4 length:2 kind:1 payload} that never cross a page.
 */
final class RocksManifest {
    private static final int PAGE_BYTES = 32 << 10;
    private static final int SECTOR_BYTES = 512;
    private static final int HEADER_BYTES = 7;
    private static final int NONE = -1;

    /** A record is whole, or the first, a middle or the last piece of one. */
    private static final int WHOLE = 1;

    private static final int FIRST_PIECE = 2;
    private static final int LAST_PIECE = 4;

    private static final int CHECKSUM_OFFSET = 0xA282EAD8;

    private RocksManifest() {}

    static boolean isSound(Path folder) {
        return passes(folder, (_, file) -> firstBadRecord(file) == NONE);
    }

    /**
     * RocksDB takes zeros where a record should begin for padding, and reads on from the next page. It would open without
     * the files listed in between, and write a sound manifest that leaves them out. In the last page that only takes the index
     * back in time.
     *
     * <p>No other bad record may reach RocksDB: some kinds make it loop for ever.
     */
    static boolean canBeOpened(Path folder) {
        return passes(folder, (_, file) -> {
            int bad = firstBadRecord(file);
            return bad == NONE
                    || (bad / PAGE_BYTES == (file.length - 1) / PAGE_BYTES && isBlank(file, bad, bad + HEADER_BYTES));
        });
    }

    /**
     * Cuts off the last record of a closed index if it lacks a sector, as after a power loss, and says whether it did.
     *
     * <p>That leaves what the same power loss could have left anyway, a file that ends early, which RocksDB opens as it
     * was before that record. Each such state is a whole index with its own checkpoint. If the record had been synced after
     * all, files that it replaced may be gone, and that is damage like any other.
     */
    static boolean cutOffTornEnd(Path folder) {
        return passes(folder, (path, file) -> {
            int bad = firstBadRecord(file);
            if (bad == NONE || bad == 0 || !lacksASector(file, bad) || aRecordBeginsAfter(file, bad)) return false;
            try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
                channel.truncate(bad);
            }
            return true;
        });
    }

    private interface Check {
        boolean test(Path path, byte[] file) throws IOException;
    }

    private static boolean passes(Path folder, Check check) {
        try {
            String current = new String(Files.readAllBytes(folder.resolve("CURRENT")), StandardCharsets.ISO_8859_1);
            if (!current.matches("MANIFEST-[0-9]{1,20}\n")) return false;
            Path path = folder.resolve(current.strip());
            return check.test(path, Files.readAllBytes(path));
        } catch (NoSuchFileException e) {
            return false;
        } catch (IOException e) {
            if (Disk.isUnreadable(e)) return false;
            throw new UncheckedIOException(e);
        }
    }

    private static int firstBadRecord(byte[] file) {
        int at = 0;
        while (at + HEADER_BYTES <= file.length) {
            int end = endOf(file, at);
            if (kindOf(file, at) < WHOLE || kindOf(file, at) > LAST_PIECE) return at;
            // The last record may be on its way to the file just now.
            if (end > file.length) break;
            if (!matchesItsChecksum(file, at)) return at;
            int leftInPage = -end & (PAGE_BYTES - 1);
            at = leftInPage < HEADER_BYTES ? end + leftInPage : end;
        }
        return at > 0 ? NONE : 0;
    }

    private static boolean lacksASector(byte[] file, int record) {
        int end = Math.min(file.length, endOf(file, record));
        for (int at = record, next; at < end; at = next) {
            next = at + SECTOR_BYTES - at % SECTOR_BYTES;
            if (isBlank(file, at, next)) return true;
        }
        return false;
    }

    /** A bad record's length cannot be trusted, so every place is tried. */
    private static boolean aRecordBeginsAfter(byte[] file, int record) {
        for (int at = record + 1; at + HEADER_BYTES <= file.length; at++) {
            boolean begins = kindOf(file, at) == WHOLE || kindOf(file, at) == FIRST_PIECE;
            if (begins && endOf(file, at) <= file.length && matchesItsChecksum(file, at)) return true;
        }
        return false;
    }

    private static boolean isBlank(byte[] file, int from, int to) {
        for (int i = from; i < Math.min(file.length, to); i++) {
            if (file[i] != 0) return false;
        }
        return true;
    }

    private static int kindOf(byte[] file, int record) {
        return file[record + HEADER_BYTES - 1];
    }

    private static int endOf(byte[] file, int record) {
        return record + HEADER_BYTES + Short.toUnsignedInt(fields(file).getShort(record + 4));
    }

    private static boolean matchesItsChecksum(byte[] file, int record) {
        int from = record + HEADER_BYTES - 1;
        var checksum = new CRC32C();
        checksum.update(file, from, endOf(file, record) - from);
        return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_OFFSET
                == fields(file).getInt(record);
    }

    private static ByteBuffer fields(byte[] file) {
        return ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    }
}
