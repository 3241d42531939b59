package io.kestrel.lab.torture;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.ArchivedIndex;
import io.kestrel.archive.ArchivedIndexes;
import io.kestrel.archive.ArchivedSegment;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.FaultyBucket.Trouble;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.node.archive.IndexRestorer;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Waits for an archive to be current, and reads it back as a restore does, from a bucket that damages what it sends.
 *
 * @param bucketFolder the folder that the bucket serves
 * @param scratch where the index is restored, and deleted again
 */
public record ArchiveCheck(
        FaultyBucket bucket, Path bucketFolder, Path scratch, Observer observer, Consumer<String> narrator) {
    private static final Duration TIME_FOR_A_CALL = Duration.ofMinutes(2);

    /** Hears the result of each check that is made. */
    public interface Observer {
        void observe(Promise promise, boolean held, String complaint);
    }

    /** One file of one voter's index. */
    public record IndexFile(String node, String name) {}

    /**
     * @param hashOfTheLog gives the hash with which the cluster's log ends. Nothing may be appended any more.
     * @param damaged the files that the run itself has damaged. A restore may refuse a checkpoint that has one of them.
     */
    public void run(Supplier<Optional<String>> hashOfTheLog, Duration timeToCatchUp, Set<IndexFile> damaged) {
        var latest = new AtomicReference<>("the cluster's hash, which no leader gave");
        boolean caughtUp = Patience.within(timeToCatchUp, () -> {
            hashOfTheLog.get().ifPresent(latest::set);
            return endsWith(Objects.requireNonNull(latest.get()));
        });
        String committed = Objects.requireNonNull(latest.get());
        observer.observe(Promise.ARCHIVE_CATCHES_UP, caughtUp, caughtUp ? "" : "it does not end with " + committed);
        if (!caughtUp) return;
        bucket.suffer(Trouble.DAMAGES, 10);
        try (ObjectStore store = ArchiveLocation.parse(bucket.location()).open()) {
            readBack(Archive.open(store, TIME_FOR_A_CALL), committed, damaged);
        } catch (IOException | ArchiveException e) {
            observer.observe(Promise.ARCHIVE_IS_THE_LOG, false, e.toString());
        }
        bucket.heal();
    }

    private void readBack(Archive archive, String committed, Set<IndexFile> damaged) throws IOException {
        Set<ChainHead> neverCommitted = endsEverUploaded();
        int uploads = neverCommitted.size();
        // Listed first, so that the restore knows of every one of them.
        List<ArchivedIndex> undamaged = checkpointsWithout(damaged);
        List<String> refusals = new ArrayList<>();
        var index = new IndexRestorer(archive.indexes(), narrator.andThen(refusals::add));
        var reader = new ArchiveReader(archive.log(), ArchiveReader.START);
        ChainHead head = ChainHead.EMPTY;
        neverCommitted.remove(head);
        while (reader.next() instanceof Batch batch) {
            index.add(batch);
            head = batch.head();
            neverCommitted.remove(head);
        }
        String fault = faultOfTheLog(head, committed, neverCommitted);
        observer.observe(Promise.ARCHIVE_IS_THE_LOG, fault.isEmpty(), fault);
        if (!fault.isEmpty()) return;

        long indexed = index.installIn(scratch);
        Disk.deleteTree(scratch);
        if (!undamaged.isEmpty()) {
            String complaint = "a restore takes no checkpoint, though the run damaged no file of %s: %s";
            observer.observe(
                    Promise.ARCHIVED_INDEX_RESTORES,
                    indexed > 0,
                    indexed > 0 ? "" : complaint.formatted(undamaged, refusals));
        }
        narrator.accept(
                "the archive has all %,d events, from %,d uploads, and an index of %,d; %,d calls stalled, %,d failed, %,d were damaged"
                        .formatted(
                                head.position(),
                                uploads,
                                indexed,
                                bucket.callsStruckBy(Trouble.STALLS),
                                bucket.callsStruckBy(Trouble.FAILS),
                                bucket.callsStruckBy(Trouble.DAMAGES)));
    }

    /** Empty if there is none. */
    private static String faultOfTheLog(ChainHead head, String committed, Set<ChainHead> neverCommitted) {
        if (!head.hash().toString().equals(committed)) return "it was read to " + head + ", and not to " + committed;
        return neverCommitted.isEmpty() ? "" : "it once held " + neverCommitted + ", which the log does not";
    }

    private Set<ChainHead> endsEverUploaded() {
        Set<ChainHead> ends = new HashSet<>();
        bucket.keysEverPut().stream()
                .filter(key -> key.contains("/log/"))
                .map(key -> Objects.requireNonNull(ArchivedSegment.parse(key.substring(key.lastIndexOf('/') + 1)), key))
                .forEach(segment -> ends.add(segment.last().chain()));
        return ends;
    }

    private List<ArchivedIndex> checkpointsWithout(Set<IndexFile> damaged) throws IOException {
        List<ArchivedIndex> undamaged = new ArrayList<>();
        try (ObjectStore store = new ArchiveLocation.Folder(bucketFolder).open()) {
            ArchivedIndexes indexes = Archive.open(store, Duration.ZERO).indexes();
            for (ArchivedIndex checkpoint : indexes.list()) {
                try {
                    if (indexes.filesOf(checkpoint).stream()
                            .noneMatch(file -> damaged.contains(new IndexFile(checkpoint.node(), file.name()))))
                        undamaged.add(checkpoint);
                } catch (NoSuchFileException deletedMeanwhile) {
                    // A newer checkpoint has made it needless.
                }
            }
        }
        return undamaged;
    }

    private boolean endsWith(String hash) {
        try (ObjectStore store = new ArchiveLocation.Folder(bucketFolder).open()) {
            return ArchiveReader.endOf(Archive.open(store, Duration.ZERO).log())
                    .chain()
                    .hash()
                    .toString()
                    .equals(hash);
        } catch (IOException | ArchiveException notYet) {
            return false;
        }
    }
}
