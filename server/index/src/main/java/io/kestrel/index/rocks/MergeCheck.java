package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ReusedBytes;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;

/**
 * Does a merge again, without RocksDB, and requires that each table that it has written says byte for byte what its inputs do, and
 * that a look-up reaches every entry. A flush's tables were held against the log's digest, so this carries that check on to all others.
 */
final class MergeCheck {
    /** @param nextKey the first key after this table that the merge may not leave out, if there is one */
    @SuppressWarnings("ArrayRecordComponent")
    private record Output(Path file, byte[] firstKey, byte[] lastKey, byte @Nullable [] nextKey) {}

    final MergePlan plan;
    private final Path folder;
    private final List<LiveFileMetaData> beneath;
    private final byte @Nullable [] firstKey;
    private final List<Output> outputs = new ArrayList<>();

    /** Before the merge begins. */
    MergeCheck(Path folder, MergePlan plan) throws IOException {
        this.folder = folder;
        this.plan = plan;
        List<byte[]> bounds = plan.inputs().stream()
                .flatMap(table -> List.of(table.smallestKey(), table.largestKey()).stream())
                .sorted(Arrays::compareUnsigned)
                .toList();
        this.beneath = plan.older().stream()
                .filter(table -> MergePlan.overlaps(table, bounds.getFirst(), bounds.getLast()))
                .toList();
        try (var inputs = new MergeInputs(folder, plan.runs(), new byte[0])) {
            this.firstKey = nextNeeded(inputs);
        }
    }

    /**
     * For any thread, while the inputs are still there.
     *
     * @param onEntry may rest
     * @throws DamagedIndexException if the table is wrong
     */
    void requireRight(Path file, Runnable onEntry) throws IOException {
        try (var table = TableFile.open(file)) {
            TableEntries written = TableEntries.askingTheFilter(table);
            require(!written.isOver());
            byte[] first = Objects.requireNonNull(written.key());
            try (var inputs = new MergeInputs(folder, plan.runs(), first)) {
                var key = new ReusedBytes();
                for (; written.keyInto(key); written.next()) {
                    onEntry.run();
                    while (!inputs.isAt(key)) require(!inputs.isOver() && skipIfNeedless(inputs));
                    requireSame(key, written, inputs);
                }
                add(new Output(file, first, key.toArray(), nextNeeded(inputs)));
            }
        }
    }

    /** The newest addition ends the value, and a whole value or a tombstone hides all that is older. */
    private void requireSame(ReusedBytes key, TableEntries written, MergeInputs inputs) throws IOException {
        int unmatched = written.valueBytes();
        TableEntries.Kind due = inputs.entry().kind();
        boolean isWhole = false;
        do {
            TableEntries input = inputs.entry();
            if (!isWhole) {
                unmatched -= input.valueBytes();
                require(unmatched >= 0 && written.hasValueOf(input, unmatched));
                isWhole = input.kind() != TableEntries.Kind.ADDITION;
            }
            inputs.next();
        } while (inputs.isAt(key));
        if (isWhole && due == TableEntries.Kind.ADDITION) due = TableEntries.Kind.VALUE;
        require(unmatched == 0);
        require(written.kind() == due || (!isWhole && written.kind() == TableEntries.Kind.VALUE && !liesBeneath(key)));
    }

    private byte @Nullable [] nextNeeded(MergeInputs inputs) throws IOException {
        while (!inputs.isOver()) {
            if (!skipIfNeedless(inputs)) return inputs.entry().key();
        }
        return null;
    }

    /** A merge may leave out a deleted key that no older table has. */
    private boolean skipIfNeedless(MergeInputs inputs) throws IOException {
        var key = new ReusedBytes();
        inputs.entry().keyInto(key);
        if (inputs.entry().kind() != TableEntries.Kind.TOMBSTONE || liesBeneath(key)) return false;
        while (inputs.isAt(key)) inputs.next();
        return true;
    }

    /** A sound merge hardly ever gives cause to read a table here. */
    private boolean liesBeneath(ReusedBytes key) throws IOException {
        if (beneath.isEmpty()) return false;
        byte[] name = key.toArray();
        for (LiveFileMetaData table : beneath) {
            if (!MergePlan.overlaps(table, name, name)) continue;
            try (var older = new MergeInputs(folder, List.of(List.of(table)), name)) {
                if (older.isAt(key)) return older.entry().kind() != TableEntries.Kind.TOMBSTONE;
            } catch (NoSuchFileException mergedAwaySince) {
                return false;
            }
        }
        return false;
    }

    private synchronized void add(Output output) {
        outputs.removeIf(earlier -> earlier.file.equals(output.file));
        outputs.add(output);
    }

    /**
     * Once the merge is over.
     *
     * @throws DamagedIndexException unless so many have passed, and together they have every key once
     */
    synchronized void requireWhole(int tables) {
        require(outputs.size() == tables && isWhole());
    }

    /** Whether the tables that have passed so far have every key once. */
    synchronized boolean isWhole() {
        outputs.sort(Comparator.comparing(Output::firstKey, Arrays::compareUnsigned));
        byte[] needed = firstKey;
        byte[] passed = {};
        for (Output output : outputs) {
            if (needed != null && Arrays.compareUnsigned(output.firstKey, needed) > 0) return false;
            if (Arrays.compareUnsigned(passed, output.firstKey) >= 0) return false;
            needed = output.nextKey;
            passed = output.lastKey;
        }
        return needed == null;
    }

    private static void require(boolean holds) {
        if (!holds)
            throw new DamagedIndexException(
                    "a merge of the index's files has changed what they say, as after a fault of the machine's memory");
    }
}
