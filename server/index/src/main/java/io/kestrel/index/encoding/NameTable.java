package io.kestrel.index.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Numbers names 0, 1, 2, … in the order they arrive. One thread adds while any number look up, without locks.
 *
 * <p>Nothing a reader can reach is ever overwritten: a name is written before the slot that leads to it, and an array
 * that must grow is copied and then replaced.
 */
public final class NameTable {
    public static final int ABSENT = -1;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);

    /** Each holds half of a name's hash, then its number plus one; zero is free. */
    private volatile long[] slots;

    private volatile byte[] bytes;
    /** Name {@code n} lies between {@code bounds[n]} and {@code bounds[n + 1]}. */
    private volatile int[] bounds;

    private int size;

    public NameTable(int expectedNames, int expectedBytes) {
        slots = new long[Integer.highestOneBit(expectedNames + expectedNames / 2 + 4) * 2];
        bytes = new byte[expectedBytes];
        bounds = new int[expectedNames + 1];
    }

    public int find(Name name) {
        return lookUp(name.bytes, 0, name.bytes.length, name.hash);
    }

    /** For readers: the name's number, or {@link #ABSENT}. */
    public int lookUp(byte[] name, int offset, int length, long hash) {
        long[] table = slots;
        long slot = (long) SLOT.getAcquire(table, probe(table, name, offset, length, hash));
        int number = (int) slot - 1;
        // The probe may have ended on a free slot that the writer has since given to another name.
        return number != ABSENT && spells(number, name, offset, length) ? number : ABSENT;
    }

    /** For the writer: the name's number, or {@link #ABSENT}. */
    public int find(byte[] name, int offset, int length, long hash) {
        long[] table = slots;
        return (int) table[probe(table, name, offset, length, hash)] - 1;
    }

    /** The name's number, which is new if the name is. */
    public int add(byte[] name, int offset, int length, long hash) {
        long[] table = slots;
        int at = probe(table, name, offset, length, hash);
        if (table[at] != 0) return (int) table[at] - 1;

        int start = bounds[size];
        if (start + length > bytes.length) bytes = Arrays.copyOf(bytes, ArrayGrowth.toHold(start + length));
        if (size + 2 > bounds.length) bounds = Arrays.copyOf(bounds, ArrayGrowth.toHold(size + 2));
        System.arraycopy(name, offset, bytes, start, length);
        bounds[size + 1] = start + length;
        size++;
        SLOT.setRelease(table, at, (hash & 0xFFFFFFFF00000000L) | size);
        if (size > table.length / 4 * 3) slots = doubled(table);
        return size - 1;
    }

    /** Loads the name's first slot into the processor's cache. The caller must use the result. */
    public long touch(long hash) {
        long[] table = slots;
        return table[home(table, hash)];
    }

    /** Like {@link #touch}, for the name itself. */
    public long touchName(int number) {
        return bytes[bounds[number]];
    }

    private int probe(long[] table, byte[] name, int offset, int length, long hash) {
        for (int at = home(table, hash); ; at = (at + 1) & (table.length - 1)) {
            long slot = (long) SLOT.getAcquire(table, at);
            if (slot == 0 || ((slot ^ hash) >>> 32 == 0 && spells((int) slot - 1, name, offset, length))) return at;
        }
    }

    private boolean spells(int number, byte[] name, int offset, int length) {
        int[] limits = bounds;
        return Arrays.equals(bytes, limits[number], limits[number + 1], name, offset, offset + length);
    }

    private static int home(long[] table, long hash) {
        return (int) (hash >>> 32) & (table.length - 1);
    }

    private static long[] doubled(long[] table) {
        long[] larger = new long[table.length * 2];
        for (long slot : table) {
            if (slot == 0) continue;
            int at = home(larger, slot);
            while (larger[at] != 0) at = (at + 1) & (larger.length - 1);
            larger[at] = slot;
        }
        return larger;
    }

    public long hash(int number) {
        int[] limits = bounds;
        return Hashing.of(bytes, limits[number], limits[number + 1] - limits[number]);
    }

    public byte[] name(int number) {
        int[] limits = bounds;
        return Arrays.copyOfRange(bytes, limits[number], limits[number + 1]);
    }

    /** It goes by the slots, since only they tell a reader that a name has been written. */
    public void forEachWithPrefix(byte[] prefix, Consumer<byte[]> action) {
        long[] table = slots;
        for (int at = 0; at < table.length; at++) {
            int number = (int) (long) SLOT.getAcquire(table, at) - 1;
            if (number == ABSENT) continue;
            int[] limits = bounds;
            int end = Math.min(limits[number] + prefix.length, limits[number + 1]);
            if (Arrays.equals(bytes, limits[number], end, prefix, 0, prefix.length)) action.accept(name(number));
        }
    }

    /** The names' numbers in the order of their bytes. Only once the writer has finished. */
    public int[] sorted() {
        return NameSorter.sort(bytes, bounds, size);
    }

    public int size() {
        return size;
    }

    /** An empty table with room for as much as this one holds, so that it need not grow under a steady load. */
    public NameTable successor() {
        return new NameTable(ArrayGrowth.withSlack(size), ArrayGrowth.withSlack(bounds[size]));
    }

    public long usedBytes() {
        return bounds[size] + size * (long) (Integer.BYTES + 2 * Long.BYTES);
    }

    public long heapBytes() {
        return bytes.length + (long) bounds.length * Integer.BYTES + (long) slots.length * Long.BYTES;
    }
}
