package io.kestrel.index.rocks;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StartupException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UTFDataFormatException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file {@code checked-files}, which says of which exact bytes the {@link CheckedMark} speaks. A new file enters it once it has
 * been read back, and before it can answer. So a start that finds other tables, whoever wrote them, drops the mark, and the index
 * answers nothing until it has passed an audit. Its loss costs one audit.
 */
public final class FileRecord implements CheckedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(FileRecord.class);
    private static final String NAME = "checked-files";

    private final Path folder;
    private final CheckedFile saved;

    /** By path within the folder. */
    private final Map<String, FileFingerprint> known = new HashMap<>();

    /** The index must have each of these, unless a merge may have replaced it. */
    private final Set<String> tables = new HashSet<>();

    private final Set<String> beingMerged = new HashSet<>();
    private final Set<String> altered = new HashSet<>();
    private boolean hasChanged;
    private volatile boolean isOwed;

    private FileRecord(Path folder) {
        this.folder = folder;
        this.saved = new CheckedFile(folder.resolve(NAME), 1);
    }

    /** It reads only files whose times have changed, as those of a copied folder have. */
    static FileRecord open(Path folder, List<LiveFileMetaData> live) {
        var record = new FileRecord(folder);
        try {
            record.load();
            if (record.firstDifference(namesOf(live)) instanceof String difference) {
                if (CheckedMark.isIn(folder))
                    LOG.warn("The index in {} has files that this release has not checked: {}.", folder, difference);
                CheckedMark.dropFrom(folder);
                record.takeAll(namesOf(live));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        record.saveUnlessShort();
        return record;
    }

    /** For an index that is not open, and has passed a check of all its files. */
    public static void ofAllIn(Path folder) {
        var record = new FileRecord(folder);
        try (var store = RocksStore.readOnly(folder, IndexOptions.SMALL)) {
            record.takeAll(namesOf(store.call(RocksDB::getLiveFilesMetaData)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        record.saveUnlessShort();
    }

    /** In words, or null if the index has just the recorded tables. */
    private synchronized @Nullable String firstDifference(Set<String> live) throws IOException {
        for (String table : tables) {
            if (!live.contains(table)) return table + " is gone";
        }
        for (String table : live) {
            if (!recognizes(table)) return table + (altered.contains(table) ? " has changed" : " is new");
        }
        hasChanged |= tables.addAll(live);
        // One that is unknown is not used, and is made again from the tables.
        for (String derived : derivedFiles()) recognizes(derived);
        return null;
    }

    /** It may have had another name: a table gets its own when it is ingested. */
    private boolean recognizes(String name) throws IOException {
        Path file = folder.resolve(name);
        try {
            if (known.get(name) instanceof FileFingerprint its && its.isOfUntouched(file)) return true;
            hasChanged = true;
            FileFingerprint found = FileFingerprint.of(file);
            if (known.values().stream().anyMatch(found::hasTheBytesOf)) {
                known.put(name, found);
                return true;
            }
        } catch (IOException e) {
            if (!isDamage(e)) throw e;
        }
        if (known.remove(name) != null) altered.add(name);
        return false;
    }

    private synchronized void takeAll(Set<String> live) throws IOException {
        hasChanged = true;
        known.clear();
        tables.clear();
        tables.addAll(live);
        List<String> names = derivedFiles();
        names.addAll(live);
        for (String name : names) {
            try {
                known.put(name, FileFingerprint.of(folder.resolve(name)));
            } catch (IOException e) {
                if (!isDamage(e)) throw e;
                if (live.contains(name))
                    throw new DamagedIndexException("cannot read " + folder.resolve(name) + ": " + e.getMessage(), e);
            }
        }
    }

    /** Whoever reads a derived file reports it. */
    private static boolean isDamage(IOException failure) {
        return failure instanceof NoSuchFileException || Disk.isUnreadable(failure);
    }

    private List<String> derivedFiles() throws IOException {
        List<String> names = new ArrayList<>();
        for (Path place : List.of(folder, folder.resolve("keys"))) {
            if (!Files.isDirectory(place)) continue;
            try (var files = Files.newDirectoryStream(place, "{*.tags,*.page,*.journal,manifest}")) {
                for (Path file : files) names.add(nameOf(file));
            }
        }
        return names;
    }

    @Override
    public synchronized boolean has(Path file) {
        return known.containsKey(nameOf(file));
    }

    @Override
    public synchronized boolean wasAltered(Path file) {
        return altered.contains(nameOf(file));
    }

    @Override
    public void publish(Path draft, Path file, Saved when) throws IOException {
        FileFingerprint its = FileFingerprint.of(draft);
        synchronized (this) {
            // Until the renaming is synced, a crash may leave the file that it replaces.
            put(draft, its);
            if (when == Saved.NOW) save();
            Disk.rename(draft, file);
            if (has(file)) Disk.syncDirectory(Objects.requireNonNull(file.getParent()));
            put(file, its);
        }
    }

    /** Ingests tables that have passed their check. */
    void ingest(RocksDB rocks, List<String> staged, RocksStore.Call<?> ingestion) throws RocksDBException {
        try {
            Map<Path, FileFingerprint> added = new HashMap<>();
            for (String path : staged) added.put(Path.of(path), FileFingerprint.of(Path.of(path)));
            synchronized (this) {
                added.forEach(this::put);
                save();
                ingestion.on(rocks);
                follow(rocks);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Notes which tables the index has now. One that it does not recognize stays out, and so costs the next start an audit. */
    synchronized void follow(RocksDB rocks) {
        Set<String> live = namesOf(rocks.getLiveFilesMetaData());
        hasChanged = true;
        tables.retainAll(live);
        beingMerged.retainAll(live);
        try {
            for (String table : live) {
                if (known.containsKey(table) || recognizes(table)) tables.add(table);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For those of a merge whose tables have all passed. */
    synchronized void doWithout(List<LiveFileMetaData> inputs) {
        beingMerged.addAll(namesOf(inputs));
    }

    /** For one that has passed its check. */
    void addMerged(Path table) throws IOException {
        FileFingerprint its = FileFingerprint.of(table);
        put(table, its);
        saveUnlessShort();
    }

    private synchronized void put(Path file, FileFingerprint its) {
        hasChanged = true;
        known.put(nameOf(file), its);
    }

    /** If there is a shortage and no later attempt succeeds, the next start audits the index. */
    void saveUnlessShort() {
        try {
            save();
        } catch (IOException e) {
            if (Disk.hasFailed(e)) throw new UncheckedIOException(e);
            LOG.debug("Cannot save {} now", saved, e);
            isOwed = true;
        }
    }

    /** As the index closes. */
    void saveIfOwed() {
        if (isOwed) saveUnlessShort();
        isOwed = false;
    }

    private synchronized void save() throws IOException {
        if (!hasChanged) return;
        known.keySet().removeIf(name -> !tables.contains(name) && Files.notExists(folder.resolve(name)));
        var bytes = new ByteArrayOutputStream();
        var out = new DataOutputStream(bytes);
        for (Map.Entry<String, FileFingerprint> file : known.entrySet()) {
            out.writeUTF(file.getKey());
            out.writeLong(file.getValue().bytes());
            out.writeLong(file.getValue().hash());
            out.writeLong(file.getValue().modifiedNanos());
            out.writeBoolean(tables.contains(file.getKey()) && !beingMerged.contains(file.getKey()));
        }
        try {
            saved.write(bytes.toByteArray());
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        hasChanged = false;
        isOwed = false;
    }

    private synchronized void load() throws IOException {
        try {
            var in = new DataInputStream(new ByteArrayInputStream(saved.read().orElse(new byte[0])));
            while (in.available() > 0) {
                String name = in.readUTF();
                known.put(name, new FileFingerprint(in.readLong(), in.readLong(), in.readLong()));
                if (in.readBoolean()) tables.add(name);
            }
        } catch (DamagedFileException | StartupException | EOFException | UTFDataFormatException _) {
            known.clear();
        }
    }

    /** RocksDB spells its paths as text, so they are compared so. */
    private String nameOf(Path file) {
        return Path.of(folder.toString()).relativize(Path.of(file.toString())).toString();
    }

    private static Set<String> namesOf(List<LiveFileMetaData> tables) {
        return tables.stream()
                .map(table -> String.valueOf(Path.of(table.fileName()).getFileName()))
                .collect(Collectors.toSet());
    }
}
