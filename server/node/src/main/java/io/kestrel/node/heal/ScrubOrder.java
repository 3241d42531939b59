package io.kestrel.node.heal;

import io.kestrel.node.heal.ScrubBookmark.Place;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The order of one pass. It goes round the log and round the index's files, each from a given place, and reads as many bytes
 * of one as of the other until either is done. So the index, which is much smaller, does not wait for days behind the log.
 */
final class ScrubOrder {
    private final Deque<Long> indexFiles = new ArrayDeque<>();
    private long entry;
    private long lastEntry;
    /** What is left for after the end of the log. It is known once the first segment has been read. */
    private long entriesBeforeStart = -1;

    private long logBytesAhead;

    ScrubOrder(long startEntry, long lastEntry) {
        this.entry = startEntry >= 1 && startEntry <= lastEntry ? startEntry : 1;
        this.lastEntry = lastEntry;
    }

    /** @param numbers in order. They take the place of any that are left. */
    void setIndexFiles(List<Long> numbers, long start) {
        indexFiles.clear();
        numbers.stream().filter(file -> file >= start).forEach(indexFiles::add);
        numbers.stream().filter(file -> file < start).forEach(indexFiles::add);
    }

    boolean isOver() {
        return isLogDone() && indexFiles.isEmpty();
    }

    /** Otherwise the segment with the {@link #place}'s entry is next. */
    boolean isIndexNext() {
        return !indexFiles.isEmpty() && (isLogDone() || logBytesAhead > 0);
    }

    Place place() {
        return new Place(entry, indexFiles.isEmpty() ? 0 : indexFiles.getFirst());
    }

    /** @param logEnd the log's last entry now, which may be an earlier one than it was */
    void onSegment(long firstEntry, long lastEntryInIt, long bytes, long logEnd) {
        logBytesAhead += bytes;
        if (entriesBeforeStart < 0) entriesBeforeStart = Math.max(0, firstEntry - 1);
        entry = lastEntryInIt + 1;
        lastEntry = Math.min(lastEntry, logEnd);
        if (entry > lastEntry && entriesBeforeStart > 0) {
            entry = 1;
            lastEntry = Math.min(entriesBeforeStart, logEnd);
            entriesBeforeStart = 0;
        }
    }

    void onIndexFile(long bytes) {
        indexFiles.removeFirst();
        logBytesAhead -= bytes;
    }

    private boolean isLogDone() {
        return entriesBeforeStart >= 0 && entry > lastEntry;
    }
}
