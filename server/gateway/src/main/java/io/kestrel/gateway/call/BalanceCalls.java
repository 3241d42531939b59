package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Permit;
import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.RuleChange;
import io.kestrel.model.Selection;
import io.kestrel.node.api.BalanceScan;
import io.kestrel.node.api.Caller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The balances under a prefix, for every protocol. Its methods block. */
public final class BalanceCalls {
    /** A page takes far less, unless it is a long walk. */
    private static final long MOST_MILLIS_IN_TURN = 250;

    /** How often a reader that waits for its time sees to its call. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Call call;
    private final AdmissionControl admission;
    private final Caller caller;
    private final Function<Runnable, PagePool.Slot> openSlot;

    public interface Sink {
        /** @param message a {@code kestrel.v1.BalancePage}, which must not be changed */
        void accept(byte[] message);

        /** The next page is long in coming. */
        void keepAlive();

        /** What it holds for each row, beyond the message, until the client has taken the page. */
        default int heldBytesARow() {
            return 0;
        }
    }

    BalanceCalls(Call call, AdmissionControl admission, Caller caller, Function<Runnable, PagePool.Slot> openSlot) {
        this.call = call;
        this.admission = admission;
        this.caller = caller;
        this.openSlot = openSlot;
    }

    public BalanceScan open(BalanceQuery query, Consistency consistency) {
        return open(query, null, consistency);
    }

    /** For a bookmark as sent. Its rule is the caller's word, which shows nothing that a read of those types would not. */
    public BalanceScan resume(BalanceQuery query, BalanceBookmark sent) {
        Limits.validate(RuleChange.set(sent.rule()));
        if (Limits.utf8Bytes("resume.after_tag", sent.afterTag()) > Limits.NAME_BYTES)
            throw InvalidRequestException.tooLarge("resume.after_tag", "is longer than any tag");
        Position head = call.numbering().position("resume.head", sent.head());
        return open(query, new BalanceBookmark(head, sent.rule(), sent.afterTag()), Consistency.atLeast(head));
    }

    private BalanceScan open(BalanceQuery query, @Nullable BalanceBookmark resume, Consistency consistency) {
        query.validate();
        Permit permit = call.permit();
        if (!query.types().isEmpty()) ScopeCheck.require(permit, "types", ofTypes(query));
        BalanceScan scan = call.numbering()
                .reaching(
                        consistency,
                        wanted ->
                                permit.stillHoldsFor(wanted, admission.store().balances(query, resume, wanted, caller)),
                        BalanceScan::head)
                .join();
        ScopeCheck.require(permit, scan.rule());
        call.countAsRead(List.of(Selection.count(ofTypes(query.under(scan.rule())))));
        return scan;
    }

    private static Query ofTypes(BalanceQuery query) {
        return Query.of(new Query.Item(query.types(), List.of()));
    }

    /** Hands over every page after that tag, as fast as the client takes them and the node's pace allows. */
    public void send(BalanceScan scan, String afterTag, Sink sink) {
        var sentAtNanos = new AtomicLong(System.nanoTime());
        try (PagePool.Slot slot = openSlot.apply(call.keepAlive(sentAtNanos, sink::keepAlive));
                BalanceScan.Pages pages = scan.open(admission.pages().newShare())) {
            for (Step step = new Step(afterTag, null); step.after() instanceof String after; ) {
                if (step.booking() instanceof Booking booking) await(booking, slot);
                step = trySend(pageAfter(pages, after, slot, sink), step, slot, sink, sentAtNanos);
                call.awaitWritable();
                slot.sent();
            }
        }
    }

    /** @param after null once the last page has been sent */
    private record Step(@Nullable String after, @Nullable Booking booking) {}

    private record Booking(long bytes, long dueNanos) {}

    /** A page that must wait for its time is let go meanwhile. One that comes so fast is shared, and can be had again. */
    private Step trySend(BalanceScan.Page page, Step step, PagePool.Slot slot, Sink sink, AtomicLong sentAtNanos) {
        call.numbering().requireCurrent();
        slot.requireOpen();
        if (step.booking() == null) {
            long bytes = heldBytes(page, sink);
            long dueNanos = admission.pages().pace.book(bytes, System.nanoTime());
            if (dueNanos - System.nanoTime() > 0) return new Step(step.after(), new Booking(bytes, dueNanos));
        }
        if (page.rows() > 0 || page.searchedTo() == null) {
            sink.accept(page.message());
            sentAtNanos.set(System.nanoTime());
        }
        return new Step(page.searchedTo(), null);
    }

    private void await(Booking booking, PagePool.Slot slot) {
        try {
            while (booking.dueNanos() - System.nanoTime() > 0) {
                LockSupport.parkNanos(Math.min(booking.dueNanos() - System.nanoTime(), LOOK_NANOS));
                slot.requireOpen();
            }
        } catch (RuntimeException gone) {
            admission.pages().pace.cancel(booking.bytes());
            throw gone;
        }
    }

    private static long heldBytes(BalanceScan.Page page, Sink sink) {
        return page.message().length + (long) page.rows() * sink.heldBytesARow();
    }

    /** It is read only once there is room for it. One that takes long gives its turn to other streams meanwhile. */
    private static BalanceScan.Page pageAfter(BalanceScan.Pages pages, String tag, PagePool.Slot slot, Sink sink) {
        ToLongFunction<CompletableFuture<BalanceScan.Page>> bytesOf =
                page -> page.state() == Future.State.SUCCESS ? heldBytes(page.resultNow(), sink) : 0;
        var wasCharged = new AtomicBoolean();
        CompletableFuture<BalanceScan.Page> page = slot.await(
                () -> {
                    CompletableFuture<BalanceScan.Page> begun = pages.after(tag);
                    wasCharged.set(awaitBriefly(begun));
                    return begun;
                },
                bytesOf);
        if (wasCharged.get()) return page.join();
        while (!awaitBriefly(page)) slot.requireOpen();
        return slot.await(() -> page, bytesOf).join();
    }

    /** Returns whether it is done. */
    private static boolean awaitBriefly(CompletableFuture<?> page) {
        return page.handle((_, _) -> true)
                .completeOnTimeout(false, MOST_MILLIS_IN_TURN, TimeUnit.MILLISECONDS)
                .join();
    }
}
