package io.kestrel.node;

import static io.kestrel.node.DamagedCluster.SHOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.Verification;
import io.kestrel.node.FileKind.Worth;
import io.kestrel.node.heal.FolderCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Stops a cluster's victim, damages one of its files, starts it, and requires all that this module's README promises. */
final class DamageTrial {
    /**
     * @param tail a voter's log ends with entries that never committed. A read replica is given none of those, so its log ends
     *     with an unfinished write.
     * @param reboot the node has no seal
     */
    record Case(String victim, FileKind kind, Damage damage, boolean tail, boolean reboot) {
        @Override
        public String toString() {
            return "%s %s %s%s%s".formatted(victim, kind, damage, tail ? " tail" : "", reboot ? " reboot" : "");
        }
    }

    private final DamagedCluster cluster;
    private final Case trial;
    private final Collection<String> warnings;
    private final Path folder;
    private final Specimens specimens;
    private final boolean votes;
    private long lastShared = Long.MAX_VALUE;

    /** @param warnings those that name the victim's folder, as they come */
    DamageTrial(DamagedCluster cluster, Case trial, Collection<String> warnings) {
        this.cluster = cluster;
        this.trial = trial;
        this.warnings = warnings;
        folder = cluster.folder();
        specimens = new Specimens(folder, cluster.root.resolve("workshop"));
        votes = trial.victim.equals(DamagedCluster.VOTER);
    }

    void run() throws Exception {
        stopOnceItHasTheFiles();
        assertThat(FolderCheck.of(folder, _ -> {}).problems())
                .as("what the trial before has left")
                .isEmpty();
        if (trial.tail) addTail();
        if (trial.reboot) cluster.reboot();
        for (String evidence : List.of("damaged", "log/damaged", "index/keys/damaged", "index.damaged"))
            Disk.deleteTree(folder.resolve(evidence));
        // Nothing heals it, so it may still hold an earlier trial's bytes, which are no damage to the file they came
        // from.
        for (Path lock : FileKind.INDEX_LOCK.allIn(folder)) Files.write(lock, new byte[0]);

        Path original = specimens.plant(trial.kind);
        byte[] before = Files.readAllBytes(original);
        Path file = damage(original, before.clone());
        byte[] damaged = bytesOf(file);
        boolean changed = !Arrays.equals(before, damaged) || cluster.disk.isSpoilt(file);
        warnings.clear();
        cluster.goOn();
        cluster.startVictim();
        cluster.awaitVictim();
        if (changed && mustBeNoticed()) requireHealed(file, damaged);
        requireEverySale();
        cluster.await(
                "it to know the format",
                () -> FormatFile.inspect(folder, EntryFormat.NEWEST).format() == EntryFormat.NEWEST);
        if (votes && !losesAnUncommittedEntry())
            assertThat(cluster.countedAsLost()).as("counted as lost").isEqualTo(losesData());
        if (trial.damage instanceof Damage.None && !trial.tail)
            assertThat(warnings).isEmpty();
        cluster.requireNoneStopped();
        cluster.disk.mend();
    }

    /** The index is flushed, and segments are compressed, only a while after a repair. */
    private void stopOnceItHasTheFiles() throws Exception {
        while (true) {
            while (trial.kind == FileKind.LAST_SEGMENT && !endsInALaterSector()) {
                cluster.sell(2 * BadSectors.BYTES);
                cluster.sell(10);
                cluster.sell(10);
                cluster.awaitVictim();
            }
            // Once every page has been saved, only a flush makes a journal.
            while (needs(FileKind.INDEX_KEYS_JOURNAL) && !has(FileKind.INDEX_KEYS_JOURNAL)) {
                cluster.sell(10);
                cluster.awaitVictim();
            }
            cluster.await("the files to be there", this::hasTheFiles);
            cluster.stopVictim();
            if (hasTheFiles() && (trial.kind != FileKind.LAST_SEGMENT || endsInALaterSector())) return;
            cluster.startVictim();
            cluster.awaitVictim();
        }
    }

    private boolean hasTheFiles() {
        return has(trial.kind)
                && has(FileKind.SEALS)
                && (!(trial.damage instanceof Damage.BytesOf(FileKind other)) || has(other))
                // Without a table, an index that is lost is just like a new one.
                && (!trial.kind.name().startsWith("INDEX") || has(FileKind.INDEX_TABLE))
                // Without a manifest, no page or journal is read.
                && (!trial.kind.name().startsWith("INDEX_KEYS") || has(FileKind.INDEX_KEYS_MANIFEST));
    }

