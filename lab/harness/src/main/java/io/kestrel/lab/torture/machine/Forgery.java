package io.kestrel.lab.torture.machine;

import io.kestrel.cli.local.Folders;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.AppendKey;
import io.kestrel.log.batch.AppendPart;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.CompressedFileWriter;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * An old segment replaced by one of a history that forked where it begins. That one has good checksums and the same name,
 * size and layout, and its events have other data. It is written by the log's own code, and compressed if the real one is.
 *
 * @param genuine one batch of the real segment, which must come back
 */
public record Forgery(Path file, boolean withSidecar, String genuine) {
    private static final LogOptions NEVER_ROLLS =
            LogOptions.tiny().withPrepareBytes(0).withSegmentBytes(1 << 30);
    private static final LogOptions ROLLS_AT_ONCE = NEVER_ROLLS.withSegmentBytes(1);
    private static final int MASKS = 2_048;

    /** Another would compress to another length. */
    private static final class SameSalt implements RandomGenerator {
        private final byte[] salt;

        SameSalt(byte[] salt) {
            this.salt = salt;
        }

        @Override
        public void nextBytes(byte[] bytes) {
            System.arraycopy(salt, 0, bytes, 0, bytes.length);
        }

        @Override
        public long nextLong() {
            throw new UnsupportedOperationException("it gives only a salt");
        }
    }

    /** Empty if the log has no sound old segment with events yet. */
    public static Optional<Forgery> plant(Path dataFolder, Dice dice) {
        Path workshop = dataFolder.resolveSibling("forgery");
        try (Stream<Path> files = Files.list(dataFolder.resolve("log"))) {
            List<Path> segments = files.filter(file -> file.toString().endsWith(".log"))
                    .sorted()
                    .toList();
            if (segments.size() < Wound.WARM_SEGMENTS + 2) return Optional.empty();
            int chosen = dice.between(1, segments.size() - Wound.WARM_SEGMENTS - 1);
            Path target = segments.get(chosen);
            Files.createDirectories(workshop);
            Path before = segments.get(chosen - 1);
            for (Path file : List.of(before, sidecarOf(before), target)) {
                if (Files.exists(file)) Files.copy(file, workshop.resolve(file.getFileName()));
            }
            boolean compressed =
                    SegmentImage.of(workshop.resolve(target.getFileName())).isCompressed();
            List<Batch> replaced = forge(
                    workshop,
                    Long.parseLong(nameOf(target).substring(0, nameOf(target).indexOf('-'))));
            if (replaced.isEmpty()) return Optional.empty();

            if (compressed) compress(workshop.resolve(target.getFileName()));

            var forgery = new Forgery(
                    target, dice.percent(50), text(dice.oneOf(replaced).bytes()));
            boolean inPlace = dice.percent(50);
            put(workshop, target, inPlace);
            if (forgery.withSidecar) put(workshop, sidecarOf(target), inPlace);
            return Optional.of(forgery);
        } catch (DamagedLogException notFoundByItsNodeYet) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Folders.delete(workshop);
        }
    }

    public boolean isHealed() {
        try {
            return SegmentImage.of(file).text().contains(genuine);
        } catch (IOException beingReplaced) {
            return false;
        }
    }

    @Override
    public String toString() {
        return "the swapped segment " + nameOf(file) + (withSidecar ? " and its sidecar" : "");
    }

    /** Rewrites the folder's last segment, which begins at {@code firstIndex}. Returns the batches that it had. */
    private static List<Batch> forge(Path folder, long firstIndex) {
        List<Batch> replaced = new ArrayList<>();
        List<LogEntry> entries = new ArrayList<>();
        try (var log = SegmentLog.open(folder, ROLLS_AT_ONCE)) {
            ChainHead head = log.chainAt(firstIndex - 1);
            for (long index = firstIndex; index <= log.lastIndex(); index++) {
                LogEntry entry = log.entry(index);
                if (log.chainAt(index).position() > head.position()) {
                    replaced.add(Batch.parse(entry.payload()));
                    Batch other = altered(replaced.getLast(), head);
                    entry = new LogEntry(index, entry.term(), entry.kind(), other.bytes());
                    head = other.head();
                }
                entries.add(entry);
            }
            if (replaced.isEmpty()) return replaced;
            log.truncateAfter(firstIndex - 1);
            log.append(entries.subList(0, 1));
        }
        try (var log = SegmentLog.open(folder, NEVER_ROLLS)) {
            log.append(entries.subList(1, entries.size()));
        }
        // A segment gets its sidecar when the next one begins.
        try (var log = SegmentLog.open(folder, ROLLS_AT_ONCE)) {
            LogEntry last = entries.getLast();
            log.append(List.of(new LogEntry(last.index() + 1, last.term(), LogEntry.Kind.NO_OP, new byte[0])));
        }
        return replaced;
    }

    /**
     * In the same layout and of the same length, or every later record would move and give the forgery away. If no other data
     * compresses to that length, only its time and its hash differ.
     */
    static Batch altered(Batch batch, ChainHead after) {
        return IntStream.range(1, MASKS)
                .mapToObj(mask -> altered(batch, after, mask))
                .filter(other -> other.bytes().length == batch.bytes().length)
                .findFirst()
                .orElseGet(() -> altered(batch, after, 0));
    }

    private static Batch altered(Batch batch, ChainHead after, int mask) {
        var writer = new BatchWriter(new SameSalt(batch.salt()));
        Map<Long, List<Runnable>> partsByPosition = new HashMap<>();
        for (AppendPart part : AppendPart.values())
            batch.forEachPart(
                    part,
                    (first, last, bytes, at, length) -> partsByPosition
                            .computeIfAbsent(first, _ -> new ArrayList<>())
                            .add(() -> writer.addPart(part, bytes, at, length)));
        for (AppendKey append : AppendKey.allIn(batch)) {
            List<Event> events = LongStream.range(append.firstPosition(), append.firstPosition() + append.eventCount())
                    .mapToObj(position -> altered(batch.event(position).event(), mask))
                    .toList();
            writer.setWriter(batch.event(append.firstPosition()).writer());
            EncodedAppend.of(append.key(), events).addTo(writer);
            partsByPosition.getOrDefault(append.firstPosition(), List.of()).forEach(Runnable::run);
        }
        batch.forEachControlRecord(writer::add);
        return writer.seal(after, batch.term(), batch.timestampMillis() + 1, EntryFormat.ofBatch(batch.bytes()));
    }

    /** All data begins alike, and still does afterwards, so it compresses much as before. */
    private static Event altered(Event event, int mask) {
        byte[] data = event.data().sharedArray().clone();
        for (int at = 0; at < Math.min(data.length, Integer.BYTES); at++) data[at] ^= (byte) (mask >> (at * Byte.SIZE));
        return event.withData(Data.wrap(data));
    }

    private static void compress(Path segment) throws IOException {
        byte[] plain = Files.readAllBytes(segment);
        try (var out = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            CompressedFileWriter.write(ByteSource.of(plain), plain.length, out);
        }
    }

    /** A node that has the file open sees it at once if it is overwritten, and only later if it is renamed over. */
    private static void put(Path workshop, Path target, boolean inPlace) throws IOException {
        Path forged = workshop.resolve(target.getFileName());
        if (inPlace)
            Files.write(target, Files.readAllBytes(forged), StandardOpenOption.WRITE, StandardOpenOption.CREATE);
        else Files.move(forged, target, StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path sidecarOf(Path segment) {
        return segment.resolveSibling(nameOf(segment).replace(".log", ".offsets"));
    }

    private static String nameOf(Path file) {
        return String.valueOf(file.getFileName());
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
