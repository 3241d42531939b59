package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each start takes a real index as some earlier start left it, so that histories fork at equal positions, and puts beside it a
 * saved filter that may be of another time or history, torn or damaged. Every seat must still count as sold.
 */
@Tag("slow")
class SavedTagFilterFuzzTest {
    private static final long ALL = Long.MAX_VALUE;
    private static final int STARTS = 150;
    private static final int IMAGES_KEPT = 6;
    private static final int SEATS_PER_SALE = 4;
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));

    /** @param seats those sold in its history, in order, of which the index may lack the last few */
    private record Image(Path folder, List<String> seats) {}

    @TempDir
    Path root;

    private final SplittableRandom random = new SplittableRandom(Long.getLong("kestrel.seed", 1));
    private final List<Image> images = new ArrayList<>();
    private int believed;

    @Test
    void noSavedFilterHidesASeatThatWasSold() throws IOException {
        images.add(new Image(Files.createDirectory(root.resolve("empty")), List.of()));
        for (int start = 0; start < STARTS; start++) {
            Image from = random.nextBoolean() ? images.getLast() : anyImage();
            Path folder = copyOf(from.folder(), root.resolve("index-" + start));
            Files.write(folder.resolve("tag-filter"), perhapsDamaged(savedFilter(from)));
            images.add(new Image(folder, run(folder, from.seats())));
            if (images.size() > IMAGES_KEPT) Disk.deleteTree(images.remove(1).folder());
        }
        assertThat(believed).as("starts that believed the saved filter").isGreaterThan(STARTS / 10);
    }

    private byte[] perhapsDamaged(byte[] own) throws IOException {
        byte[] other = savedFilter(anyImage());
        int at = random.nextInt(own.length + 1);
        byte[] changed = own.clone();
        switch (random.nextInt(10)) {
            case 0, 1 -> changed = other;
            case 2 -> changed = Arrays.copyOf(own, at);
            case 3 -> Arrays.fill(changed, at, Math.min(at + 64, own.length), (byte) 0);
            case 4 -> System.arraycopy(other, 0, changed, 0, Math.min(at, other.length));
            case 5 -> {
                if (at < own.length) changed[at] ^= (byte) (1 << random.nextInt(8));
            }
            default -> {}
        }
        return changed;
    }

    private List<String> run(Path folder, List<String> earlier) {
        IndexOptions options =
                random.nextInt(10) > 0 ? OPTIONS : OPTIONS.withMostTagFilterBytes(8L << random.nextInt(7));
        EventIndex index = EventIndex.openWithoutFlushing(folder, options, () -> ALL, ChainHead.EMPTY);
        try {
            var seats = new ArrayList<>(earlier.subList(0, (int) index.head().position()));
            index.flusher().loadTermBloomFilter(1);
            if (!seats.isEmpty() && filterIsComplete(index)) believed++;
            requireSold(index, seats);
            for (int step = random.nextInt(6); step > 0; step--) {
                if (random.nextBoolean()) index.flusher().loadTermBloomFilter(1 << random.nextInt(14));
                if (random.nextInt(5) == 0) index.flusher().sweepSome(() -> true, index.database()::ingest);
                sell(index, seats);
                if (random.nextInt(4) == 0) {
                    failToFlush(index);
                    if (random.nextBoolean()) break;
                }
                assertThat(index.flusher().flushOne(random)).isTrue();
                requireSold(index, seats);
            }
            return seats;
        } finally {
            index.close(false);
        }
    }

    private void sell(EventIndex index, List<String> seats) {
        List<String> sold =
                random.longs(SEATS_PER_SALE).mapToObj(n -> "seat:" + n).toList();
        List<Event> events = sold.stream().map(seat -> Event.of("Sold", seat)).toList();
        seats.addAll(sold);
        var sale = EncodedAppend.of("sale-" + seats.size(), events);
        index.add(Batch.seal(index.head(), 1, RandomTraffic.START_MILLIS + seats.size(), List.of(sale), List.of()));
    }

    private void failToFlush(EventIndex index) {
        index.flusher().flushOne(random, files -> {
            if (random.nextBoolean()) index.database().ingest(files);
            throw new UncheckedIOException(new IOException("simulated"));
        });
    }

    private static void requireSold(EventIndex index, List<String> seats) {
        for (String seat : seats)
            assertThat(index.view().count(Query.tagged(seat), 0, ALL)).as(seat).isOne();
    }

    private static boolean filterIsComplete(EventIndex index) {
        return IntStream.range(0, 10).anyMatch(n -> {
            try {
                return index.view().withoutFileReads().count(Query.tagged("new:" + n), 0, ALL) == 0;
            } catch (OutOfTimeException _) {
                return false;
            }
        });
    }

    private Image anyImage() {
        return images.get(random.nextInt(images.size()));
    }

    private static byte[] savedFilter(Image image) throws IOException {
        Path file = image.folder().resolve("tag-filter");
        return Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    }

    private static Path copyOf(Path folder, Path target) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList()) Files.copy(file, target.resolve(folder.relativize(file)));
        }
        return target;
    }
}
