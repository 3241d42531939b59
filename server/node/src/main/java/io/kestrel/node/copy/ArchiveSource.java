package io.kestrel.node.copy;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchiveThreads;
import io.kestrel.archive.ArchivedIndex;
import io.kestrel.archive.ArchivedIndexes;
import io.kestrel.archive.ArchivedLog;
import io.kestrel.archive.ArchivedSegment;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.FinishedSegment;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.model.Causes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's archive as a source of files. It is believed no more than a voter is. */
final class ArchiveSource implements CopySource {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveSource.class);
    private static final String INDEX_FOLDER = "index";
    /** The first call also loads the library, and finds credentials. */
    private static final Duration LISTING_LIMIT = Duration.ofSeconds(10);
    /** An archive that is slower than this would hold the node back more than it spares the voters. */
    private static final Duration RANGE_LIMIT = Duration.ofSeconds(3);

    private interface Call<T> {
        T run() throws IOException;
    }

    private final ObjectStore store;
    private final UUID history;
    private final OtherVoters voters;
    private final int mostListings;
    /** By folder and name, as they were listed. */
    private final Map<String, Call<ByteSource>> listed = new ConcurrentHashMap<>();

    private final Map<String, CompletableFuture<ByteSource>> opened = new ConcurrentHashMap<>();

    ArchiveSource(ObjectStore store, UUID history, OtherVoters voters, int mostListings) {
        this.mostListings = mostListings;
        this.store = store;
        this.history = history;
        this.voters = voters;
    }

    @Override
    public String id() {
        return "the archive";
    }

    @Override
    public CompletableFuture<@Nullable SegmentListing> listSegmentsAfter(Fingerprint tip) {
        CompletableFuture<@Nullable SegmentListing> listing = listOnceAfter(tip);
        for (int again = 1; again < mostListings; again++) {
            listing = listing.exceptionallyCompose(failure -> {
                LOG.info(
                        "The archive's segments could not be listed, and it is asked again: {}",
                        Causes.unwrap(failure).getMessage());
                return listOnceAfter(tip);
            });
        }
        return listing;
    }

    /** The names of segments do not say whether an entry within one is this node's, so the voters are asked. */
    private CompletableFuture<@Nullable SegmentListing> listOnceAfter(Fingerprint tip) {
        CompletableFuture<List<SegmentListing.Item>> found = call(LISTING_LIMIT, () -> {
            if (!voters.majorityServesWith(tip).join())
                throw new CopyFailedException("the voters have not committed that entry");
            ArchivedLog log = archive().log();
            List<SegmentListing.Item> items = new ArrayList<>();
            for (ArchivedSegment segment : log.after(tip.index()).chain()) {
                boolean adjoins =
                        items.isEmpty() || items.getLast().segment().last().equals(segment.before());
                if (!segment.isFull() || !adjoins || items.size() == SegmentListing.MOST_ITEMS) break;
                var item =
                        new SegmentListing.Item(new FinishedSegment(segment.before(), segment.last()), segment.bytes());
                listed.put(SegmentListing.FOLDER + "/" + item.file().name(), () -> log.open(segment));
                items.add(item);
            }
            return items;
        });
        return found.<@Nullable SegmentListing>thenApply(items -> items.isEmpty() ? null : new SegmentListing(items));
    }

    @Override
    public CompletableFuture<IndexListing> listIndex(long leastPosition) {
        return call(LISTING_LIMIT, () -> {
            ArchivedIndexes indexes = archive().indexes();
            List<ArchivedIndex> checkpoints = indexes.list();
            if (checkpoints.isEmpty() || checkpoints.getLast().end().position() < leastPosition)
                throw new CopyFailedException("its index does not reach far enough");
            ArchivedIndex newest = checkpoints.getLast();
            List<ListedFile> files = new ArrayList<>();
            for (ArchivedIndex.File file : indexes.filesOf(newest)) {
                listed.put(INDEX_FOLDER + "/" + file.name(), () -> indexes.open(newest.node(), file));
                files.add(new ListedFile(file.name(), file.bytes(), file.endChecksum()));
            }
            return new IndexListing(INDEX_FOLDER, newest.end(), files);
        });
    }

    @Override
    public FileSource filesIn(String folder) {
        opened.keySet().removeIf(key -> key.startsWith(folder + "/"));
        return (name, offset, length) -> opened.computeIfAbsent(
                        folder + "/" + name, key -> call(RANGE_LIMIT, Objects.requireNonNull(listed.get(key))))
                .thenCompose(file -> call(RANGE_LIMIT, () -> file.read(offset, length)));
    }

    @Override
    public void hangUp() {}

    private Archive archive() throws IOException {
        return Archive.of(history, Archive.Kind.CLUSTER, store, Duration.ofSeconds(1));
    }

    private static <T> CompletableFuture<T> call(Duration limit, Call<T> call) {
        return ArchiveThreads.start(call::run)
                .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException
                                ? new CopyFailedException("it answers too slowly")
                                : failure));
    }
}
