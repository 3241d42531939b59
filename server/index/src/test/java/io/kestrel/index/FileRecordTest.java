package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start believes only the bytes that have passed a check. */
class FileRecordTest {
    private final History history = new History(ChainHead.EMPTY);

    @TempDir
    Path folder;

    @BeforeEach
    void sellSeatsInThreeFlushes() {
        for (int seat = 0; seat < 3; seat++) {
            try (var index = open()) {
                index.keyFilter().settle();
                index.add(history.append("order-" + seat, Event.of("Sold", "seat:" + seat)));
            }
        }
    }

    /** With no table either, nothing takes its files into the record. */
    @Test
    void theFilterOfAYoungIndexThatHasNoRecordIsNotTakenForDamage(@TempDir Path young) throws IOException {
        try (var index = EventIndex.open(young, IndexOptions.TINY, () -> Long.MAX_VALUE)) {
            index.settle();
        }
        assertThat(young.resolve("keys/manifest")).exists();
        Files.delete(young.resolve("checked-files"));

        try (var index = EventIndex.open(young, IndexOptions.TINY, () -> Long.MAX_VALUE)) {
            index.settle();
        }

        assertThat(young.resolve("keys/damaged")).doesNotExist();
        assertThat(young.resolve("keys/manifest")).exists();
    }

    @Test
    void aCopyWithOtherTimesNeedsNoAudit() throws IOException {
        for (Path file : files("")) Files.setLastModifiedTime(file, FileTime.fromMillis(1));

        try (var index = open()) {
            assertThat(index.isChecked()).isTrue();
            assertThat(index.summaries().isWhole()).isTrue();
            assertThat(index.summaries().takeReports()).isEmpty();
        }
    }

    @Test
    void aTableThatSomethingElseWroteNeedsOneHoweverOftenTheIndexIsOpened() {
        try (var store = new RocksStore(folder, IndexOptions.TINY)) {
            store.call(rocks -> {
                rocks.delete(Name.tag("seat:1").bytes);
                return true;
            });
        }

        assertThat(isChecked()).isFalse();
        assertThat(isChecked()).isFalse();
    }

    @Test
    void soDoesOneThatWasChangedInPlace() throws IOException {
        try (var index = open()) {
            Event[] sales = new Event[2000];
            for (int n = 0; n < sales.length; n++) sales[n] = Event.of("Sold", "fan:" + n);
            index.add(history.append("many", sales));
        }
        Path table = files(".sst").getLast();
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 3] ^= 1;
        Files.write(table, bytes);
        Files.setLastModifiedTime(table, FileTime.fromMillis(1));

        RocksStore.inUse(folder, IndexOptions.TINY).close();
        assertThat(folder.resolve("checked")).doesNotExist();
    }

    @Test
    void soDoesAnIndexOfThePreviousReleaseWhichKeptNoRecord() throws IOException {
        Files.delete(folder.resolve("checked-files"));

        assertThat(isChecked()).isFalse();
    }

    /** An audit would leave it out of the record, and so be due again at the next start. */
    @Test
    void aTableThatCannotBeReadIntoTheRecordIsDamage(@TempDir Path undo) throws IOException {
        Path table = files(".sst").getFirst();
        Files.setLastModifiedTime(table, FileTime.fromMillis(1));
        var health = new DiskHealth() {
            @Override
            public void beforeReadingRange(Path file, long from, long to) throws IOException {
                if (file.toString().equals(table.toString())) throw new IOException("Input/output error");
            }
        };
        Path onABadDisk = new FaultyDisk(undo, health, _ -> true).wrap(folder);

        assertThatThrownBy(() -> RocksStore.inUse(onABadDisk, IndexOptions.TINY).close())
                .isInstanceOf(DamagedIndexException.class)
                .hasMessageContaining(String.valueOf(table.getFileName()));
    }

    @Test
    void aJournalOfKeysThatHasChangedUnderARightChecksumHidesNoKey() throws IOException {
        Path journal = files(".journal").getLast();
        byte[] bytes = Files.readString(journal, StandardCharsets.ISO_8859_1)
                .replace("order-2", "order-9")
                .getBytes(StandardCharsets.ISO_8859_1);
        var checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - Integer.BYTES);
        ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, (int) checksum.getValue());
        assertThat(bytes).isNotEqualTo(Files.readAllBytes(journal));
        Files.write(journal, bytes);
        Files.setLastModifiedTime(journal, FileTime.fromMillis(1));

        try (var index = open()) {
            assertThat(index.view().lookUp("order-2")).isNotNull();
        }
    }

    private boolean isChecked() {
        try (var index = open()) {
            return index.isChecked();
        }
    }

    private List<Path> files(String suffix) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
        }
    }

    private EventIndex open() {
        return EventIndex.open(folder, IndexOptions.TINY.withMemoryBytes(16 << 20), () -> Long.MAX_VALUE);
    }
}