    private boolean needs(FileKind kind) {
        return trial.kind == kind || trial.damage.equals(new Damage.BytesOf(kind));
    }

    private boolean has(FileKind kind) {
        return Specimens.isOnlyAtTimes(kind) || kind.findIn(folder).isPresent();
    }

    /** Damage to the start of the last segment then spares its last write. */
    private boolean endsInALaterSector() throws IOException {
        var records = recordsIn(bytesOf(FileKind.LAST_SEGMENT.findIn(folder).orElseThrow()));
        return records.size() > 1 && records.lastKey() >= BadSectors.BYTES;
    }

    private void addTail() throws Exception {
        if (votes) {
            lastShared = cluster.addUncommittedTail();
            return;
        }
        Path last = FileKind.LAST_SEGMENT.findIn(folder).orElseThrow();
        byte[] bytes = Files.readAllBytes(last);
        int end = endOfRecords(bytes);
        byte[] torn = Arrays.copyOf(bytes, end + RecordHeader.BYTES / 2);
        System.arraycopy(bytes, 0, torn, end, RecordHeader.BYTES / 2);
        Files.write(last, torn);
    }

    /** Returns the file that is now wrong. */
    private Path damage(Path file, byte[] bytes) throws IOException {
        switch (trial.damage) {
            case Damage.None _ -> {}
            case Damage.FlippedBit flip -> {
                if (bytes.length > 0) bytes[Math.floorMod(startOf(flip, bytes) + flip.offset(), bytes.length)] ^= 1;
                Files.write(file, bytes);
            }
            case Damage.CutInHalf _ ->
                Files.write(file, Arrays.copyOf(bytes, (hasRecords() ? endOfRecords(bytes) : bytes.length) / 2));
            case Damage.Emptied _ -> Files.write(file, new byte[0]);
            case Damage.Deleted _ -> Files.delete(file);
            case Damage.Unreadable _ -> cluster.disk.spoil(file, cluster.root.resolve("spoilt"));
            case Damage.BytesOf(FileKind other) -> Files.write(file, specimens.bytesOf(other));
            case Damage.Strays(int ahead) -> {
                long lastIndex = recordsIn(bytes).lastEntry().getValue().index();
                for (Path stray : specimens.foreignSegments(lastIndex + ahead + 1))
                    file = Files.copy(stray, file.resolveSibling(stray.getFileName()));
            }
        }
        return file;
    }

    private boolean hasRecords() {
        return trial.kind == FileKind.LAST_SEGMENT || trial.kind == FileKind.PLAIN_SEGMENT;
    }

    private int startOf(Damage.FlippedBit flip, byte[] bytes) {
        if (!hasRecords() || flip.in() == Damage.Which.FIRST) return 0;
        var records = recordsIn(bytes);
        if (flip.in() == Damage.Which.LAST_SHARED) records.values().removeIf(header -> header.index() > lastShared);
        // The fields are laid out for a batch, and any other entry's header is longer.
        var last = records.lastEntry();
        return last.getKey()
                + (Damage.isInARecordsHeader(flip)
                        ? 0
                        : last.getValue().headerBytes() - RecordHeader.LINKED_BATCH_BYTES);
    }

    private static NavigableMap<Integer, RecordHeader> recordsIn(byte[] segment) {
        NavigableMap<Integer, RecordHeader> records = new TreeMap<>();
        for (int at = 0;
                at + RecordHeader.BYTES <= segment.length
                        && RecordHeader.decode(segment, at, at) instanceof RecordHeader header;
                at += (int) header.recordBytes()) records.put(at, header);
        return records;
    }

    private static int endOfRecords(byte[] segment) {
        var last = recordsIn(segment).lastEntry();
        return last.getKey() + (int) last.getValue().recordBytes();
    }

