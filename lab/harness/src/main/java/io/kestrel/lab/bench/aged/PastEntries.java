package io.kestrel.lab.bench.aged;

import io.kestrel.index.api.KeyRange;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.lab.bench.load.Mix;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/**
 * Makes up what an index says of a long past, a range of names at a time, and adds up its {@link ContentDigest}. Every hold was
 * released, so each fan may buy, but the store has to look that up. The entries point into the model's much shorter log, at
 * events that an on-sale never fetches through them. For one thread.
 */
final class PastEntries {
    /** Of a fan. */
    static final int LEAST_HOLDS = 6;

    private static final int MOST_HOLDS = 12;
    private static final int MOST_HOLDS_OF_A_SEAT = 3;
    private static final int SEATS_IN_SHOW = 667;
    /** The index numbers types as it meets them, and the log begins with a hold and its release. */
    private static final int HELD = 1;

    private static final int RELEASED = 2;
    /** What the compaction of tails leaves of a long one. */
    private static final int KEPT_POSTINGS = 4;
    /** That a fan has come back once more since then. */
    private static final double RETURN_CHANCE = 0.35;
    /** Shares of the log: the least that comes before a fan's tail is compacted, and what a show's on-sale takes. */
    private static final double SHORT_WHILE = 1.0 / 32;

    private final SplittableRandom random;
    private final long logEvents;
    private final Postings postings = new Postings();
    private final Varints.Writer out = new Varints.Writer();
    private long digest;

    PastEntries(long seed, long logEvents) {
        random = new SplittableRandom(seed).split();
        this.logEvents = logEvents;
    }

    /** One of {@code count} UUIDs of version 4, which are spread evenly and rise with their numbers. */
    static UUID key(long number, long count) {
        var own = new SplittableRandom(number);
        long room = (1L << 60) / count;
        long high = number * room + own.nextLong(room);
        return new UUID((high >>> 12) << 16 | 0x4000 | (high & 0xFFF), own.nextLong() >>> 2 | Long.MIN_VALUE);
    }

    long digest() {
        return digest;
    }

    void keys(long from, long to, long count, SortedRuns runs) throws RocksDBException {
        for (long number = from; number < to; number++) {
            byte[] name = Name.key(key(number, count).toString()).bytes;
            double when = random.nextDouble();
            long first = 1 + positionAt(when);
            long last = Math.min(logEvents, first + Mix.eventsInAppend(random) - 1);
            runs.put(SortedRuns.holding(when), name, IndexFiles.encode(new KeyRange(first, last), out));
            digest += ContentDigest.ofKey(ContentDigest.ofBytes(name), first, last);
        }
    }

    /** Each has about twenty postings: a sealed block and a compacted tail in one run, and perhaps additions in younger ones. */
    void fans(long from, long to, Fans fans, SortedRuns blocks, SortedRuns tails) throws RocksDBException {
        for (long number = from; number < to; number++) {
            byte[] tag = Name.tag("fan:" + fans.id(number)).bytes;
            double compactedAt = random.nextDouble(SHORT_WHILE, 1);
            addHolds(random.nextInt(LEAST_HOLDS, MOST_HOLDS + 1), 0, compactedAt);
            int run = SortedRuns.holding(compactedAt);
            List<PostingBlock> sealed = new ArrayList<>(1);
            PostingBlock tail = PostingBlock.EMPTY
                    .extended(postings, Integer.MAX_VALUE, sealed::add)
                    .keepingLast(KEPT_POSTINGS, sealed::add);
            for (PostingBlock block : sealed)
                blocks.put(run, IndexFiles.blockKey(tag, block.through()), block.encode(out));
            tails.put(run, tag, tail.encode(out));
            count(tag);
            while (run < SortedRuns.COUNT - 1 && random.nextDouble() < RETURN_CHANCE) {
                run = random.nextInt(run + 1, SortedRuns.COUNT);
                addHolds(1, SortedRuns.startOf(run), SortedRuns.startOf(run + 1));
                tails.append(run, tag, PostingBlock.encodeAddition(postings, out));
                count(tag);
            }
        }
    }

    /** So many seats, of shows that are over and whose ids begin with {@code prefix}. A show's seats have one age. */
    void seats(String prefix, long count, SortedRuns runs) throws RocksDBException {
        List<String> numbers = IntStream.range(0, SEATS_IN_SHOW)
                .mapToObj(Integer::toString)
                .sorted()
                .toList();
        for (long show = 0; show * SEATS_IN_SHOW < count; show++) {
            String ofShow = "seat:" + prefix + HexFormat.of().toHexDigits(show, 6) + '/';
            double opening = random.nextDouble(1 - SHORT_WHILE);
            for (String number : numbers.subList(0, (int) Math.min(SEATS_IN_SHOW, count - show * SEATS_IN_SHOW))) {
                byte[] tag = Name.tag(ofShow + number).bytes;
                addHolds(random.nextInt(1, MOST_HOLDS_OF_A_SEAT + 1), opening, opening + SHORT_WHILE);
                runs.append(SortedRuns.holding(opening), tag, PostingBlock.encodeAddition(postings, out));
                count(tag);
            }
        }
    }

    /** Each with its release, between two shares of the log. */
    private void addHolds(int holds, double from, double to) {
        long after = positionAt(from);
        long room = (positionAt(to) - after) / (2L * holds);
        for (int i = 0; i < 2 * holds; i++)
            postings.add(after + i * room + 1 + random.nextLong(room), i % 2 == 0 ? HELD : RELEASED);
    }

    private long positionAt(double share) {
        return (long) (share * logEvents);
    }

    private void count(byte[] tag) {
        digest += postings.digest(tag);
        postings.clear();
    }
}
