package io.kestrel.lab.torture;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.ArchiveReader;
import io.kestrel.archive.ArchivedSegment;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.FaultyBucket.Trouble;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.node.archive.IndexRestorer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The cluster's archive, in a bucket that stalls, fails and damages bytes by turns for the whole round, whatever else is going
 * on. So every other promise is also checked against a bad bucket. It has dice of its own, and is not counted among the hits.
 */
final class BucketFaults implements AutoCloseable {
    private static final Duration TIME_TO_CATCH_UP = Duration.ofMinutes(2);

    private final Path folder;
    private final FaultyBucket bucket;
    private final Dice dice;
    private final Thread troubles =
            Thread.ofPlatform().name("bucket-faults").daemon().unstarted(this::trouble);
    private volatile boolean calm;

    BucketFaults(TortureOptions round) throws IOException {
        folder = round.folder();
        bucket = new FaultyBucket(folder.resolve("bucket"), round.seed());
        dice = new Dice(Long.reverse(round.seed()));
        TestCredentials.useInThisProcess();
        troubles.start();
    }

    NodeSpec install(NodeSpec spec) {
        return spec.plusJvmFlags(TestCredentials.jvmFlags())
                .plusArguments("--archive", bucket.location())
                .plusArguments("--archive-interval-ms", "500", "--archive-checkpoint-seconds", "10");
    }

    /**
     * Waits for the archive to be current, and reads it back as a restore does, from a bucket that damages what it sends.
     *
     * @param hashOfTheLog gives the hash with which the cluster's log ends. Nothing may be appended any more.
     */
    void check(Supplier<Optional<String>> hashOfTheLog, HistoryWriter history, Consumer<String> narrator) {
        calm();
        var latest = new AtomicReference<>("the cluster's hash, which no leader gave");
        boolean caughtUp = Patience.within(TIME_TO_CATCH_UP, () -> {
            hashOfTheLog.get().ifPresent(latest::set);
            return endsWith(Objects.requireNonNull(latest.get()));
        });
        String committed = Objects.requireNonNull(latest.get());
        history.observe(Promise.ARCHIVE_CATCHES_UP, caughtUp, caughtUp ? "" : "it does not end with " + committed);
        if (!caughtUp) return;
        bucket.suffer(Trouble.DAMAGES, 10);
        try (ObjectStore store = ArchiveLocation.parse(bucket.location()).open()) {
            String fault = readBack(Archive.open(store, TIME_TO_CATCH_UP), committed, narrator);
            history.observe(Promise.ARCHIVE_IS_THE_LOG, fault.isEmpty(), fault);
        } catch (IOException | ArchiveException e) {
            history.observe(Promise.ARCHIVE_IS_THE_LOG, false, e.toString());
        }
        bucket.heal();
    }

    /** Returns what is wrong, if anything is. */
    private String readBack(Archive archive, String committed, Consumer<String> narrator) throws IOException {
        Set<ChainHead> neverCommitted = new HashSet<>();
        bucket.keysEverPut().stream()
                .filter(key -> key.contains("/log/"))
                .map(key -> Objects.requireNonNull(ArchivedSegment.parse(key.substring(key.lastIndexOf('/') + 1)), key))
                .forEach(segment -> neverCommitted.add(segment.last().chain()));
        int ends = neverCommitted.size();
        var index = new IndexRestorer(archive.indexes(), narrator);
        var reader = new ArchiveReader(archive.log(), ArchiveReader.START);
        ChainHead head = ChainHead.EMPTY;
        neverCommitted.remove(head);
        while (reader.next() instanceof Batch batch) {
            index.add(batch);
            head = batch.head();
            neverCommitted.remove(head);
        }
        if (!head.hash().toString().equals(committed)) return "it was read to " + head + ", and not to " + committed;
        if (!neverCommitted.isEmpty()) return "it once held " + neverCommitted + ", which the log does not";
        // A checkpoint may be refused, since the run damages the files that it is made of.
        long indexed = index.installIn(folder.resolve("restored"));
        Disk.deleteTree(folder.resolve("restored"));
        narrator.accept(
                "the archive has all %,d events, from %,d uploads, and an index of %,d; %,d calls stalled, %,d failed, %,d were damaged"
                        .formatted(
                                head.position(),
                                ends,
                                indexed,
                                bucket.callsStruckBy(Trouble.STALLS),
                                bucket.callsStruckBy(Trouble.FAILS),
                                bucket.callsStruckBy(Trouble.DAMAGES)));
        return "";
    }

    private boolean endsWith(String hash) {
        try (ObjectStore store = new ArchiveLocation.Folder(folder.resolve("bucket")).open()) {
            return ArchiveReader.endOf(Archive.open(store, Duration.ZERO).log())
                    .chain()
                    .hash()
                    .toString()
                    .equals(hash);
        } catch (IOException | ArchiveException notYet) {
            return false;
        }
    }

    private void trouble() {
        while (!calm) {
            for (Trouble next : dice.shuffled(List.of(Trouble.values()))) {
                bucket.suffer(next, dice.percent(40) ? 100 : dice.between(10, 60));
                // Some stalls outlast a call's time limit, so that an upload arrives after it was given up.
                Duration length = Duration.ofMillis(dice.between(1_000, next == Trouble.STALLS ? 14_000 : 6_000));
                if (Patience.within(length, () -> calm)) break;
            }
        }
        bucket.heal();
    }

    private void calm() {
        calm = true;
        Patience.within(TIME_TO_CATCH_UP, () -> !troubles.isAlive());
    }

    @Override
    public void close() {
        calm();
        bucket.close();
    }
}
