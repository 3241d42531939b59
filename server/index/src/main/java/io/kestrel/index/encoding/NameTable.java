package io.kestrel.index.encoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Numbers names 0, 1, 2, … in the order they arrive. One thread adds while any number look up, without locks.
 *
 * <p>Nothing a reader can reach is ever overwritten: a name is written before the slot that leads to it, and an array
 * that must grow is copied and then replaced.
 */
public final class NameTable {
    public static final int ABSENT = -1;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Each holds half of a name's hash, then a bit of {@link Parity}, then its number plus one; zero is free. */
    private volatile long[] slots;

    private volatile byte[] bytes;
    /** Name {@code n} lies between {@code bounds[n]} and {@code bounds[n + 1]}. */
    private volatile int[] bounds;

    private int size;
    private int @Nullable [] sorted;

    /** Must give what the callers pass as a name's hash. */
    public interface Hasher {
        long of(byte[] bytes, int offset, int length);
    }

    private final Hasher hasher;

    public NameTable(int expectedNames, int expectedBytes) {
        this(expectedNames, expectedBytes, Hashing::of);
    }

    public NameTable(int expectedNames, int expectedBytes, Hasher hasher) {
        this.hasher = hasher;
        slots = new long[Integer.highestOneBit(expectedNames + expectedNames / 2 + 4) * 2];
        bytes = new byte[expectedBytes + 1];
        bounds = new int[expectedNames + 2];
    }

    public int find(Name name) {
        return lookUp(name.bytes, 0, name.bytes.length, name.hash);
    }

    /** The name's number, or {@link #ABSENT}. */
    public int lookUp(byte[] name, int offset, int length, long hash) {
        long[] table = slots;
        for (int at = home(table, hash); ; at = (at + 1) & (table.length - 1)) {
            long slot = (long) SLOT.getAcquire(table, at);
            int number = numberIn(slot);
            if (slot == 0) return number;
            if ((slot ^ hash) >>> 32 != 0) continue;
            if (spells(number, name, offset, length)) return number;
            requireAnotherName(number, slot);
        }
    }

    private static int numberIn(long slot) {
        return ((int) Parity.checked(slot) & Integer.MAX_VALUE) - 1;
    }

    /** Two names seldom share half of their hash. The stored one may have changed instead. */
    private void requireAnotherName(int number, long slot) {
        int[] limits = bounds;
        boolean isWithin =
                limits[number] >= 0 && limits[number] <= limits[number + 1] && limits[number + 1] <= bytes.length;
        if (!isWithin || (hash(number) ^ slot) >>> 32 != 0) throw Parity.flipped();
    }

    /** The name's number, which is new if the name is. */
    public int add(byte[] name, int offset, int length, long hash) {
        int known = lookUp(name, offset, length, hash);
        return known != ABSENT ? known : addNew(name, offset, length, hash);
    }

    private int addNew(byte[] name, int offset, int length, long hash) {
        long[] table = slots;
        int start = bounds[size];
        if (start + length > bytes.length) bytes = Arrays.copyOf(bytes, ArrayGrowth.toHold(start + length));
        if (size + 2 > bounds.length) bounds = Arrays.copyOf(bounds, ArrayGrowth.toHold(size + 2));
        System.arraycopy(name, offset, bytes, start, length);
        bounds[size + 1] = start + length;
        size++;
        SLOT.setRelease(table, freeSlot(table, hash), Parity.evened((hash & 0xFFFFFFFF00000000L) | size, 31));
        if (size > table.length / 4 * 3) slots = doubled(table);
        return size - 1;
    }

    /**
     * Gives each name the number that it probably has, going by its hash alone, or else 0. It loads what {@link #addAll} will
     * need into the processor's cache. The caller must use the result.
     */
    public long guessAll(NameGroup group) {
        long[] table = slots;
        long[] hashes = group.hashes;
        int[] numbers = group.numbers;
        int count = group.size();
        long sum = 0;
        for (int i = 0; i < count; i++) sum += table[home(table, hashes[i])];
        for (int i = 0; i < count; i++) {
            int at = home(table, hashes[i]);
            while (table[at] != 0 && (table[at] ^ hashes[i]) >>> 32 != 0) at = (at + 1) & (table.length - 1);
            numbers[i] = Math.max(0, numberIn(table[at]));
        }
        return sum + touch(numbers, 0, count);
    }

    /** After {@link #guessAll}: gives each name its true number. */
    public void addAll(NameGroup group) {
        byte[] names = group.bytes;
        int[] numbers = group.numbers;
        for (int i = 0; i < group.size(); i++) {
            int start = group.bounds[i];
            int length = group.length(i);
            if (numbers[i] == 0 || !spells(numbers[i], names, start, length))
                numbers[i] = add(names, start, length, group.hashes[i]);
        }
    }

    /** Loads these names into the processor's cache, so that their misses overlap. The caller must use the result. */
    public long touch(int[] numbers, int from, int to) {
        int[] limits = bounds;
        byte[] names = bytes;
        long sum = 0;
        for (int i = from; i < to; i++) sum += limits[numbers[i]];
        for (int i = from; i < to; i++)
            sum += names[limits[numbers[i]]] ^ names[Math.max(0, limits[numbers[i] + 1] - 1)];
        return sum;
    }

