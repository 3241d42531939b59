package io.kestrel.node.read;

import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Rule;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.BalanceScan.Page;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a fleet that loads one map pay for it a few times, and not once for each server. Readers can share pages only if they have the
 * same head, which on a busy log no two would. So while one listing is under way, those who need a later head wait, and then all take
 * the next. A page is a function of its key, since the log up to a head never changes.
 */
final class SharedBalances {
    /** The most that a reader waits for a listing which is long, or whose own reader is slow or gone. */
    static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** What the names of the largest question take. */
    private static final int MOST_QUESTION_BYTES = 256 << 10;

    private static final int ENTRY_BYTES = 512;
    private static final int NAME_OVERHEAD_BYTES = 48;

    record Question(Rule rule, BalanceQuery query) {}

    /** @param indexGeneration an index that has been closed may have been wrong */
    record PageKey(Question question, long head, String afterTag, int indexGeneration) {}

    private record Listing(long head, long beganNanos, boolean hasEnded) {}

    private record Kept(Page page, long bytes) {}

    private final long mostBytes;
    private final LongSupplier nanoTime;
    private final LinkedHashMap<Question, Listing> newest = new LinkedHashMap<>();
    private final Map<PageKey, CompletableFuture<Page>> underWay = new HashMap<>();
    private final LinkedHashMap<PageKey, Kept> kept = new LinkedHashMap<>();
    private Charge charge = Charge.NONE;
    private int readers;

    SharedBalances(long mostBytes, LongSupplier nanoTime) {
        this.mostBytes = mostBytes;
        this.nanoTime = nanoTime;
    }

    /**
     * Empty if the reader should ask again in a moment.
     *
     * @param presentHead at which the question's rule is in force
     */
    synchronized OptionalLong headFor(Question question, long leastHead, long presentHead, long nanosLeft) {
        long nowNanos = nanoTime.getAsLong();
        if (newest.get(question) instanceof Listing listing) {
            if (listing.head() >= leastHead) return OptionalLong.of(listing.head());
            if (!listing.hasEnded() && nowNanos - listing.beganNanos() < GATHER_NANOS && nanosLeft > GATHER_NANOS)
                return OptionalLong.empty();
        }
        newest.putLast(question, new Listing(presentHead, nowNanos, false));
        if (newest.size() > 1 + mostBytes / MOST_QUESTION_BYTES) newest.pollFirstEntry();
        return OptionalLong.of(presentHead);
    }

    /** Pages are kept only while somebody reads. */
    synchronized void enter(MemoryAccount.Share forPages) {
        if (readers++ == 0) charge = forPages.open();
    }

    synchronized void leave() {
        if (--readers > 0) return;
        kept.clear();
        charge.release();
    }

    /** @param read does not block */
    CompletableFuture<Page> page(PageKey key, Supplier<CompletableFuture<Page>> read) {
        var page = new CompletableFuture<Page>();
        synchronized (this) {
            if (kept.get(key) instanceof Kept known) return CompletableFuture.completedFuture(known.page());
            if (underWay.putIfAbsent(key, page) instanceof CompletableFuture<Page> begun) return begun;
        }
        CompletableFuture.allOf().thenCompose(_ -> read.get()).whenComplete((found, failure) -> {
            finish(key, found);
            if (failure == null) page.complete(found);
            else page.completeExceptionally(failure);
        });
        return page;
    }

    private synchronized void finish(PageKey key, @Nullable Page page) {
        underWay.remove(key);
        if (page == null) return;
        if (page.searchedTo() == null)
            newest.computeIfPresent(
                    key.question(),
                    (_, listing) -> new Listing(
                            listing.head(), listing.beganNanos(), listing.hasEnded() || listing.head() == key.head()));
        var entry = new Kept(page, bytesOf(key, page));
        if (readers > 0 && makeRoomFor(entry.bytes())) kept.put(key, entry);
    }

    private boolean makeRoomFor(long bytes) {
        while (charge.bytes() + bytes > mostBytes || !charge.tryGrow(bytes)) {
            if (!(kept.pollFirstEntry() instanceof Map.Entry<PageKey, Kept> oldest)) return false;
            charge.resize(charge.bytes() - oldest.getValue().bytes());
        }
        return true;
    }

    private static long bytesOf(PageKey key, Page page) {
        Rule rule = key.question().rule();
        BalanceQuery query = key.question().query();
        List<String> tags =
                List.of(rule.tag(), query.prefix(), key.afterTag(), Objects.requireNonNullElse(page.searchedTo(), ""));
        return ENTRY_BYTES
                + page.message().length
                + Stream.of(tags, rule.taken(), rule.returned(), query.types())
                        .flatMap(List::stream)
                        .mapToLong(name -> NAME_OVERHEAD_BYTES + 2L * name.length())
                        .sum();
    }
}
