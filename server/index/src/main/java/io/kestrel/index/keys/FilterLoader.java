package io.kestrel.index.keys;

import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.keys.FilterFiles.Journal;
import io.kestrel.index.keys.FilterFiles.Manifest;
import io.kestrel.index.keys.FilterFiles.SavedPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads the saved pages and replays the journals into them, a file at a time. They count only if the journals lead without a gap from
 * the manifest's checkpoint to RocksDB's. A checkpoint holds the log's hash chain, so the files of another history never do.
 */
final class FilterLoader implements AutoCloseable {
    interface OnDamage {
        void accept(Path file) throws IOException;
    }

    private final FilterFiles files;
    private final OnDamage onDamage;
    private final Deque<SavedPage> unreadPages = new ArrayDeque<>();
    private final Deque<Long> unreadJournals = new ArrayDeque<>();
    private final List<Partition> loaded = new ArrayList<>();
    private final List<Journal> replayed = new ArrayList<>();

    /** Several, since a crash may have come between a journal and its ingestion. Such a journal's keys do no harm. */
    private final Set<IndexCheckpoint> reached = new HashSet<>();

    private long roomBytes;
    private long lastJournal;

    FilterLoader(FilterFiles files, long mostBytes, OnDamage onDamage) throws IOException {
        this.files = files;
        this.onDamage = onDamage;
        this.roomBytes = mostBytes;
        if (!Files.exists(files.manifest())) return;
        try {
            Manifest manifest = files.readManifest();
            reached.add(manifest.through());
            unreadPages.addAll(manifest.pages());
            files.numbered().forEach((number, file) -> {
                if (file.equals(files.journal(number))) follow(number);
            });
        } catch (StreamedFile.DamagedException _) {
            onDamage.accept(files.manifest());
        }
    }

    /** Has it replay this journal too, unless it knows of it. */
    void follow(long journal) {
        if (journal <= lastJournal || reached.isEmpty()) return;
        unreadJournals.add(journal);
        lastJournal = journal;
    }

    long unreadPageBytes() {
        return unreadPages.stream().mapToLong(SavedPage::bytes).sum();
    }

    boolean isOver() {
        return unreadPages.isEmpty() && unreadJournals.isEmpty();
    }

    /** Reads one file, and returns its size. After a shortage it can be called again. */
    long step() throws IOException {
        if (unreadPages.isEmpty()) {
            long bytes = replay(unreadJournals.getFirst());
            unreadJournals.removeFirst();
            return bytes;
        }
        // If not all fit, those of the newest time-ordered keys do.
        load(unreadPages.getLast());
        return unreadPages.removeLast().bytes();
    }

    private void load(SavedPage saved) throws IOException {
        try {
            if (saved.bytes() > roomBytes) files.read(saved.file(), _ -> {});
            else {
                var partition = new Partition(saved.from(), saved.to(), read(saved));
                partition.file = saved.file();
                loaded.addFirst(partition);
                roomBytes -= saved.bytes();
            }
        } catch (StreamedFile.DamagedException _) {
            onDamage.accept(files.page(saved.file().number()));
        }
    }

    private BloomPage read(SavedPage saved) throws IOException {
        var page = new BloomPage(saved.bytes(), saved.seed());
        try {
            files.read(saved.file(), page::readFrom);
            return page;
        } catch (IOException e) {
            page.close();
            throw e;
        }
    }

    private long replay(long number) throws IOException {
        try {
            Journal journal = files.checkJournal(number);
            // That of a flush which was cut short is not in the record.
            if (reached.contains(journal.from()) && files.isChecked(files.journal(number))) {
                files.replay(number, new Partitions(loaded));
                reached.add(journal.to());
                replayed.add(journal);
            }
            return journal.bytes();
        } catch (StreamedFile.DamagedException _) {
            onDamage.accept(files.journal(number));
            return 0;
        }
    }

    /** Once it is over: whether there are pages, and they hold their ranges' keys through there. */
    boolean reaches(IndexCheckpoint checkpoint) {
        return !loaded.isEmpty() && reached.contains(checkpoint);
    }

    /**
     * Those that lead there, oldest first. A manifest claims the start of the first journal that is kept, so none may be kept that
     * begins beyond RocksDB: a page that is built from it lacks the keys between.
     */
    List<Journal> journalsTo(IndexCheckpoint checkpoint) {
        List<Journal> back = new ArrayList<>();
        for (Journal journal : replayed.reversed()) {
            if (journal.to().equals(back.isEmpty() ? checkpoint : back.getLast().from())) back.add(journal);
        }
        return back.reversed();
    }

    /** The caller must free their pages. */
    Partitions takePartitions() {
        var partitions = new Partitions(loaded);
        loaded.clear();
        return partitions;
    }

    @Override
    public void close() {
        takePartitions().all.forEach(Partition::free);
    }
}
