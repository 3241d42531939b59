package io.kestrel.gateway.grpc;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexClosedException;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.api.TagSummary;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.IndexAccess;
import io.kestrel.protocol.direct.TagRead;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link TagRead}s of one Exchange stream on its event loop, from the tags' summaries in memory. It only ever succeeds.
 * A read that needs the disk, has waited too long or must be refused is passed on, as if it had never been here.
 */
final class TagReads {
    /** Nothing here notices that a position will never come, so a long wait is left to the node. */
    private static final long LONGEST_WAIT_MILLIS = 1000;
    /** What a waiting read holds besides its bytes. */
    private static final int WAITER_BYTES = 160;

    /** The stream's way with any other request. */
    interface Fallback {
        void submit(byte[] request, @Nullable UUID pinned, long arrivalNanos);
    }

    private final GrpcStream stream;
    private final Permit permit;
    private final AdmissionControl admission;
    private final ReplyBuffer replies;
    private final Runnable scheduleReply;
    private final Fallback fallback;
    private final ReadQueue queue;
    private int waiters;
    private boolean closed;

    TagReads(
            GrpcStream stream,
            Permit permit,
            AdmissionControl admission,
            ReplyBuffer replies,
            Runnable scheduleReply,
            Fallback fallback) {
        this.stream = stream;
        this.permit = permit;
        this.admission = admission;
        this.replies = replies;
        this.scheduleReply = scheduleReply;
        this.fallback = fallback;
        this.queue = ReadQueue.of(stream.connection().channel.eventLoop());
    }

    /** Returns whether it has answered the request, or has seen to it. It does not keep the array. */
    boolean take(byte[] array, int offset, int length, @Nullable UUID pinned, long arrivalNanos) {
        TagRead read = queue.read;
        try {
            if (length > AdmissionControl.LARGE_REQUEST_BYTES
                    || !read.parse(array, offset, length)
                    || !(permit.readsEverything()
                            || read.namesOnly(permit.scope().reads()))
                    || !(admission.store().index() instanceof IndexAccess index)
                    || !(index.view() instanceof IndexView view)
                    || admission.isClosing()
                    || !mayRead(pinned)
                    || !hasOnlyPositions(read, pinned)) return false;
            if (!read.isFresh() && view.head() >= read.atLeast()) return answer(read, index, view, arrivalNanos);
            if (queue.isFull()
                    || !(stream.client().requests().tryCharge(WAITER_BYTES + length) instanceof Charge charge))
                return false;
            var waiter = new Waiter(
                    read, Arrays.copyOfRange(array, offset, offset + length), charge, index, pinned, arrivalNanos);
            waiters++;
            admission.admitted();
            queue.add(waiter);
            return true;
        } finally {
            read.forget();
        }
    }

    boolean hasWaiters() {
        return waiters > 0;
    }

    void close() {
        closed = true;
    }

    /** To be asked after the view was taken, so that the view is of no later history. */
    private boolean mayRead(@Nullable UUID pinned) {
        return permit.token().grants(Grant.READ)
                && (pinned == null || pinned.equals(admission.store().history()));
    }

    private boolean hasOnlyPositions(TagRead read, @Nullable UUID pinned) {
        long furthest = read.isFresh() ? 0 : read.atLeast();
        for (int i = 0; i < read.size(); i++)
            furthest = Math.max(furthest, read.question(i).after());
        return admission.cursors().isPosition(pinned, furthest);
    }

    private boolean answer(TagRead read, IndexAccess index, IndexView view, long arrivalNanos) {
        try {
            for (int i = 0; i < read.size(); i++) {
                TagRead.Question question = read.question(i);
                if (admission.cursors().isInDoubt(question.after(), view.head())
                        || !lookUp(read.array(), question, view)) return false;
            }
        } catch (OutOfTimeException | DamagedIndexException | IndexClosedException _) {
            return false;
        }
        // Last, since a read that is passed on is counted there.
        if (!permit.token().trySpendRequest()) return false;
        replies.add(read, view.head());
        index.answered(arrivalNanos);
        admission.sampler().read(permit.token().name(), read);
        return true;
    }

    /** A match among a tag's latest events is its newest of all, and the whole summary costs several times as much. */
    private boolean lookUp(byte[] array, TagRead.Question question, IndexView view) {
        TagSummary summary = queue.summary;
        int at = question.tagOffset();
        int length = question.tagLength();
        if (question.wantsCount()) return show(view.summarize(array, at, length, summary), question);
        if (!show(view.summarizeLatest(question.after(), array, at, length, summary), question)) return false;
        return question.hasMatch()
                || summary.size() == 0
                || show(view.summarizeAfter(question.after(), array, at, length, summary), question);
    }

    private boolean show(TagSummary.Outcome outcome, TagRead.Question question) {
        TagSummary summary = queue.summary;
        boolean counts = question.wantsCount();
        if (outcome != TagSummary.Outcome.FILLED) return false;
        for (int row = 0; row < summary.size(); row++)
            question.see(summary.typeUtf8(row), counts ? summary.count(row) : 0, summary.last(row));
        return true;
    }

    /** A read that waits for a view that reaches far enough. */
    final class Waiter {
        final IndexAccess index;
        /** Null unless the read is fresh. */
        final @Nullable CompletableFuture<? extends IndexAccess.Goal> goal;

        private final byte[] request;
        private final Charge charge;
        private final @Nullable UUID pinned;
        private final long atLeast;
        private final long arrivalNanos;
        private final long giveUpNanos;

        private Waiter(
                TagRead read,
                byte[] request,
                Charge charge,
                IndexAccess index,
                @Nullable UUID pinned,
                long arrivalNanos) {
            this.index = index;
            this.goal = read.isFresh() ? index.freshGoal() : null;
            this.request = request;
            this.charge = charge;
            this.pinned = pinned;
            this.atLeast = read.atLeast();
            this.arrivalNanos = arrivalNanos;
            long millis = read.timeoutMillis() == 0
                    ? LONGEST_WAIT_MILLIS
                    : Math.min(read.timeoutMillis(), LONGEST_WAIT_MILLIS);
            this.giveUpNanos = arrivalNanos + TimeUnit.MILLISECONDS.toNanos(millis);
        }

        /** @param view the newest of its index, if that has one */
        boolean mustWait(@Nullable IndexView view, long nowNanos) {
            if (closed || view == null || nowNanos - giveUpNanos >= 0) return false;
            return !isServedBy(view) && (goal == null || !goal.isCompletedExceptionally());
        }

        void finish(@Nullable IndexView view) {
            waiters--;
            charge.release();
            if (!closed) {
                if (view == null || !tryAnswer(view)) fallback.submit(request, pinned, arrivalNanos);
                scheduleReply.run();
            }
            admission.markAnswered();
        }

        private boolean isServedBy(IndexView view) {
            if (goal == null) return view.head() >= atLeast;
            return goal.state() == Future.State.SUCCESS && goal.resultNow().isReachedBy(view);
        }

        /** A client that does not read gets no answer that it has not been charged for. */
        private boolean tryAnswer(IndexView view) {
            if (!isServedBy(view) || !mayRead(pinned) || !stream.isReady()) return false;
            TagRead read = queue.read;
            // The node may have entered another history meanwhile.
            boolean answered = read.parse(request, 0, request.length)
                    && hasOnlyPositions(read, pinned)
                    && answer(read, index, view, arrivalNanos);
            read.forget();
            return answered;
        }
    }
}
