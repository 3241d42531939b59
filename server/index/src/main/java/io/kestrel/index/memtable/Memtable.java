package io.kestrel.index.memtable;

import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.index.encoding.ArrayGrowth;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.KeyNames;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.NameGroup;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.encoding.Parity;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.ReusedBytes;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.index.encoding.TypeSums;
import io.kestrel.index.encoding.Varints;
import io.kestrel.model.AppendResult.Declined;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The postings and keys of some consecutive batches, in a few primitive arrays. One thread adds; readers take no lock.
 * They may see part of a batch that is still being added, and ignore it because it lies beyond their view's head.
 */
public final class Memtable {
    private static final VarHandle RANGE = MethodHandles.arrayElementVarHandle(long[].class);

    private static final int CLOSED_KEY_OVERHEAD_BYTES = 48;

    /** This part holds the events after this position. */
    public final long after;

    public final NameTable terms;
    public final NameTable keys;
    public final KeysInOrder keysInOrder = new KeysInOrder(this);
    public final RowChanges rows = new RowChanges();

    private final PostingLists postings;
    private final AmountLists amounts = new AmountLists();
    private final RunningCounts runningCounts = new RunningCounts();
    private final ListCounts listCounts = new ListCounts();
    /** For each key, the distances from {@link #after} to its first and last events. For a closed one, the complement of its place in {@link #closedKeys}. A bit of {@link Parity} follows. */
    private volatile long[] keyRanges;

    private volatile ClosedKey[] closedKeys = {};

    private int closedCount;
    private long closedBytes;
    private long digest;

    private volatile long newestKeyTime = Parity.packed(KeyNames.NO_TIME);

    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    /** @param value as {@link ControlValues} stores it */
    @SuppressWarnings("ArrayRecordComponent")
    private record ClosedKey(byte[] value, int checksum) {}

    /** A memtable's empty arrays. */
    record Storage(NameTable terms, PostingLists postings, NameTable keys, long[] keyRanges) {}

    public Memtable(long after) {
        this(after, new Storage(new NameTable(0, 0), new PostingLists(0, 0), new NameTable(0, 0), new long[0]));
    }

    Memtable(long after, Storage empty) {
        this.after = after;
        this.terms = empty.terms;
        this.postings = empty.postings;
        this.keys = empty.keys;
        this.keyRanges = empty.keyRanges;
    }

    /** Allocates, on any thread, room for so many times what this one holds now. */
    Supplier<Storage> storageFor(double scale) {
        Supplier<NameTable> nextTerms = terms.successor(scale);
        Supplier<NameTable> nextKeys = keys.successor(scale);
        int lists = (int) (scale * terms.size());
        int pool = (int) (scale * postings.poolUsed());
        int ranges = (int) (scale * keys.size());
        return () -> new Storage(nextTerms.get(), new PostingLists(lists, pool), nextKeys.get(), new long[ranges]);
    }

    /** How near one of its large arrays is to growing, from 0 to 1. */
    double fill() {
        return Math.max(
                Math.max(terms.fill(), postings.fill(terms.size())),
                Math.max(keys.fill(), ArrayGrowth.fill(keys.size(), keyRanges.length, Long.BYTES)));
    }

    void addPostings(NameGroup names, long[] positions, int[] typeCodes) {
        touched = terms.guessAll(names) + postings.touch(names.numbers, 0, names.size());
        terms.addAll(names);
        for (int i = 0; i < names.size(); i++)
            postings.append(names.numbers[i], MemtableRun.posting(positions[i] - after, typeCodes[i]));
    }

    public void addPosting(byte[] name, int offset, int length, long hash, long position, int typeCode) {
        postings.append(terms.add(name, offset, length, hash), MemtableRun.posting(position - after, typeCode));
    }

    /** For a posting that it has. */
    void addAmount(Name tag, int typeCode, long position, long amount) {
        amounts.add(terms.find(tag), typeCode, position, amount);
    }