    private boolean spells(int number, byte[] name, int offset, int length) {
        int[] limits = bounds;
        int start = limits[number];
        if (limits[number + 1] - start != length) return false;
        byte[] names = bytes;
        if (length < Long.BYTES || length > 2 * Long.BYTES)
            return Arrays.equals(names, start, start + length, name, offset, offset + length);
        int last = length - Long.BYTES;
        return (long) WORD.get(names, start) == (long) WORD.get(name, offset)
                && (long) WORD.get(names, start + last) == (long) WORD.get(name, offset + last);
    }

    private static int freeSlot(long[] table, long hash) {
        int at = home(table, hash);
        while (table[at] != 0) at = (at + 1) & (table.length - 1);
        return at;
    }

    private static int home(long[] table, long hash) {
        return (int) (hash >>> 32) & (table.length - 1);
    }

    private static long[] doubled(long[] table) {
        long[] larger = new long[table.length * 2];
        for (long slot : table) {
            if (slot != 0) larger[freeSlot(larger, slot)] = slot;
        }
        return larger;
    }

    /** Loads a name's first slot into the processor's cache. The caller must use the result. */
    public long touch(long hash) {
        long[] table = slots;
        return table[home(table, hash)];
    }

    /** The same for several. */
    public long touchSlots(long[] hashes, int count) {
        long[] table = slots;
        long sum = 0;
        for (int i = 0; i < count; i++) sum += table[home(table, hashes[i])];
        return sum;
    }

    /** For any thread. Gives the numbers of the names that have half of one of these hashes, and returns how many they are. */
    public int likelyNumbers(long[] hashes, int count, int[] numbers) {
        long[] table = slots;
        int found = 0;
        for (int i = 0; i < count; i++) {
            int at = home(table, hashes[i]);
            long slot;
            while ((slot = (long) SLOT.getAcquire(table, at)) != 0 && (slot ^ hashes[i]) >>> 32 != 0)
                at = (at + 1) & (table.length - 1);
            if (slot != 0) numbers[found++] = numberIn(slot);
        }
        return found;
    }

    public long hash(int number) {
        int[] limits = bounds;
        return hasher.of(bytes, limits[number], limits[number + 1] - limits[number]);
    }

    public long digest(int number) {
        return ContentDigest.ofBytes(bytes, start(number), length(number));
    }

    /** All names, end to end. Ask for it after learning of a name. */
    public byte[] bytes() {
        return bytes;
    }

    /** Where in {@link #bytes} this name begins. */
    public int start(int number) {
        return bounds[number];
    }

    public int length(int number) {
        int[] limits = bounds;
        return limits[number + 1] - limits[number];
    }

    public void nameInto(int number, ReusedBytes target) {
        target.set(bytes, start(number), length(number));
    }

    public byte[] name(int number) {
        int[] limits = bounds;
        return Arrays.copyOfRange(bytes, limits[number], limits[number + 1]);
    }

    /** Only the slots tell a reader that a name has been written, and so all before it. Both passes go through memory in order. */
    public void forEachWithPrefix(byte[] prefix, Consumer<byte[]> action) {
        long[] table = slots;
        int last = ABSENT;
        for (int at = 0; at < table.length; at++) last = Math.max(last, numberIn((long) SLOT.getAcquire(table, at)));
        int[] limits = bounds;
        byte[] names = bytes;
        for (int number = 0; number <= last; number++) {
            int end = Math.min(limits[number] + prefix.length, limits[number + 1]);
            if (Arrays.equals(names, limits[number], end, prefix, 0, prefix.length)) action.accept(name(number));
        }
    }

    /** The names' numbers in the order of their bytes. Only once the writer has finished. All callers share the array. */
    public synchronized int[] sorted() {
        if (sorted == null || sorted.length != size) sorted = NameSorter.sort(bytes, bounds, size);
        return sorted;
    }

    /** Zero, unless a bit has flipped in that order. */
    public long errorOfOrder() {
        return Arrays.stream(sorted()).asLongStream().sum() - size * (size - 1L) / 2;
    }

    public int size() {
        return size;
    }

    /** Makes an empty table, on any thread, with room for so many times what this one holds now. */
    public Supplier<NameTable> successor(double scale) {
        int names = (int) (scale * size);
        int nameBytes = (int) (scale * bounds[size]);
        return () -> new NameTable(names, nameBytes);
    }

    /** See {@link ArrayGrowth#fill}. */
    public double fill() {
        return Math.max(
                ArrayGrowth.fill(size, slots.length / 4 * 3, Long.BYTES),
                Math.max(
                        ArrayGrowth.fill(size, bounds.length, Integer.BYTES),
                        ArrayGrowth.fill(bounds[size], bytes.length, Byte.BYTES)));
    }

    public long usedBytes() {
        return bounds[size] + size * (long) (Integer.BYTES + 2 * Long.BYTES);
    }

    /** With the order, which a flush will ask for. */
    public long heapBytes() {
        return bytes.length + 2L * bounds.length * Integer.BYTES + (long) slots.length * Long.BYTES;
    }
}
