package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.index.api.TagSummary;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.lang.reflect.Array;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits flip, one at a time, in what a running index answers from. It may refuse, but must not answer otherwise. */
class FlippedMemoryTest {
    private static final IndexOptions OPTIONS =
            IndexOptions.TINY.withMemoryBytes(256 << 10).withFlushAge(Duration.ofDays(1));
    private static final int SEATS = 70;

    private final History history = new History(ChainHead.EMPTY);
    private final SplittableRandom random = new SplittableRandom(1);
    private EventIndex index;

    @TempDir
    Path folder;

    @BeforeEach
    void flushSomeSales() {
        index = open(OPTIONS);
        sell("Held");
        index.close();
    }

    @AfterEach
    void close() {
        index.close(false);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NameTable.slots",
                "NameTable.bytes",
                "NameTable.bounds",
                "PostingLists.lists",
                "PostingLists.pool",
                "Memtable.keyRanges",
                "ClosedKey.value",
                "Change.value",
                "RowChanges.byName key",
                "PrefixSums.rows",
                "TypeCounts.counts",
                "Shard.ring",
                "RunPartition.filter",
                "RunPartition.fences",
                "RunPartition.blocks",
                "PageSet.pages",
                "PostingBlock.postings",
                "PostingBlock.earlier"
            })
    void noAnswerChanges(String field) {
        assertThat(wrongAnswersAfterFlipsIn(field)).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PrefixSums.size",
                "OfTag.packedCode",
                "Memtable.after",
                "Memtable.newestKeyTime",
                "Layers.flushedThrough",
                "IndexHead.closedKeys",
                "EventIndex.originPosition",
                "TypeCodes.asked value"
            })
    void norIfItIsInASingleField(String field) {
        index = open(OPTIONS);
        sell("Sold");
        List<Object> right = answers();
        List<Cell> cells = cellsOf(field, index);
        assertThat(cells).isNotEmpty();

        for (Cell cell : cells.subList(0, Math.min(4, cells.size()))) {
            Object sound = Objects.requireNonNull(cell.get());
            for (int bit : List.of(0, 1, 2, 6, 7, 40)) {
                if (sound instanceof Integer number) cell.setter().accept(number ^ (1 << bit));
                else cell.setter().accept((Long) sound ^ (1L << bit));
                assertThat(misleads(right)).as("bit %d", bit).isFalse();
                cell.setter().accept(sound);
            }
        }
        assertThat(answers()).isEqualTo(right);
    }

    @Test
    void norInAViewThatIsKept() {
        index = open(OPTIONS);
        sell("Sold");
        IndexView[] kept = {index.view()};
        Cell position = cellsOf("ChainHead.position", kept).getFirst();

        position.setter().accept(kept[0].head() ^ Long.highestOneBit(kept[0].head()));

        assertThatThrownBy(() -> kept[0].count(Query.tagged("seat:1"), 0, Long.MAX_VALUE))
                .isInstanceOf(DamagedIndexException.class);
    }

    private boolean misleads(List<Object> right) {
        try {
            return !answers().equals(right);
        } catch (DamagedIndexException _) {
            // Its node then builds the index again.
            return false;
        }
    }

    private int wrongAnswersAfterFlipsIn(String field) {
        index = open(OPTIONS);
        // Until the runs are loaded, their pages are cached.
        if (!field.startsWith("PageSet")) index.summaries().settle();
        sell("Sold");
        List<Object> right = answers();
        List<Object> arrays = valuesOf(field);
        List<Runnable> flips = new ArrayList<>();
        for (Object array : arrays) {
            int[] used = IntStream.range(0, Array.getLength(array))
                    .filter(at -> Array.getLong(array, at) != 0)
                    .toArray();
            for (int flip = 0; used.length > 0 && flip <= 300 / arrays.size(); flip++)
                flips.add(flipOf(array, used[random.nextInt(used.length)], random.nextInt(Long.SIZE)));
        }
        assertThat(flips).isNotEmpty();

        List<Object> cachedSummaries = field.startsWith("Shard") ? List.of() : valuesOf("BucketCache.shards");
        int wrong = 0;
        for (Runnable flip : flips) {
            for (Object slots : valuesOf("Shard.slots", cachedSummaries)) Arrays.fill((long[]) slots, 0);
            flip.run();
            if (misleads(right)) wrong++;
            // The cache of summaries has replaced what was flipped.
            if (!field.startsWith("Shard") && !field.startsWith("PageSet")) flip.run();
        }
        return wrong;
    }

    private List<Object> answers() {
        IndexView view = index.view();
        List<Object> answers = new ArrayList<>();
        for (int seat = 0; seat < SEATS; seat++) {
            String tag = "seat:" + seat;
            answers.add(view.count(Query.tagged(tag), 0, Long.MAX_VALUE));
            answers.add(view.count(Query.typeAndTags("Sold", tag), 0, Long.MAX_VALUE));
            answers.add(Arrays.toString(view.find(Query.tagged(tag), 0, Long.MAX_VALUE, true, 2)));
            answers.add(Arrays.toString(view.find(Query.tagged(tag, "show"), 0, Long.MAX_VALUE, false, 9)));
            answers.add(view.sum(tag, List.of(), 0, Long.MAX_VALUE));
            answers.add(view.sum(tag, List.of("Sold"), 0, Long.MAX_VALUE));
            answers.add(String.valueOf(view.lookUp("Sold" + seat)));
        }
        for (String type : List.of("Held", "Sold")) {
            answers.add(String.valueOf(view.lookUp(timedKey(type))));
            answers.add(String.valueOf(view.lookUp("closed-" + type)));
        }
        for (String from : List.of("", "Sold0", "Sold1", "Sold2")) {
            for (Row row : view.rows(bytes(from), bytes("z"), 9))
                answers.add(Arrays.toString(row.key()) + Arrays.toString(row.value()));
        }
        answers.add(List.of(view.head(), view.end().closedKeys()));
        var show = new TagSummary();
        view.summarize("show".getBytes(StandardCharsets.UTF_8), 0, 4, show);
        for (int row = 0; row < show.size(); row++) answers.add(show.count(row));
        return answers;
    }

    private void sell(String type) {
        for (int seat = 0; seat < SEATS; seat++) {
            String tag = "seat:" + seat;
            index.add(history.append(type + seat, Event.of(type, tag, "show").withAmount(tag, 5)));
        }
        index.add(history.append(timedKey(type), Event.of(type)));
        List<ControlRecord> records = new ArrayList<>();
        records.add(new ControlRecord.KeyClosed("closed-" + type, new Declined(new Abandoned(), Position.of(7), true)));
        for (int row = 0; row < 3; row++) records.add(new ControlRecord.RowSet(bytes(type + row), bytes("due")));
        records.add(new ControlRecord.RowSet(bytes(type.repeat(50)), bytes("due")));
        index.add(history.commit(Map.of(), records));
    }

    private static String timedKey(String type) {
        return (type.equals("Held") ? "018fffff-0000" : "018fffff-ffff") + "-7000-8000-000000000000";
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static Runnable flipOf(Object array, int at, int bit) {
        return switch (array) {
            case byte[] bytes -> () -> bytes[at] ^= (byte) (1 << (bit % Byte.SIZE));
            case int[] ints -> () -> ints[at] ^= 1 << (bit % Integer.SIZE);
            default -> () -> ((long[]) array)[at] ^= 1L << bit;
        };
    }

    private List<Object> valuesOf(String field) {
        return valuesOf(field, index);
    }

    private static List<Object> valuesOf(String field, Object root) {
        return cellsOf(field, root).stream()
                .map(Cell::get)
                .map(Objects::requireNonNull)
                .toList();
    }

    private static List<Cell> cellsOf(String field, Object root) {
        return Cell.allIn(root).stream()
                .filter(cell -> cell.name().equals(field))
                .toList();
    }

    private EventIndex open(IndexOptions options) {
        return EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }
}