    void addKeys(NameGroup names, long[] firsts, long[] lasts) {
        touched = keys.guessAll(names);
        keys.addAll(names);
        long newest = Parity.unpacked(newestKeyTime);
        for (int i = 0; i < names.size(); i++) {
            setRange(names.numbers[i], ((firsts[i] - after) << 32) | (lasts[i] - after));
            newest = Math.max(newest, names.keyTime(i));
        }
        newestKeyTime = Parity.packed(newest);
    }

    void addClosedKey(Name key, Declined answer) {
        byte[] value = ControlValues.encode(answer);
        if (closedCount == closedKeys.length)
            closedKeys = Arrays.copyOf(closedKeys, ArrayGrowth.toHold(closedCount + 1));
        closedKeys[closedCount] = new ClosedKey(value, Arrays.hashCode(value));
        digest += ContentDigest.ofClosedKey(key.bytes, value);
        closedBytes += CLOSED_KEY_OVERHEAD_BYTES + value.length;
        setRange(keys.add(key.bytes, 0, key.bytes.length, key.hash), ~(long) closedCount++);
        long time = KeyNames.time(key.bytes, 0);
        if (time > Parity.unpacked(newestKeyTime)) newestKeyTime = Parity.packed(time);
    }

    void changeRow(byte[] key, byte[] value) {
        digest += rows.put(key, value);
    }

    private void setRange(int number, long range) {
        if (number >= keyRanges.length) keyRanges = Arrays.copyOf(keyRanges, ArrayGrowth.toHold(number + 1));
        if (keyRanges[number] != 0) digest -= digestOfKey(number);
        RANGE.setRelease(keyRanges, number, Parity.packed(range));
    }

    private byte[] closedKey(long range) {
        ClosedKey stored = closedKeys[(int) ~range];
        if (Arrays.hashCode(stored.value) != stored.checksum) throw Parity.flipped();
        return stored.value;
    }

    /** A log may hold a key twice, and a memtable then keeps only the later. */
    private long digestOfKey(int number) {
        long range = Parity.unpacked(keyRanges[number]);
        return range < 0
                ? ContentDigest.ofClosedKey(keys.name(number), closedKey(range))
                : ContentDigest.ofKey(keys.digest(number), after + (range >>> 32), after + (int) range);
    }

    /** Equals the {@link #digest}, unless a bit has flipped in its arrays. Once it is immutable. */
    public long digestOfArrays() {
        long sum = terms.errorOfOrder() + rows.digestOfArrays();
        for (int number = 0; number < terms.size(); number++) {
            long term = terms.digest(number);
            MemtableRun run = run(number, Long.MAX_VALUE);
            for (int i = 0; i < run.size(); i++) sum += run.digest(term, i);
        }
        for (int number = 0; number < keys.size(); number++) sum += digestOfKey(number);
        return sum;
    }

    void addToDigest(long ofNames) {
        digest += ofNames;
    }

    /** Its share of the {@link ContentDigest}, taken from the batches and not from its arrays. Once it is immutable. */
    public long digest() {
        return digest;
    }

    /** The postings of the term with this number, which may be absent. The caller knows where this part ends. */
    public MemtableRun run(int termNumber, long through) {
        long list = postings.list(termNumber);
        return new MemtableRun(
                after,
                through,
                postings.array(list),
                PostingLists.start(list),
                PostingLists.size(list),
                amounts.of(termNumber));
    }

    /** Loads these terms into the processor's cache, so that their misses overlap. The caller must use the result. */
    public long touchTerms(int[] numbers, int from, int to) {
        return terms.touch(numbers, from, to) + postings.touch(numbers, from, to);
    }

    /** The same for a reader, which knows only their hashes. It overwrites {@code scratch}. */
    public long touchLikelyTerms(long[] hashes, int count, int[] scratch) {
        long sum = terms.touchSlots(hashes, count);
        int found = terms.likelyNumbers(hashes, count, scratch);
        return sum + terms.touch(scratch, 0, found) + postings.touchWhileWritten(scratch, found);
    }

