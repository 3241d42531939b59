package io.kestrel.log.segment;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Quarantine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A segment in a log's folder {@code damaged}, or a part of one.
 *
 * @param startOffset where in that segment its bytes lay
 */
public record SetAsideFile(Path path, long startOffset) {
    private static final Pattern NAME = Pattern.compile("\\d+-\\d+\\.log(?:\\.at-(\\d{1,18}))?\\.\\d+");

    public static Optional<SetAsideFile> named(Path path) {
        Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
        if (!name.matches()) return Optional.empty();
        return Optional.of(new SetAsideFile(path, name.group(1) == null ? 0 : Long.parseLong(name.group(1))));
    }

    public static List<SetAsideFile> allOf(Path logFolder) throws IOException {
        return new Quarantine(logFolder)
                .files().stream().flatMap(file -> named(file).stream()).toList();
    }

    /** Gives {@code reader} each intact batch, in order. Returns what is wrong with the rest. */
    public List<String> read(Consumer<Batch> reader) throws IOException {
        List<String> problems = new ArrayList<>();
        try (var in = new Shifted(SegmentReader.of(path, _ -> {}), startOffset)) {
            for (long at = startOffset, next; at < in.size(); at = next) {
                RecordHeader header = HeaderSearch.headerAt(in, at);
                next = header == null ? nextRecordAfterDamage(at, in) : at + header.recordBytes();
                LogRecord record = header == null
                        ? null
                        : LogRecord.verifiedWithItsHash(
                                header, in.bytesAt(at + header.headerBytes(), header.payloadBytes()));
                if (record != null && record.batch() instanceof Batch batch) reader.accept(batch);
                if (record == null && !isUnusedFrom(at, in))
                    problems.add(
                            "%s is damaged from byte %d to %d".formatted(path, at - startOffset, next - startOffset));
            }
        }
        return problems;
    }

    private static long nextRecordAfterDamage(long at, SegmentReader in) throws IOException {
        long end = HeaderSearch.endByItsChecksum(at, in);
        if (end > at) return end;
        HeaderSearch.PastEvents past = HeaderSearch.pastEvents(at, in);
        if (past.endsTheRecord()) return past.offset();
        HeaderSearch.Test any = (_, _) -> true;
        NavigableSet<Long> found = HeaderSearch.from(past.offset(), in, any, (_, _) -> false, any);
        return found.isEmpty() ? in.size() : found.first();
    }

    /** A segment may end in zeros. */
    private static boolean isUnusedFrom(long offset, SegmentReader in) throws IOException {
        for (long at = offset; at < in.size(); at += BadSectors.BYTES) {
            int length = (int) Math.min(BadSectors.BYTES, in.size() - at);
            if (!Arrays.equals(in.bytesAt(at, length), new byte[length])) return false;
        }
        return true;
    }

    /** A header's checksum covers its offset in the whole segment. */
    private record Shifted(SegmentReader part, long by) implements SegmentReader {
        @Override
        public long size() {
            return by + part.size();
        }

        @Override
        public NavigableSet<Long> badSectors() {
            return part.badSectors();
        }

        @Override
        public @Nullable RecordHeader headerAt(long offset) throws IOException {
            return RecordHeader.read(this::bytesAt, offset);
        }

        @Override
        public byte @Nullable [] bytesAt(long offset, int length) throws IOException {
            return part.bytesAt(offset - by, length);
        }

        @Override
        public void close() throws IOException {
            part.close();
        }
    }
}
