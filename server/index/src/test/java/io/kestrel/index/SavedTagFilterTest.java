package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start believes the saved filter of tags only if it lacks none. One that did would let a seat be sold twice. */
class SavedTagFilterTest {
    private static final long ALL = Long.MAX_VALUE;
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));

    @TempDir
    Path folder;

    private final Random random = new Random(1);
    private final Shop shop = new Shop("seat:");

    @Test
    void afterACrashTheFilterIsBackWithoutReadingTheTags() {
        for (int start = 0; start < 3; start++) {
            shop.sellAndCrash(2);
            assertThat(shop.restartFindsTheFilter()).isTrue();
        }
    }

    @Test
    void soItIsIfTheCrashComesJustBeforeOrAfterAnIngestion() {
        shop.sellAndCrash(1);
        for (boolean takesEffect : List.of(true, false)) {
            EventIndex index = shop.open(OPTIONS);
            index.flusher().loadTermBloomFilter(1);
            List<String> seats = shop.add(index);
            index.flusher().flushOne(random, files -> {
                if (takesEffect) index.database().ingest(files);
                throw new UncheckedIOException(new IOException("simulated"));
            });
            index.close(false);
            if (!takesEffect) shop.sold.removeAll(seats);

            assertThat(shop.restartFindsTheFilter()).isTrue();
        }
    }

    @Test
    void aFileWithAnyByteChangedOrCutAnywhereIsNotBelieved() throws IOException {
        shop.sellAndCrash(3);
        byte[] sound = saved();
        for (int at = 0; at < sound.length; at++) {
            byte[] changed = sound.clone();
            changed[at] ^= (byte) (1 << random.nextInt(8));
            Files.write(file(), changed);
            assertThat(shop.restartFindsTheFilter()).as("byte %d changed", at).isFalse();
            Files.write(file(), Arrays.copyOf(sound, at));
            assertThat(shop.restartFindsTheFilter()).as("cut at %d", at).isFalse();
        }
    }

    @Test
    void aFileThatLacksOneWholeFlushIsNotBelieved() throws IOException {
        shop.sellAndCrash(1);
        byte[] first = saved();
        shop.sellAndCrash(1);
        int third = saved().length;
        shop.sellAndCrash(1);
        byte[] all = saved();
        Files.write(
                file(),
                ByteBuffer.allocate(first.length + all.length - third)
                        .put(first)
                        .put(all, third, all.length - third)
                        .array());

        assertThat(shop.restartFindsTheFilter()).isFalse();
    }

    /** An earlier release adds to the index and leaves the file behind. */
    @Test
    void aFileThatIsOlderThanTheIndexIsMadeAnew() throws IOException {
        shop.sellAndCrash(1);
        byte[] old = saved();
        shop.sellAndCrash(1);
        Files.write(file(), old);

        assertThat(shop.restartFindsTheFilter()).isFalse();
        assertThat(shop.restartFindsTheFilter()).isTrue();
    }

    @Test
    void theFileOfAnotherHistoryOfTheSameLengthIsNotBelieved() {
        shop.sellAndCrash(2);
        new Shop("place:").sellAndCrash(2);

        assertThat(shop.restartFindsTheFilter()).isFalse();
    }

    @Test
    void anIndexThatWasRolledBackMayUseALaterFileAndGoAnotherWay() {
        shop.sellAndCrash(4);
        var earlier = new Shop("seat:");
        earlier.filterFile = folder.resolve("elsewhere");
        earlier.sellAndCrash(2);
        earlier.filterFile = file();
        assertThat(earlier.restartFindsTheFilter()).isTrue();

        earlier.prefix = "place:";
        earlier.sellAndCrash(2);
        assertThat(earlier.restartFindsTheFilter()).isTrue();
    }

    /** A small filter leaves out many hashes, which a larger one would need. */
    @Test
    void theFileOfAFilterOfAnotherSizeIsNotBelieved() {
        EventIndex index = shop.open(OPTIONS.withMostTagFilterBytes(80));
        for (int flush = 0; flush < 15; flush++) shop.sell(index);
        index.close(false);
        assertThat(file()).exists();

        assertThat(shop.restartFindsTheFilter()).isFalse();
    }

    @Test
    void aFilterThatIsHalfLoadedIsNotBelievedAndOneThatFlushesOvertookIs() throws IOException {
        shop.sellAndCrash(3);
        for (boolean finishes : List.of(false, true)) {
            Files.delete(file());
            EventIndex index = shop.open(OPTIONS);
            for (int flush = 0; flush < 2; flush++) {
                index.flusher().loadTermBloomFilter(2);
                shop.sell(index);
            }
            if (finishes) index.flusher().loadTermBloomFilter(1000);
            index.close(false);

            assertThat(shop.restartFindsTheFilter()).isEqualTo(finishes);
        }
    }

    @Test
    void afterAWriteHasFailedFlushesGoOnAndTheFileIsNotBelieved() throws IOException {
        EventIndex index = shop.open(OPTIONS);
        shop.sell(index);
        Path away = Files.move(file(), folder.resolve("away"));
        shop.sell(index);
        Files.move(away, file());
        shop.sell(index);
        index.close(false);

        assertThat(shop.restartFindsTheFilter()).isFalse();
    }

    /** Bits that were left from the file that was not believed would keep some hashes out of the new one. */
    @Test
    void aFileThatIsMadeAnewOwesNothingToTheOldOne() throws IOException {
        IndexOptions crowded = OPTIONS.withMostTagFilterBytes(1600);
        try (EventIndex index = shop.open(crowded)) {
            for (int flush = 0; flush < 190; flush++) shop.sell(index);
        }
        Files.write(file(), Arrays.copyOf(saved(), saved().length - 1));

        assertThat(shop.findsTheFilter(shop.open(crowded))).isFalse();
        assertThat(shop.findsTheFilter(shop.open(crowded))).isTrue();
    }

    @Test
    void aFlushThatIsTriedAgainIsSavedOnce() throws IOException {
        EventIndex index = shop.open(OPTIONS);
        shop.add(index);
        Consumer<List<String>> failing = _ -> {
            throw new UncheckedIOException(new IOException("simulated"));
        };
        index.flusher().flushOne(random, failing);
        byte[] once = saved();
        index.flusher().flushOne(random, failing);
        assertThat(index.flusher().flushOne(random)).isTrue();
        index.close(false);

        assertThat(saved()).isEqualTo(once);
        assertThat(shop.restartFindsTheFilter()).isTrue();
    }

    /** The file's header would give away only a change to the hash of a name as long as its probe. */
    @Test
    void theHashOfANameOfAnyLengthIsThatOfTheSavedFiles() {
        byte[] name = new byte[300];
        random.nextBytes(name);
        long all = 0;
        for (int length = 0; length <= name.length; length++) all = 31 * all + Hashing.of(7, name, 0, length);

        assertThat(all)
                .as("another hash needs another format in TermFilterLog.PROBE")
                .isEqualTo(-5022839371268421145L);
    }

    @Test
    void aFilterThatHasGivenUpLeavesNoFile() {
        EventIndex index = shop.open(OPTIONS.withMostTagFilterBytes(8));
        for (int flush = 0; flush < 20; flush++) shop.sell(index);
        index.close(false);

        assertThat(file()).doesNotExist();
    }

    @Test
    void aRealIndexKeepsItInItsFolderAndACheckpointDoesNotTakeItAlong() throws IOException {
        Path real = folder.resolve("index");
        try (var index = EventIndex.openWithoutFlushing(real, OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            for (int flush = 0; flush < 3; flush++) shop.sell(index);
            assertThat(index.checkpointTo(folder.resolve("copy"))).isNotNull();
        }

        assertThat(shop.findsTheFilter(EventIndex.openWithoutFlushing(real, OPTIONS, () -> ALL, ChainHead.EMPTY)))
                .isTrue();
        EventIndex.replace(real, folder.resolve("copy"));
        assertThat(shop.findsTheFilter(EventIndex.openWithoutFlushing(real, OPTIONS, () -> ALL, ChainHead.EMPTY)))
                .isFalse();
    }

    private Path file() {
        return folder.resolve("tag-filter");
    }

    private byte[] saved() throws IOException {
        return Files.readAllBytes(file());
    }

    /** One log and its index, which sells each seat once. */
    private final class Shop {
        final SimulatedFiles files = new SimulatedFiles();
        final History history = new History(ChainHead.EMPTY);
        final List<String> sold = new ArrayList<>();
        String prefix;

        @Nullable
        Path filterFile;

        Shop(String prefix) {
            this.prefix = prefix;
        }

        EventIndex open(IndexOptions options) {
            IndexStore store = files.open(options);
            var withFile = (IndexStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {IndexStore.class}, (_, method, arguments) -> {
                        if (!method.getName().equals("termFilterFile")) return method.invoke(store, arguments);
                        return filterFile == null ? file() : filterFile;
                    });
            return EventIndex.openWithoutFlushing(withFile, options, () -> ALL, ChainHead.EMPTY);
        }

        List<String> add(EventIndex index) {
            List<String> seats = IntStream.range(0, 5)
                    .mapToObj(n -> prefix + (sold.size() + n))
                    .toList();
            index.add(history.append(
                    "sale-" + sold.size(),
                    seats.stream().map(seat -> Event.of("Sold", seat)).toArray(Event[]::new)));
            sold.addAll(seats);
            return seats;
        }

        void sell(EventIndex index) {
            add(index);
            assertThat(index.flusher().flushOne(random)).isTrue();
        }

        void sellAndCrash(int flushes) {
            EventIndex index = open(OPTIONS);
            for (int flush = 0; flush < flushes; flush++) sell(index);
            index.close(false);
        }

        boolean restartFindsTheFilter() {
            return findsTheFilter(open(OPTIONS));
        }

        /** Whether reading one tag at most made the filter complete. Either way, every seat must then count as sold. */
        boolean findsTheFilter(EventIndex index) {
            try (index) {
                index.flusher().loadTermBloomFilter(1);
                boolean found = knowsNewTags(index);
                index.flusher().loadTermBloomFilter(1000);
                assertThat(knowsNewTags(index)).isTrue();
                for (String seat : sold)
                    assertThat(index.view().count(Query.tagged(seat), 0, ALL))
                            .as(seat)
                            .isOne();
                return found;
            }
        }

        /** Several, since the filter may take any one for known. */
        private static boolean knowsNewTags(EventIndex index) {
            return IntStream.range(0, 10).anyMatch(n -> {
                try {
                    return index.view().withoutFileReads().count(Query.tagged("new:" + n), 0, ALL) == 0;
                } catch (OutOfTimeException _) {
                    return false;
                }
            });
        }
    }
}
