package io.kestrel.index.keys;

import io.kestrel.index.keys.FilterFiles.Journal;
import io.kestrel.index.keys.FilterFiles.Manifest;
import io.kestrel.index.keys.FilterFiles.SavedPage;
import io.kestrel.index.keys.Partition.PageFile;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Keeps the filter's files such that a start can load them, and scrubs them. It saves each new page, and saves the stalest again
 * while the journals are too long. For one thread at a time, which is also the only one that replaces partitions.
 */
final class FilterSaver {
    static final long MANIFEST_NUMBER = 0;

    /** Journals may grow to this share of the pages that they change. Less would shorten a start, and write more. */
    private static final int PAGE_BYTES_PER_JOURNAL_BYTE = 4;

    private static final int LEAST_JOURNAL_PAGES = 4;

    /** A journal counts as at least this share of a page, which bounds their number. */
    private static final int MOST_JOURNALS_PER_PAGE = 16;

    private final FilterState state;
    private final FilterFiles files;
    private final long pageBytes;
    private boolean manifestIsStale;

    FilterSaver(FilterState state, FilterFiles files, long pageBytes) {
        this.state = state;
        this.files = files;
        this.pageBytes = pageBytes;
    }

    /** Returns false if nothing was due. */
    boolean step(Runnable rest) throws IOException {
        Optional<Partition> due = state.locked(this::firstUnsaved);
        if (due.isEmpty() || !hasRoomBeside(state.locked(this::savedBytes))) {
            due = state.locked(this::stalestIfJournalsAreTooLong);
            if (due.isPresent() && !hasRoomBeside(0)) due = Optional.empty();
        }
        if (due.isPresent()) save(due.get(), rest);
        if (!manifestIsStale) return false;
        files.write(state.locked(this::manifest));
        deleteUnused();
        manifestIsStale = false;
        return true;
    }

    /** After a file has been set aside. */
    void writeManifestAgain() {
        manifestIsStale = true;
    }

    /**
     * The log needs the disk more, so a page is written only if as much stays free as it takes together with those others. One that
     * is not saved answers from memory all the same, and is built again after a start.
     */
    private boolean hasRoomBeside(long otherBytes) throws IOException {
        return files.freeBytes() >= otherBytes + 2 * pageBytes;
    }

    private long savedBytes() {
        return pageBytes
                * state.partitions.all.stream()
                        .filter(partition -> partition.file != null)
                        .count();
    }

    private Optional<Partition> firstUnsaved() {
        return state.partitions.all.stream()
                .filter(partition -> partition.page != null && partition.file == null)
                .findFirst();
    }

    private Optional<Partition> stalestIfJournalsAreTooLong() {
        if (!areJournalsTooLong()) return Optional.empty();
        manifestIsStale |= dropNeedlessJournals();
        if (!areJournalsTooLong()) return Optional.empty();
        return state.partitions.all.stream()
                .filter(partition -> partition.file != null && partition.dirtySince != Partition.CLEAN)
                .min(Comparator.comparingLong(partition -> partition.dirtySince));
    }

    private boolean areJournalsTooLong() {
        long dirtyPages = state.partitions.all.stream()
                .filter(partition -> partition.dirtySince != Partition.CLEAN)
                .count();
        long bytes = state.journals.stream()
                .mapToLong(journal -> Math.max(journal.bytes(), pageBytes / MOST_JOURNALS_PER_PAGE))
                .sum();
        return bytes > pageBytes * Math.max(LEAST_JOURNAL_PAGES, dirtyPages / PAGE_BYTES_PER_JOURNAL_BYTE);
    }

    /** Their files stay until a manifest does without them. */
    private boolean dropNeedlessJournals() {
        long needed = state.partitions.all.stream()
                .filter(partition -> partition.file != null)
                .mapToLong(partition -> partition.dirtySince)
                .min()
                .orElse(Partition.CLEAN);
        return state.journals.removeIf(journal -> journal.number() < needed);
    }

    private void save(Partition partition, Runnable rest) throws IOException {
        BloomPage page = Objects.requireNonNull(partition.page);
        long number = state.locked(() -> {
            // From here on it speaks of the new file. If that cannot be written, the page counts as unsaved.
            partition.file = null;
            partition.dirtySince = Partition.CLEAN;
            return ++state.lastFileNumber;
        });
        PageFile file = files.write(number, page, rest);
        state.change(() -> partition.file = file);
        manifestIsStale = true;
    }

    private Manifest manifest() {
        dropNeedlessJournals();
        List<SavedPage> pages = new ArrayList<>();
        for (Partition partition : state.partitions.all) {
            if (partition.page instanceof BloomPage page && partition.file instanceof PageFile file)
                pages.add(new SavedPage(partition.from, partition.to, page.bytes(), page.seed(), file));
        }
        return new Manifest(
                state.journals.isEmpty()
                        ? state.through
                        : state.journals.getFirst().from(),
                pages);
    }

    private void deleteUnused() throws IOException {
        // Listed first, so that a journal which is begun meanwhile is not among them.
        Map<Long, Path> found = files.numbered();
        state.change(() -> {
            found.keySet().removeAll(numbersInUse());
            found.remove(state.pendingJournal);
        });
        for (Path file : found.values()) Disk.deleteTree(file);
    }

    NavigableSet<Long> numbersInUse() {
        return state.locked(() -> {
            NavigableSet<Long> numbers = new TreeSet<>();
            for (Partition partition : state.partitions.all) {
                if (partition.file instanceof PageFile file) numbers.addAll(List.of(MANIFEST_NUMBER, file.number()));
            }
            for (Journal journal : state.journals) numbers.add(journal.number());
            return numbers;
        });
    }

    /** Checks one of {@link #numbersInUse}, and returns its size. If it is damaged, what it held is saved again from memory. */
    long scrub(long number) throws IOException {
        if (!numbersInUse().contains(number)) return 0;
        if (number == MANIFEST_NUMBER)
            return manifestIsStale ? 0 : check(files.manifest(), files::readManifest, () -> {});
        for (Partition partition : state.partitions.all) {
            if (partition.page instanceof BloomPage page
                    && partition.file instanceof PageFile file
                    && file.number() == number) {
                if (page.hasFlippedBits()) state.change(() -> partition.isWorn = true);
                return check(files.page(number), () -> files.read(file, _ -> {}), () -> partition.file = null);
            }
        }
        return check(files.journal(number), () -> files.checkJournal(number), () -> {
            for (Partition partition : state.partitions.all) {
                if (partition.dirtySince <= number) partition.file = null;
            }
            dropNeedlessJournals();
        });
    }

    private long check(Path file, Disk.Action reading, Runnable doWithout) throws IOException {
        try {
            reading.run();
            return Files.size(file);
        } catch (StreamedFile.DamagedException _) {
            state.change(doWithout);
            manifestIsStale = true;
            files.setAside(file);
            return 0;
        }
    }
}
