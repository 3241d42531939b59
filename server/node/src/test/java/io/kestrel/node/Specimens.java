package io.kestrel.node;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.FoundingRestores;
import io.kestrel.consensus.folder.ImportMark;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.BatchBuilder;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedEvent;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.write.DataLossMarker;
import io.kestrel.model.Event;
import io.kestrel.node.tree.FollowedAt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Makes the files that a folder holds only at times, as they would be if its node had stopped just then. */
final class Specimens {
    static final Set<FileKind> OF_ANY_NODE =
            EnumSet.of(FileKind.REDO, FileKind.LOST, FileKind.SCRUB_PLACE, FileKind.DRAFT, FileKind.STAGED);
    static final Set<FileKind> OF_A_VOTER = EnumSet.of(
            FileKind.LINEAGE,
            FileKind.FOUNDING_RESTORES,
            FileKind.BEHIND_ARCHIVE,
            FileKind.RESTORED,
            FileKind.RESTORE_ID,
            FileKind.IMPORT);

    private final Path folder;
    private final Path workshop;

    /** @param folder of a node that has stopped */
    Specimens(Path folder, Path workshop) {
        this.folder = folder;
        this.workshop = workshop;
    }

    static boolean isOnlyAtTimes(FileKind kind) {
        return OF_ANY_NODE.contains(kind) || OF_A_VOTER.contains(kind) || kind == FileKind.FOLLOWED_AT;
    }

    /** The folder's file of that kind, which is put there if need be. */
    Path plant(FileKind kind) throws IOException {
        if (!isOnlyAtTimes(kind)) return kind.findIn(folder).orElseThrow();
        make(kind);
        for (Path made : kind.allIn(workshop)) {
            Path place = folder.resolve(workshop.relativize(made));
            Files.createDirectories(place.getParent());
            Files.copy(made, place, StandardCopyOption.REPLACE_EXISTING);
        }
        return folder.resolve(workshop.relativize(kind.findIn(workshop).orElseThrow()));
    }

    byte[] bytesOf(FileKind kind) throws IOException {
        if (isOnlyAtTimes(kind)) make(kind);
        return Files.readAllBytes(
                kind.findIn(isOnlyAtTimes(kind) ? workshop : folder).orElseThrow());
    }

    /** The last two segments of another cluster's log, which has this many entries, each of two events. */
    List<Path> foreignSegments(long entries) throws IOException {
        Disk.deleteTree(workshop);
        try (var log =
                SegmentLog.open(workshop.resolve("log"), LogOptions.tiny().withSegmentBytes(1 << 20))) {
            appendSales(log, entries - 2, 1000, "foreign");
        }
        try (var log =
                SegmentLog.open(workshop.resolve("log"), LogOptions.tiny().withSegmentBytes(1))) {
            appendSales(log, 2, 1000, "foreign");
        }
        return List.of(
                FileKind.PLAIN_SEGMENT.allIn(workshop).getLast(),
                FileKind.LAST_SEGMENT.findIn(workshop).orElseThrow());
    }

    static void appendSales(SegmentLog log, long entries, long term, String tag) {
        List<LogEntry> sales = new ArrayList<>();
        for (ChainHead head = log.head(); sales.size() < entries; ) {
            Batch batch = sale(head, term, tag);
            sales.add(new LogEntry(log.lastIndex() + sales.size() + 1, term, LogEntry.Kind.BATCH, batch.bytes()));
            head = batch.head();
        }
        log.append(sales);
    }

    static Batch sale(ChainHead previous, long term, String tag) {
        var batch = new BatchBuilder(previous.position(), 256);
        for (int i = 0; i < 2; i++)
            batch.add(EncodedEvent.of(Event.of("Sold", tag), null, 1), previous.timestampMillis() + 1);
        return batch.seal(previous, term);
    }

    private void make(FileKind kind) throws IOException {
        Disk.deleteTree(workshop);
        Path log = Files.createDirectories(workshop.resolve("log"));
        switch (kind) {
            case REDO -> {
                Path file = FileKind.PLAIN_SEGMENT.findIn(folder).orElseThrow();
                Segment segment = Segment.named(file).orElseThrow();
                byte[] records = Files.readAllBytes(file);
                var note = ByteBuffer.allocate(3 * Long.BYTES + records.length);
                note.putLong(segment.firstIndex()).putLong(segment.firstPosition());
                new CheckedFile(log.resolve("redo"), 1)
                        .write(note.putLong(0).put(records).array());
            }
            case LOST -> new DataLossMarker(log).write(7);
            case FOLLOWED_AT -> new FollowedAt(workshop).write(Instant.EPOCH, 1);
            case SCRUB_PLACE ->
                Files.write(
                        workshop.resolve("scrub-place"),
                        ByteBuffer.allocate(16).putLong(3).putLong(9).array());
            case DRAFT -> fill("format.new", "checkpoint-a.new", "checkpoint-b.new", "log/seals.new", "log/redo.new");
            case STAGED ->
                fill(
                        "index.archiving/1/000009.sst",
                        "index.deleted/000009.sst",
                        "index.exports/1/000009.sst",
                        "index.incoming/000009.sst",
                        "index/staging/000009.sst",
                        "log.incoming/1.log",
                        "log/incoming/" + new Segment(1, 1).file(Path.of("")));
            case LINEAGE -> {
                Files.copy(folder.resolve("identity"), workshop.resolve("identity"));
                Files.copy(folder.resolve("format"), workshop.resolve("format"));
                DataFolder files = DataFolder.inspect(workshop, "test", String.valueOf(folder.getFileName()));
                UUID history = Objects.requireNonNull(files.history());
                files.enter(new Lineage(history, new UUID(1, 2), new LogPoint(1, 1), Set.of(1L, 2L)), true);
            }
            case FOUNDING_RESTORES ->
                new FoundingRestores(workshop).save(new UUID(1, 2), List.of(new UUID(3, 4).toString()));
            case BEHIND_ARCHIVE -> new CheckedFile(workshop.resolve("behind-archive"), 1).write(new byte[72]);
            case RESTORED, RESTORE_ID -> {
                try (var restored = SegmentLog.open(log, LogOptions.tiny())) {
                    appendSales(restored, 1, RestoreMark.TERM, "restored");
                    new RestoreMark(workshop).finish(restored);
                }
            }
            case IMPORT -> {
                new ImportMark(workshop).setChecked();
                Files.delete(workshop.resolve("import/anchor"));
            }
            default -> throw new IllegalArgumentException(kind + " is always there");
        }
    }

    private void fill(String... names) throws IOException {
        for (String name : names) {
            Files.createDirectories(workshop.resolve(name).getParent());
            Files.copy(folder.resolve("log/seals"), workshop.resolve(name));
        }
    }
}
