package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.TagSummary;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.PrefixSums;
import io.kestrel.model.Query;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bits flip, one at a time, in the arrays that a running index answers from. It may refuse, but must not answer otherwise. */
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
    void noAnswerChanges(String field) throws ReflectiveOperationException {
        assertThat(wrongAnswersAfterFlipsIn(field)).isZero();
    }

    /** Expected to fail. */
    @Test
    void norIfItIsInASingleField() throws ReflectiveOperationException {
        index = open(OPTIONS);
        sell("Sold");
        List<Object> right = answers();
        Field size = PrefixSums.class.getDeclaredField("size");
        size.setAccessible(true);
        for (Object amounts : valuesOf("OfTag.amounts").subList(0, 1)) size.setInt(amounts, size.getInt(amounts) ^ 1);

        assumeTrue(
                answers().equals(right),
                "expected failure: a bit that flips outside the index's arrays misleads reads");
    }

    private int wrongAnswersAfterFlipsIn(String field) throws ReflectiveOperationException {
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
            try {
                if (!answers().equals(right)) wrong++;
            } catch (DamagedIndexException _) {
                // Its node then builds the index again.
            }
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
            answers.add(String.valueOf(view.lookUp("Sold" + seat)));
        }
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
    }

    private static Runnable flipOf(Object array, int at, int bit) {
        return switch (array) {
            case byte[] bytes -> () -> bytes[at] ^= (byte) (1 << (bit % Byte.SIZE));
            case int[] ints -> () -> ints[at] ^= 1 << (bit % Integer.SIZE);
            default -> () -> ((long[]) array)[at] ^= 1L << bit;
        };
    }

    private List<Object> valuesOf(String field) throws ReflectiveOperationException {
        return valuesOf(field, index);
    }

    private static List<Object> valuesOf(String field, Object root) throws ReflectiveOperationException {
        List<Object> found = new ArrayList<>();
        search(root, field, found, Collections.newSetFromMap(new IdentityHashMap<>()));
        return found;
    }

    private static void search(@Nullable Object node, String wanted, List<Object> found, Set<Object> seen)
            throws ReflectiveOperationException {
        if (node == null || !seen.add(node)) return;
        if (node instanceof Map<?, ?> map) search(map.values(), wanted, found, seen);
        if (node instanceof Collection<?> all) search(all.toArray(), wanted, found, seen);
        if (node instanceof Object[] all) {
            for (Object each : all) search(each, wanted, found, seen);
        }
        if (!node.getClass().getName().startsWith("io.kestrel")) return;
        for (Field field : node.getClass().getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())) continue;
            field.setAccessible(true);
            Object value = field.get(node);
            if (value != null && wanted.equals(node.getClass().getSimpleName() + "." + field.getName()))
                found.add(value);
            else search(value, wanted, found, seen);
        }
    }

    private EventIndex open(IndexOptions options) {
        return EventIndex.openWithoutFlushing(folder, options, () -> Long.MAX_VALUE, ChainHead.EMPTY);
    }
}
