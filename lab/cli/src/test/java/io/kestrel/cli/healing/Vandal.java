package io.kestrel.cli.healing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchWriter;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Does to a node's files what bad disks and careless people do. */
record Vandal(LocalNode node) {
    List<Path> segments() {
        return files("log", ".log");
    }

    List<Path> files(String folder, String suffix) {
        try (Stream<Path> all = Files.list(node.dataDir().resolve(folder))) {
            return all.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void flipBit(Path file, long offset) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            var one = ByteBuffer.allocate(1);
            channel.read(one, offset);
            channel.write(ByteBuffer.wrap(new byte[] {(byte) (one.get(0) ^ 4)}), offset);
        }
    }

    static void truncate(Path file, long size) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(size);
        }
    }

    /** Flips a bit in the stored copy of the event whose data is {@code text}. */
    void spoil(String text) throws IOException {
        for (Path segment : segments()) {
            int at = Files.readString(segment, StandardCharsets.ISO_8859_1).indexOf(text);
            if (at < 0) continue;
            flipBit(segment, at);
            return;
        }
        throw new AssertionError(node.id() + " has not stored " + text);
    }

    /** Gives the stopped node another history from {@code position} on, with the same terms, sizes and good checksums. */
    void forgeFrom(long position) {
        try (var log = SegmentLog.open(node.dataDir().resolve("log"), LogOptions.tiny())) {
            long keep = 0;
            while (log.chainAt(keep + 1).position() < position) keep++;
            List<LogEntry> originals = LongStream.rangeClosed(keep + 1, log.lastIndex())
                    .mapToObj(log::entry)
                    .toList();
            log.truncateAfter(keep);
            for (LogEntry entry : originals) log.append(List.of(forged(entry, log.head())));
        }
    }

    /** Leaves on the stopped node what a leader does that dies before it has sent its last batch to anyone. */
    void appendUncommitted(String text) {
        try (var log = SegmentLog.open(node.dataDir().resolve("log"), LogOptions.tiny())) {
            long term = log.termAt(log.lastIndex());
            var append = EncodedAppend.of(text, List.of(Event.of("Sold").withData(text)));
            Batch batch = Batch.seal(log.head(), term, 0, List.of(append));
            log.append(List.of(new LogEntry(log.lastIndex() + 1, term, LogEntry.Kind.BATCH, batch.bytes())));
        }
    }

    private static LogEntry forged(LogEntry entry, ChainHead chain) {
        if (entry.kind() != LogEntry.Kind.BATCH) return entry;
        Batch real = Batch.parse(entry.payload());
        Event event = real.event(real.firstPosition()).event();
        var append = EncodedAppend.of(
                "key-" + real.firstPosition(),
                List.of(event.withData(event.data().asText().replace("sale", "fake"))));
        // With a salt where the real one has one, or segments would end elsewhere.
        var writer = new BatchWriter(new SplittableRandom(entry.index()));
        append.addTo(writer);
        Batch fake = writer.seal(chain, real.term(), real.timestampMillis(), EntryFormat.ofBatch(real.bytes()));
        assertThat(fake.bytes()).hasSameSizeAs(real.bytes());
        return new LogEntry(entry.index(), entry.term(), entry.kind(), fake.bytes());
    }
}
