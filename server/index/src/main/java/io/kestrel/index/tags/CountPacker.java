package io.kestrel.index.tags;

import static io.kestrel.index.tags.PackedCounts.ROW_BYTES;
import static io.kestrel.index.tags.PackedCounts.TABLE_AT;

import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes one partition's {@link PackedCounts}. The same entries always give the same bytes. */
final class CountPacker {
    /** A chunk's head takes about 60 bytes, and a look-up checks all of the chunk. */
    private static final int MOST_ENTRIES = 256;

    private final Bits.Writer out = new Bits.Writer();
    private final List<Integer> starts = new ArrayList<>();

    private final TypeCounts summary = new TypeCounts();
    private final Varints.Writer counts = new Varints.Writer();
    private final List<byte[]> values = new ArrayList<>();
    private final Map<ByteBuffer, Integer> valueNumbers = new HashMap<>();
    /** Numbers of values, by a cheap hash. Most tags have one of a few, and the map would take half of the time. */
    private final int[] lately = new int[1024];

    private @Nullable SortedNames[] byLength = {};
    private int[] uses = new int[64];

    private CountPacker() {}

    /** The source must have an entry. */
    static byte[] pack(Summaries source) throws IOException {
        var packer = new CountPacker();
        while (source.next()) packer.add(source);
        return packer.finish();
    }

    private void add(Summaries source) {
        int length = source.nameLength();
        if (length >= byLength.length) byLength = Arrays.copyOf(byLength, length + 1);
        SortedNames names = byLength[length];
        if (names == null) byLength[length] = names = new SortedNames(length);
        int value = numberOfValue(source);
        if (value == uses.length) uses = Arrays.copyOf(uses, 2 * value);
        uses[value]++;
        names.add(source.name(), value);
    }

    private int numberOfValue(Summaries source) {
        source.countsInto(counts, summary);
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

    /** Returns where the next chunk's entries begin. */
    private int putChunk(SortedNames names, int from) {
        var coded = new Bits.Writer();
        int to = Math.min(names.size(), from + MOST_ENTRIES);
        boolean areNumbered = NumberedNames.write(names, from, to, coded);
        if (!areNumbered) {
            to = Math.min(to, from + FrontCodedNames.MOST_ENTRIES);
            FrontCodedNames.write(names, from, to, coded);
        }
        starts.add(out.endByte());
        out.putInt(names.length);
        out.putBytes(names.bytes(), names.start(from), names.length);
        int at = out.endByte();
        out.putInt(0);
        out.put(to - from - 1, Byte.SIZE);
        out.put(areNumbered ? 1 : 0, Byte.SIZE);
        putValues(names, from, to);
        int namesAt = out.endByte() - at;
        Sections.putInt(out.bytes(), at, namesAt);
        int codedBytes = coded.endByte();
        out.putBytes(coded.bytes(), 0, codedBytes);
        return to;
    }

    private void putValues(SortedNames names, int from, int to) {
        int lowBits = 0;
        while (onesOfHighs(names, from, to, lowBits) - onesOfHighs(names, from, to, lowBits + 1) > to - from) lowBits++;
        out.put(lowBits, Byte.SIZE);
        for (int name = from; name < to; name++) out.put(Bits.lowest(names.value(name), lowBits), lowBits);
        for (int name = from; name < to; name++) {
            out.putOnes(names.value(name) >>> lowBits);
            out.put(0, 1);
        }
    }

    private static int onesOfHighs(SortedNames names, int from, int to, int lowBits) {
        int ones = 0;
        for (int name = from; name < to; name++) ones += names.value(name) >>> lowBits;
        return ones;
    }

    private byte[] finish() {
        List<Integer> commonestFirst = IntStream.range(0, values.size())
                .boxed()
                .sorted(Comparator.comparingInt(value -> -uses[value]))
                .toList();
        int[] ranks = new int[values.size()];
        for (int rank = 0; rank < ranks.length; rank++) ranks[commonestFirst.get(rank)] = rank;
        for (SortedNames names : byLength) {
            if (names == null) continue;
            names.renumberValues(ranks);
            for (int from = 0; from < names.size(); ) from = putChunk(names, from);
        }
        int chunks = starts.size();
        starts.add(out.endByte());
        out.putInt(0);
        for (int number : commonestFirst) {
            byte[] value = values.get(number);
            starts.add(out.endByte());
            out.putBytes(value, 0, value.length);
        }
        starts.add(out.endByte());

        int bodyAt = TABLE_AT + starts.size() * ROW_BYTES;
        byte[] packed = new byte[bodyAt + starts.getLast() + Long.BYTES];
        System.arraycopy(out.bytes(), 0, packed, bodyAt, starts.getLast());
        Sections.putInt(packed, 0, chunks);
        for (int row = 0; row < starts.size(); row++)
            Sections.putInt(packed, TABLE_AT + row * ROW_BYTES, bodyAt + starts.get(row));
        for (int row = 0; row + 1 < starts.size(); row++)
            Sections.putInt(packed, TABLE_AT + row * ROW_BYTES + Integer.BYTES, PackedCounts.checksum(packed, row));
        return packed;
    }
}