    private boolean mustBeNoticed() {
        // An index that has lost its last flushes is what a power cut leaves, and is brought up to date like any other.
        if (trial.kind == FileKind.INDEX_MANIFEST && trial.damage instanceof Damage.CutInHalf) return false;
        // It names the same owner, as the file once did without its mark.
        if (trial.kind == FileKind.OWNER && trial.damage.equals(new Damage.BytesOf(FileKind.IDENTITY))) return false;
        // The disk stands in for Java's reads alone, and only RocksDB reads a table.
        if (trial.kind == FileKind.INDEX_TABLE && trial.damage instanceof Damage.Unreadable) return false;
        return trial.kind.worth == Worth.NEEDED
                || (trial.kind.worth == Worth.OPTIONAL && !(trial.damage instanceof Damage.Deleted));
    }

    /** Nobody can repair it. The node counts as having lost it, unless a leader replaces it first. */
    private boolean losesAnUncommittedEntry() {
        return trial.kind == FileKind.LAST_SEGMENT
                && trial.tail
                && trial.damage instanceof Damage.FlippedBit flip
                && flip.in() == Damage.Which.LAST
                && !Damage.isInARecordsHeader(flip);
    }

    /** An entry that it may have acknowledged, or the only file that could say whether it had lost one before. */
    private boolean losesData() {
        if (trial.damage instanceof Damage.None) return false;
        if (trial.kind == FileKind.LOST) return !(trial.damage instanceof Damage.Deleted);
        if (trial.kind != FileKind.LAST_SEGMENT) return trial.kind == FileKind.IDENTITY;
        return switch (trial.damage) {
            case Damage.FlippedBit flip ->
                Damage.isInARecordsHeader(flip)
                        && (flip.in() == Damage.Which.LAST || (flip.in() == Damage.Which.LAST_SHARED && !trial.tail));
            case Damage.None _, Damage.Unreadable _, Damage.Strays _ -> false;
            case Damage.CutInHalf _, Damage.Emptied _, Damage.Deleted _, Damage.BytesOf _ -> true;
        };
    }

    private void requireHealed(Path file, byte[] damaged) throws Exception {
        cluster.await("it to say what it found", () -> !warnings.isEmpty() || hasReported());
        boolean isBlank = Arrays.equals(damaged, new byte[damaged.length]);
        // A cut between two records leaves no wrong byte to keep.
        boolean isCutCleanly = trial.damage instanceof Damage.CutInHalf
                && hasRecords()
                && !recordsIn(damaged).isEmpty()
                && endOfRecords(damaged) == damaged.length;
        if (!isBlank && !isCutCleanly && !(trial.damage instanceof Damage.Unreadable)) {
            String name = String.valueOf(file.getFileName());
            cluster.await(
                    "the evidence",
                    () -> FileKind.EVIDENCE.allIn(folder).stream()
                            .anyMatch(kept -> String.valueOf(kept.getFileName()).startsWith(name)));
        }
        cluster.await(
                "the file to be replaced",
                () -> !cluster.disk.isSpoilt(file)
                        && (trial.damage instanceof Damage.Unreadable
                                || !Files.exists(file)
                                || !Arrays.equals(bytesOf(file), damaged)));
        cluster.await("the repairs", () -> Objects.equals(healing().get("damagedSegments"), 0));
    }

    private boolean hasReported() {
        return !List.of().equals(healing().get("reports"));
    }

    private Map<?, ?> healing() {
        return (Map<?, ?>)
                Objects.requireNonNull(cluster.status(trial.victim).details().get("healing"));
    }

    /** A verification reads every byte, and holds the hash chain against the others' and the index against the log. */
    private void requireEverySale() throws Exception {
        KestrelNode victim = cluster.node(trial.victim);
        cluster.await(
                "a sound verification",
                () -> victim.administration()
                        .verify()
                        .thenApply(Verification::isSound)
                        .exceptionally(_ -> false)
                        .join());
        cluster.awaitVictim();
        assertThat(victim.state().log().head())
                .isEqualTo(cluster.sound().state().applied().head());
        Read count = Read.of(Selection.count(Query.tagged(SHOW)));
        var counted = new AtomicLong(-1);
        cluster.await("an answer", () -> {
            victim.store()
                    .read(count, ScriptedNode.caller())
                    .thenAccept(result -> counted.set(result.first().count()))
                    .exceptionally(_ -> null)
                    .join();
            return counted.get() >= 0;
        });
        assertThat(counted).hasValue(cluster.sold());
    }

    private static byte[] bytesOf(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return new byte[0];
        }
    }
}
