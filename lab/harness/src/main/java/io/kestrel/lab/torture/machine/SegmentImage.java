package io.kestrel.lab.torture.machine;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.log.batch.AppendKey;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.StoredBlock;
import io.kestrel.log.batch.StoredUnit;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.CompressedFile;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.RecordHeader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A segment's file as it was at one moment, in either form. It lets damage find an event, however that is compressed. */
public final class SegmentImage {
    /** @param offset of its payload in the plain form */
    private record Placed(int offset, Batch batch) {}

    private final byte[] stored;
    private final @Nullable CompressedFile compressed;

    /** The plain form, with zeros for damaged blocks. */
    private final byte[] content;

    SegmentImage(byte[] stored) throws IOException {
        this.stored = stored;
        compressed = headerOf(stored);
        content = compressed == null ? stored : decompress(compressed, stored);
    }

    public static SegmentImage of(Path file) throws IOException {
        return new SegmentImage(Files.readAllBytes(file));
    }

    boolean isCompressed() {
        return compressed != null;
    }

    String text() {
        return new String(content, StandardCharsets.ISO_8859_1);
    }

    /** A byte of the stored file without which an event's data cannot be read, or -1 if there is no event. */
    int anyByteOfAnEvent(Dice dice) throws IOException {
        List<Integer> units = unitOffsets();
        if (units.isEmpty()) return -1;
        int unit = dice.oneOf(units);
        int mark = unit + dice.below(StoredUnit.length(content, unit));
        // Zeroing it must do harm. The unit begins with its length, which is not zero.
        while (content[mark] == 0) mark = mark > unit ? mark - 1 : unit + Integer.BYTES;
        if (compressed == null) return mark;
        // The last thing that a read of one byte fetches is its block.
        int[] block = new int[2];
        compressed
                .contentIn((offset, length) -> {
                    block[0] = (int) offset;
                    block[1] = length;
                    return ByteSource.of(stored).read(offset, length);
                })
                .read(mark, 1);
        return block[0] + dice.below(block[1]);
    }

    /**
     * Whether this holds intact records as far as {@code earlier} went, with events where that had them. The bytes cannot be
     * compared, because a repaired record says otherwise what had been synced before it.
     */
    boolean restores(SegmentImage earlier) {
        for (int at = 0; at < earlier.content.length; ) {
            if (at + RecordHeader.BYTES > content.length
                    || !(RecordHeader.decode(content, at, at) instanceof RecordHeader header)) return false;
            int end = at + (int) header.recordBytes();
            if (end > content.length
                    || LogRecord.verified(header, Arrays.copyOfRange(content, at + header.headerBytes(), end)) == null)
                return false;
            at = end;
        }
        return Set.copyOf(unitOffsets()).containsAll(earlier.unitOffsets());
    }

    /** Whether the text is anywhere in it, once everything has been decompressed. */
    public boolean mentions(String text) {
        var plain = new StringBuilder(text());
        for (Placed placed : intactBatches()) {
            Batch batch = placed.batch();
            plain.append(AppendKey.allIn(batch)).append(batch.controlRecords());
            for (StoredBlock block : batch.storedBlocks())
                plain.append(new String(batch.blockAt(block.firstPosition()).array(), StandardCharsets.ISO_8859_1));
        }
        return plain.indexOf(text) >= 0;
    }

    private List<Integer> unitOffsets() {
        List<Integer> offsets = new ArrayList<>();
        for (Placed placed : intactBatches())
            placed.batch().locate((_, _, offset, _) -> offsets.add(placed.offset() + offset));
        return offsets;
    }

    private List<Placed> intactBatches() {
        List<Placed> found = new ArrayList<>();
        for (int at = 0; at + RecordHeader.BYTES <= content.length; ) {
            if (!(RecordHeader.decode(content, at, at) instanceof RecordHeader header)) {
                at++;
                continue;
            }
            int payloadAt = at + header.headerBytes();
            at += (int) header.recordBytes();
            if (LogRecord.verified(header, Arrays.copyOfRange(content, payloadAt, at)) instanceof LogRecord record
                    && record.batch() instanceof Batch batch) found.add(new Placed(payloadAt, batch));
        }
        return found;
    }

    private static @Nullable CompressedFile headerOf(byte[] stored) throws IOException {
        try {
            return CompressedFile.open(ByteSource.of(stored));
        } catch (DamagedBlockException plain) {
            return null;
        }
    }

    private static byte[] decompress(CompressedFile file, byte[] stored) throws IOException {
        byte[] content = new byte[(int) file.contentBytes()];
        ByteSource blocks = file.contentIn(ByteSource.of(stored));
        for (int at = 0; at < content.length; at += file.blockBytes()) {
            try {
                byte[] block = blocks.read(at, file.blockBytes());
                System.arraycopy(block, 0, content, at, block.length);
            } catch (DamagedBlockException e) {
                // It stays zero.
            }
        }
        return content;
    }
}
