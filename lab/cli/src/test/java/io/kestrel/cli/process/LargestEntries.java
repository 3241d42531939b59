package io.kestrel.cli.process;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the most that a log may hold. */
final class LargestEntries {
    private LargestEntries() {}

    /** Those of an append whose batch has about 11 MB. */
    private static List<Event> events() {
        Map<String, String> metadata = IntStream.range(0, Limits.METADATA_ENTRIES)
                .boxed()
                .collect(Collectors.toMap(name -> "m" + name, _ -> ""));
        return IntStream.range(0, Limits.EVENTS_PER_APPEND)
                .mapToObj(event -> IntStream.range(0, Limits.TAGS_PER_EVENT)
                        .mapToObj(tag -> event % 1_000 + ":" + tag)
                        .toList())
                .map(tags -> Event.of("T", tags, Data.wrap(new byte[270])).withMetadata(metadata))
                .toList();
    }

    /** And one more that is stored in a fraction of its size. */
    static void writeAppends(SegmentLog log, int count) {
        List<Event> events = events();
        for (int append = 0; append < count; append++)
            write(log, List.of(EncodedAppend.of("large-" + append, events)), List.of());
        write(log, List.of(EncodedAppend.of("compressed", events)), List.of(), EntryFormat.COMPRESSED_BATCHES);
    }

    /** About 1.7 MB each, which the smallest heap does not count as large. Their tags are slow to index. */
    static void writeNearlyLargeAppends(SegmentLog log, int count) {
        for (int append = 0; append < count; append++) {
            String key = "append-" + append;
            List<Event> events = IntStream.range(0, 1_000)
                    .mapToObj(event -> IntStream.range(0, 16)
                            .mapToObj(tag -> key + ":" + event + ":" + tag)
                            .toList())
                    .map(tags -> Event.of("T", tags, Data.wrap(new byte[1_350])))
                    .toList();
            write(log, List.of(EncodedAppend.of(key, events)), List.of());
        }
    }

    /** About 19 MB each. Earlier builds committed such groups. */
    static void writeGroupsOfLongKeys(SegmentLog log, int count) {
        Event event = Event.of("T").withData(Data.wrap(new byte[830]));
        for (int group = 0; group < count; group++) {
            List<EncodedAppend> members = IntStream.range(
                            group * Limits.EVENTS_PER_APPEND, (group + 1) * Limits.EVENTS_PER_APPEND)
                    .mapToObj(member -> EncodedAppend.of("%01024d".formatted(member), List.of(event)))
                    .toList();
            write(log, members, List.of());
        }
    }

    /** About 60 MB. */
    static void writeOneLargerThanASmallHeap(SegmentLog log) {
        Event filler = Event.of("T").withData(Data.wrap(new byte[1_000_000]));
        List<EncodedAppend> members = IntStream.rangeClosed(0, 60)
                .mapToObj(
                        member -> EncodedAppend.of("huge-" + member, List.of(member == 0 ? Event.of("Huge") : filler)))
                .toList();
        write(log, members, List.of());
    }

    /** To the only voter of a cluster that has not started. */
    static void giveHistory(LocalCluster cluster, Consumer<SegmentLog> history) {
        LocalNode voter = cluster.voters().getFirst();
        var past = new Past(
                cluster.name(), Map.of(voter.id(), voter.spec().advertisedPeer()), OnSalePlan.scaled(0.01, 1), 16);
        past.writeEvents(voter.dataDir(), 1, _ -> {});
        try (SegmentLog log = SegmentLog.open(voter.dataDir().resolve("log"), LogOptions.defaults())) {
            history.accept(log);
        }
        past.assign(voter.dataDir(), voter.id());
    }

    /** Uncompressed, since only then is it so large. */
    static void write(SegmentLog log, List<EncodedAppend> appends, List<ControlRecord> records) {
        write(log, appends, records, EntryFormat.COMPRESSED_BATCHES - 1);
    }

    private static void write(SegmentLog log, List<EncodedAppend> appends, List<ControlRecord> records, int format) {
        long term = Math.max(1, log.termAt(log.lastIndex()));
        Batch batch = Batch.seal(log.head(), term, log.head().timestampMillis(), appends, records, format);
        log.append(List.of(new LogEntry(log.lastIndex() + 1, term, LogEntry.Kind.BATCH, batch.bytes())));
    }
}