    /** Like {@link #touchTerms}. */
    public void touchKeys(int[] numbers, int from, int to) {
        long[] ranges = keyRanges;
        long sum = keys.touch(numbers, from, to);
        for (int i = from; i < to; i++) sum += ranges[numbers[i]];
        touched = sum;
    }

    public int postingCount(int termNumber) {
        return PostingLists.size(postings.list(termNumber));
    }

    /** Writes the term's postings as {@link PostingBlock#encodeAddition} would. */
    public Varints.Writer writePostings(int termNumber, Varints.Writer out) {
        if (amounts.of(termNumber) != null) return PostingBlock.writeAddition(run(termNumber, Long.MAX_VALUE), out);
        long list = postings.list(termNumber);
        int[] all = postings.array(list);
        long previous = 0;
        for (int at = PostingLists.start(list), end = at + PostingLists.size(list); at < end; at++)
            previous = PostingBlock.writePosting(
                    after + MemtableRun.distanceOf(all[at]), all[at] & TypeCodes.MAX, previous, out);
        return out;
    }

    /** The key's value as the files have it. Once the memtable is immutable. */
    public void keyValueInto(int keyNumber, ReusedBytes value, Varints.Writer scratch) {
        long range = Parity.unpacked(keyRanges[keyNumber]);
        if (range < 0) value.set(closedKey(range), 0, closedKey(range).length);
        else
            scratch.add(after + (range >>> 32))
                    .add((int) range - (range >>> 32))
                    .takeInto(value);
    }

    public int count(Name term, TypeFilter types, long countAfter, long through) {
        return count(terms.find(term), types, countAfter, through);
    }

    /** For the term with this number, which may be absent. */
    public int count(int number, TypeFilter types, long countAfter, long through) {
        if (number == NameTable.ABSENT) return 0;
        MemtableRun run = run(number, through);
        int from = countAfter <= after ? 0 : run.countThrough(countAfter);
        int to = run.countThrough(through);
        if (types.acceptsAll() || from == to) return to - from;
        int count = 0;
        for (int code : types.codes()) count += runningCounts.count(number, run, code, from, to);
        return count;
    }

    /** Adds the postings through a position of the term with this number, which may be absent. */
    public void addCounts(int number, long through, TypeCounts into) {
        if (number == NameTable.ABSENT) return;
        long list = postings.list(number);
        listCounts.addTo(
                into, number, postings.array(list), PostingLists.start(list), PostingLists.size(list), after, through);
    }

    /** All of the term's postings, with their amounts. Once the memtable is immutable. */
    public void addSummary(int number, TypeCounts into) {
        addCounts(number, Long.MAX_VALUE, into);
        into.add(sums(number, after, Long.MAX_VALUE));
    }

    /** The amounts in a range of the tag with this number, which may be absent. */
    public TypeSums sums(int number, long sumAfter, long through) {
        return amounts.sums(number, sumAfter, through);
    }

    public @Nullable KeyState lookUp(byte[] key, int length, long hash) {
        if (KeyNames.time(key, 0) > Parity.unpacked(newestKeyTime)) return null;
        return keyState(keys.lookUp(key, 0, length, hash));
    }

    public @Nullable KeyState keyState(int keyNumber) {
        long[] ranges = keyRanges;
        if (keyNumber == NameTable.ABSENT || keyNumber >= ranges.length) return null;
        long range = Parity.unpacked((long) RANGE.getAcquire(ranges, keyNumber));
        if (range < 0) return ControlValues.decodeClosedKey(closedKey(range));
        return range == 0 ? null : new KeyRange(after + (range >>> 32), after + (int) range);
    }

    public long usedBytes() {
        return terms.usedBytes()
                + postings.usedBytes(terms.size())
                + amounts.heapBytes()
                + keys.usedBytes()
                + (long) keys.size() * Long.BYTES
                + rows.heapBytes()
                + closedBytes;
    }

    long heapBytes() {
        return terms.heapBytes()
                + postings.heapBytes()
                + amounts.heapBytes()
                + keys.heapBytes()
                + (long) keyRanges.length * Long.BYTES
                + rows.heapBytes()
                + closedBytes;
    }
}
