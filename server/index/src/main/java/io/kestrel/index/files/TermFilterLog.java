package io.kestrel.index.files;

import io.kestrel.index.encoding.Hashing;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The hashes that went into a {@link TermBloomFilter}, in a file that only grows, so that a start need not read every term.
 *
 * <pre>
 * header   seed:8 probe:8 words:8 origin:8
 * record   checksum:4 count:4 isMarked:1 head:32 hash:8...
 * </pre>
 *
 * <p>A marked record says that the hashes up to its end cover every term of the log through its head. A head names one history,
 * so that stays true whatever becomes of the index. The file is believed only if it has a mark for the very head at which the
 * index's files end. Each checksum covers the one before, and the first covers the header, so nothing ahead of a sound mark can be
 * missing, moved or from another file. Hashes after the mark do no harm.
 *
 * <p>Losing the file costs only time, so no failure leaves this class. Only the flusher uses it.
 */
final class TermFilterLog {
    private static final Logger LOG = LoggerFactory.getLogger(TermFilterLog.class);
    private static final int HEADER_BYTES = 4 * Long.BYTES;
    private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES + 1 + ChainHead.BYTES;
    private static final int MOST_HASHES = 1 << 15;
    /** Its hash is in the header, so a release with another hash function does not believe the file. It names the format too. */
    private static final byte[] PROBE = "the filter of tags, format 1".getBytes(StandardCharsets.UTF_8);

    private final Path file;
    private final int words;
    private final long originPosition;
    private long[] pending = new long[64];
    private int pendingCount;
    private long end;
    private int checksum;
    private boolean writable;

    /** @param words a hash that sets no new bit is left out, so the file is of no use to a filter of another size */
    TermFilterLog(Path file, int words, long originPosition) {
        this.file = file;
        this.words = words;
        this.originPosition = originPosition;
    }

    /** Shows all sound hashes. Returns their seed if they cover the log through {@code head}, and can then be added to. */
    OptionalLong replay(ChainHead head, LongConsumer hashes) {
        try (var channel = FileChannel.open(file)) {
            byte[] header = new byte[HEADER_BYTES];
            int filled = Disk.read(channel, 0, header, 0);
            long seed = ByteBuffer.wrap(header).getLong();
            if (filled < HEADER_BYTES || !Arrays.equals(header, headerFor(seed))) return OptionalLong.empty();
            beginAfter(header);
            boolean covers = false;
            while (nextRecord(channel) instanceof ByteBuffer record) {
                boolean isMarked = record.get() == 1;
                covers |= ChainHead.readFrom(record).equals(head) && isMarked;
                while (record.hasRemaining()) hashes.accept(record.getLong());
            }
            writable = covers;
            return covers ? OptionalLong.of(seed) : OptionalLong.empty();
        } catch (NoSuchFileException e) {
            return OptionalLong.empty();
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
            return OptionalLong.empty();
        }
    }

    /** Placed after its count. Null where the sound records end. */
    private @Nullable ByteBuffer nextRecord(FileChannel channel) throws IOException {
        byte[] start = new byte[2 * Integer.BYTES];
        int count = Disk.read(channel, end, start, 0) < start.length
                ? -1
                : ByteBuffer.wrap(start).getInt(Integer.BYTES);
        if (count < 0 || count > MOST_HASHES) return null;
        byte[] bytes = new byte[RECORD_HEADER_BYTES + count * Long.BYTES];
        var record = ByteBuffer.wrap(bytes);
        if (Disk.read(channel, end, bytes, 0) < bytes.length || record.getInt() != checksumOf(bytes)) return null;
        moveBeyond(record);
        return record.position(start.length);
    }

    /** Replaces the file with one that has no hashes. */
    void startAfresh(long seed) {
        delete();
        byte[] header = headerFor(seed);
        try (var channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            Disk.write(channel, 0, header);
            beginAfter(header);
            writable = true;
        } catch (IOException e) {
            stopWriting(e);
        }
    }

    void add(long hash) {
        if (!writable) return;
        if (pendingCount == pending.length) pending = Arrays.copyOf(pending, 2 * pendingCount);
        pending[pendingCount++] = hash;
        if (pendingCount == MOST_HASHES) write(null);
    }

    /** Every term of the log through {@code head} must have been added, or set no bit that those added do not. */
    void mark(ChainHead head) {
        if (writable) write(head);
    }

    private void write(@Nullable ChainHead mark) {
        var record = ByteBuffer.allocate(RECORD_HEADER_BYTES + pendingCount * Long.BYTES);
        record.putInt(0).putInt(pendingCount).put((byte) (mark == null ? 0 : 1));
        (mark == null ? ChainHead.EMPTY : mark).writeTo(record).asLongBuffer().put(pending, 0, pendingCount);
        record.putInt(0, checksumOf(record.array()));
        pendingCount = 0;
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            Disk.write(channel, end, record.array());
            // It is not needed for safety, but the restart that most needs this file is the one after a power loss.
            if (mark != null) channel.force(false);
            moveBeyond(record);
        } catch (IOException e) {
            stopWriting(e);
        }
    }

    void delete() {
        writable = false;
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            LOG.debug("Cannot delete {}", file, e);
        }
    }

    /** For good, since hashes have been dropped and no later mark would be true. */
    private void stopWriting(IOException failure) {
        writable = false;
        LOG.warn("Cannot write {}, so the next start will read all tags from the index: {}", file, failure.toString());
    }

    private byte[] headerFor(long seed) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putLong(seed)
                .putLong(Hashing.of(seed, PROBE, 0, PROBE.length))
                .putLong(words)
                .putLong(originPosition)
                .array();
    }

    private void beginAfter(byte[] header) {
        var crc = new CRC32C();
        crc.update(header);
        checksum = (int) crc.getValue();
        end = header.length;
    }

    private void moveBeyond(ByteBuffer record) {
        checksum = record.getInt(0);
        end += record.capacity();
    }

    private int checksumOf(byte[] record) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array());
        crc.update(record, Integer.BYTES, record.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
