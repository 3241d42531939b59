package io.kestrel.node.oldlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.archive.Archive;
import io.kestrel.archive.CommittedEntries;
import io.kestrel.archive.LogUploader;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldLogArchiveTest {
    @TempDir
    Path dir;

    @Test
    void aLogThatEndsWithinAnArchivedSegmentIsComparedThere() throws IOException {
        try (ObjectStore store = new ArchiveLocation.Folder(Files.createDirectory(dir.resolve("archive"))).open();
                SegmentLog voter = logOf("voter", "SeatSold", 100);
                SegmentLog laggard = logOf("laggard", "SeatSold", 60);
                SegmentLog stranger = logOf("stranger", "SeatHeld", 60)) {
            archiveAsOneSegment(voter, store);

            assertThat(new OldLogArchive(store, laggard).holdsThrough(false)).isZero();
            assertThat(new OldLogArchive(store, laggard).holdsThrough(true)).isEqualTo(60);
            assertThatThrownBy(() -> new OldLogArchive(store, stranger).holdsThrough(true))
                    .hasMessageContaining("is not the one");
        }
    }

    private static void archiveAsOneSegment(SegmentLog log, ObjectStore store) throws IOException {
        var entries = new CommittedEntries() {
            @Override
            public long lastIndex() {
                return log.lastIndex();
            }

            @Override
            public Fingerprint fingerprintAt(long index) {
                return log.fingerprintAt(index);
            }

            @Override
            public LogEntry entry(long index) {
                return log.entry(index);
            }
        };
        Archive archive = Archive.of(new UUID(1, 1), Archive.Kind.CLUSTER, store, Duration.ZERO);
        new LogUploader(archive.log(), entries, 1 << 20).uploadNext(log.lastIndex());
    }

    private SegmentLog logOf(String name, String type, int entries) {
        SegmentLog log = SegmentLog.open(dir.resolve(name), LogOptions.tiny());
        for (int index = 1; index <= entries; index++) {
            var append = EncodedAppend.of("order-" + index, List.of(Event.of(type, "seat:" + index)));
            log.append(List.of(new LogEntry(
                    index,
                    1,
                    LogEntry.Kind.BATCH,
                    Batch.seal(log.head(), 1, index, List.of(append)).bytes())));
        }
        return log;
    }
}
