package io.kestrel.index.memtable;

import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.index.encoding.ArrayGrowth;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.KeyNames;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.model.AppendResult.Declined;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The postings and keys of some consecutive batches, in a few primitive arrays. One thread adds; readers take no lock.
 * They may see part of a batch that is still being added, and ignore it because it lies beyond their view's head.
 */
public final class Memtable {
    private static final VarHandle RANGE = MethodHandles.arrayElementVarHandle(long[].class);

    private static final int ARRAY_OVERHEAD_BYTES = 24;

    /** This part holds the events after this position. */
    public final long after;

    public final NameTable terms;
    public final NameTable keys;

    private final PostingLists postings;
    private final RunningCounts runningCounts = new RunningCounts();
    private final ListCounts listCounts = new ListCounts();
    /** For each key, the distances from {@link #after} to its first and last events. For a closed one, the complement of its place in {@link #closedKeys}. */
    private volatile long[] keyRanges;

    /** As {@link ControlValues} stores them. */
    private volatile byte[][] closedKeys = {};

    private int closedCount;
    private long closedBytes;
    private long digest;

    private volatile long newestKeyTime = KeyNames.NO_TIME;

    public Memtable(long after) {
        this(after, new NameTable(0, 0), new PostingLists(0, 0), new NameTable(0, 0), 0);
    }

    private Memtable(long after, NameTable terms, PostingLists postings, NameTable keys, int expectedKeys) {
        this.after = after;
        this.terms = terms;
        this.postings = postings;
        this.keys = keys;
        this.keyRanges = new long[expectedKeys];
    }

    Memtable successor(long lastPosition) {
        return new Memtable(
                lastPosition,
                terms.successor(),
                postings.successor(),
                keys.successor(),
                ArrayGrowth.withSlack(keys.size()));
    }

    public void addPosting(byte[] name, int offset, int length, long hash, long position, int typeCode) {
        postings.append(terms.add(name, offset, length, hash), MemtableRun.posting(position - after, typeCode));
    }

    void addKey(byte[] name, int offset, int length, long hash, long first, long last) {
        addKey(name, offset, length, hash, ((first - after) << 32) | (last - after));
    }

    void addClosedKey(Name key, Declined answer) {
        byte[] value = ControlValues.encode(answer);
        if (closedCount == closedKeys.length)
            closedKeys = Arrays.copyOf(closedKeys, ArrayGrowth.toHold(closedCount + 1));
        closedKeys[closedCount] = value;
        digest += ContentDigest.ofClosedKey(key.bytes, value);
        closedBytes += ARRAY_OVERHEAD_BYTES + value.length;
        addKey(key.bytes, 0, key.bytes.length, key.hash, ~(long) closedCount++);
    }

    private void addKey(byte[] name, int offset, int length, long hash, long range) {
        int number = keys.add(name, offset, length, hash);
        if (number >= keyRanges.length) keyRanges = Arrays.copyOf(keyRanges, ArrayGrowth.toHold(number + 1));
        if (keyRanges[number] != 0) digest -= digestOfKey(number);
        RANGE.setRelease(keyRanges, number, range);
        long time = KeyNames.time(name, offset);
        if (time > newestKeyTime) newestKeyTime = time;
    }

    /** A log may hold a key twice, and a memtable then keeps only the later. */
    private long digestOfKey(int number) {
        byte[] name = keys.name(number);
        long range = keyRanges[number];
        return range < 0
                ? ContentDigest.ofClosedKey(name, closedKeys[(int) ~range])
                : ContentDigest.ofKey(ContentDigest.ofBytes(name), after + (range >>> 32), after + (int) range);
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
        return new MemtableRun(after, through, postings.pool(), PostingLists.start(list), PostingLists.size(list));
    }

    /** Loads these terms into the processor's cache, so that their misses overlap. The caller must use the result. */
    public long touchTerms(int[] numbers, int from, int to) {
        long sum = 0;
        int[] pool = postings.pool();
        for (int i = from; i < to; i++)
            sum += terms.touchName(numbers[i]) + pool[PostingLists.start(postings.list(numbers[i]))];
        return sum;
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
                into, number, postings.pool(), PostingLists.start(list), PostingLists.size(list), after, through);
    }

    public @Nullable KeyState lookUp(byte[] key, int length, long hash) {
        if (KeyNames.time(key, 0) > newestKeyTime) return null;
        return keyState(keys.lookUp(key, 0, length, hash));
    }

    public @Nullable KeyState keyState(int keyNumber) {
        long[] ranges = keyRanges;
        if (keyNumber == NameTable.ABSENT || keyNumber >= ranges.length) return null;
        long range = (long) RANGE.getAcquire(ranges, keyNumber);
        if (range < 0) return ControlValues.decodeClosedKey(closedKeys[(int) ~range]);
        return range == 0 ? null : new KeyRange(after + (range >>> 32), after + (int) range);
    }

    public long usedBytes() {
        return terms.usedBytes()
                + postings.usedBytes()
                + keys.usedBytes()
                + (long) keys.size() * Long.BYTES
                + closedBytes;
    }

    long heapBytes() {
        return terms.heapBytes()
                + postings.heapBytes()
                + keys.heapBytes()
                + (long) keyRanges.length * Long.BYTES
                + closedBytes;
    }
}
