package io.kestrel.index.tags;

import static io.kestrel.index.tags.PackedCounts.ROW_BYTES;
import static io.kestrel.index.tags.PackedCounts.TABLE_AT;
import static io.kestrel.index.tags.PackedCounts.bitsFor;

import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes one partition's {@link PackedCounts}. The same entries always give the same bytes. */
final class CountPacker {
    /** A chunk's head takes about 60 bytes, and a look-up walks half of its entries. */
    private static final int CHUNK_ENTRIES = 128;

    private final Varints.Writer out = new Varints.Writer();
    private final List<Integer> starts = new ArrayList<>();

    private final TypeCounts summary = new TypeCounts();
    private final Varints.Writer counts = new Varints.Writer();
    private final List<byte[]> values = new ArrayList<>();
    private final Map<ByteBuffer, Integer> valueNumbers = new HashMap<>();
    /** Numbers of values, by a cheap hash. Most tags have one of a few, and the map would take half of the time. */
    private final int[] lately = new int[1024];

    // Of the chunk that is being filled.
    private final int[] shared = new int[CHUNK_ENTRIES];
    private final int[] lengths = new int[CHUNK_ENTRIES];
    private final int[] valueOf = new int[CHUNK_ENTRIES];
    private final Varints.Writer ownBytes = new Varints.Writer();
    private int entries;
    private byte[] previous = {};

    private final byte[] word = new byte[Long.BYTES];
    private long pending;
    private int pendingBits;

    private CountPacker() {}

    /** The source must have an entry. */
    static byte[] pack(Summaries source) throws IOException {
        var packer = new CountPacker();
        while (source.next()) packer.add(source);
        return packer.finish();
    }

    private void add(Summaries source) {
        if (entries == CHUNK_ENTRIES) endChunk();
        byte[] name = source.name();
        int length = source.nameLength();
        int from = entries == 0 ? 0 : Arrays.mismatch(previous, 0, lengths[entries - 1], name, 0, length);
        ownBytes.addBytes(name, from, length - from);
        if (length > previous.length) previous = Arrays.copyOf(previous, length);
        System.arraycopy(name, from, previous, from, length - from);
        shared[entries] = from;
        lengths[entries] = length;
        valueOf[entries++] = numberOfValue(source);
    }

    private int numberOfValue(Summaries source) {
        summary.clear();
        source.addTo(summary);
        summary.writeCountsTo(counts.clear());
        int slot = 0;
        for (int at = 0; at < counts.size(); at++) slot = (31 * slot + counts.bytes()[at]) & (lately.length - 1);
        if (values.isEmpty() || !isCounts(values.get(lately[slot]))) {
            byte[] value = counts.take();
            lately[slot] = valueNumbers.computeIfAbsent(ByteBuffer.wrap(value), _ -> values.size());
            if (lately[slot] == values.size()) values.add(value);
        }
        return lately[slot];
    }

    private boolean isCounts(byte[] value) {
        return Arrays.equals(value, 0, value.length, counts.bytes(), 0, counts.size());
    }

    private void endChunk() {
        byte[] own = ownBytes.bytes();
        starts.add(out.size());
        putInt(lengths[0]);
        out.addBytes(own, 0, lengths[0]);

        var shares = Arrays.stream(shared, Math.min(1, entries - 1), entries).summaryStatistics();
        var sizes = Arrays.stream(lengths, 0, entries).summaryStatistics();
        int sharedBits = bitsFor(shares.getMax() - shares.getMin());
        int lengthBits = bitsFor(sizes.getMax() - sizes.getMin());
        int valueBits = bitsFor(Arrays.stream(valueOf, 0, entries).max().orElseThrow());
        put(entries, Byte.SIZE);
        putInt(shares.getMin());
        putInt(sizes.getMin());
        for (int bits : new int[] {sharedBits, lengthBits, valueBits}) put(bits, Byte.SIZE);

        int[] digitOf = new int[256];
        int base = putAlphabet(digitOf);
        int[] digitBits = PackedCounts.digitBits(base);
        put(valueOf[0], valueBits);
        for (int entry = 1, at = lengths[0]; entry < entries; entry++) {
            put(shared[entry] - shares.getMin(), sharedBits);
            put(lengths[entry] - sizes.getMin(), lengthBits);
            put(valueOf[entry], valueBits);
            for (int end = at + lengths[entry] - shared[entry], digits; at < end; at += digits) {
                digits = Math.min(digitBits.length - 1, end - at);
                long number = 0;
                for (int i = at + digits - 1; i >= at; i--) number = number * base + digitOf[own[i] & 0xFF];
                put(number, digitBits[digits]);
            }
        }
        put(0, -pendingBits & 7);
        drain();
        ownBytes.clear();
        entries = 0;
    }

    /** Returns the base. */
    private int putAlphabet(int[] digitOf) {
        boolean[] isUsed = new boolean[digitOf.length];
        for (int at = lengths[0]; at < ownBytes.size(); at++) isUsed[ownBytes.bytes()[at] & 0xFF] = true;
        byte[] alphabet = new byte[digitOf.length];
        int used = 0;
        for (int letter = 0; letter < isUsed.length; letter++) {
            if (!isUsed[letter]) continue;
            digitOf[letter] = used;
            alphabet[used++] = (byte) letter;
        }
        int base = Math.max(2, used);
        put(base - 1, Byte.SIZE);
        drain();
        out.addBytes(alphabet, 0, base);
        return base;
    }

    private void putInt(int value) {
        drain();
        Sections.putInt(word, 0, value);
        out.addBytes(word, 0, Integer.BYTES);
    }

    private void put(long value, int bits) {
        if (pendingBits + bits >= Long.SIZE) drain();
        pending |= value << pendingBits;
        pendingBits += bits;
    }

    /** Writes the whole bytes among the pending bits. */
    private void drain() {
        int bytes = 0;
        for (; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE, pending >>>= Byte.SIZE)
            word[bytes++] = (byte) pending;
        out.addBytes(word, 0, bytes);
    }

    private byte[] finish() {
        endChunk();
        int chunks = starts.size();
        starts.add(out.size());
        putInt(0);
        for (byte[] value : values) {
            starts.add(out.size());
            out.addBytes(value, 0, value.length);
        }
        starts.add(out.size());

        int bodyAt = TABLE_AT + starts.size() * ROW_BYTES;
        byte[] packed = new byte[bodyAt + out.size() + Long.BYTES];
        System.arraycopy(out.bytes(), 0, packed, bodyAt, out.size());
        Sections.putInt(packed, 0, chunks);
        for (int row = 0; row < starts.size(); row++)
            Sections.putInt(packed, TABLE_AT + row * ROW_BYTES, bodyAt + starts.get(row));
        for (int row = 0; row + 1 < starts.size(); row++)
            Sections.putInt(packed, TABLE_AT + row * ROW_BYTES + Integer.BYTES, PackedCounts.checksum(packed, row));
        return packed;
    }
}
