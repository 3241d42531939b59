package io.kestrel.node.commit;

import io.kestrel.consensus.peer.Peers;
import io.kestrel.model.AppendResult;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.bundle.Verdicts;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Collects the answers to each bundle that this node has taken in, and sends them back in as few {@link Verdicts} as delays none. */
final class Replies {
    /** A front asks for the rest at once. After this long it has gone, and its clients have heard Unknown. */
    private static final long UNCLAIMED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Answered(int request, List<AppendResult> answers, Charge charge) {}

    /** Only those that have been answered in part. */
    private final NodeEnvironment env;

    private final Map<Long, Reply> byTicket = new ConcurrentHashMap<>();
    /** From a random start, so that a ticket from before a restart finds no other bundle's answers. */
    private final AtomicLong tickets;

    private final Deadlines deadlines;
    private final Executor afterThisRound;
    private final LongSupplier committedTerm;

    /** @param afterThisRound the one thread that gives a round's answers, so that a task runs when it has given them all */
    Replies(Peers network, Deadlines deadlines, Executor afterThisRound, LongSupplier committedTerm) {
        this.env = deadlines.env();
        this.tickets = new AtomicLong(env.randomLong() >>> 2);
        this.committedTerm = committedTerm;
        this.deadlines = deadlines;
        this.afterThisRound = afterThisRound;
        network.serve(
                PeerServices.MORE_VERDICTS,
                request -> byTicket.get(ByteBuffer.wrap(request).getLong()) instanceof Reply reply
                        ? reply.next()
                        : CompletableFuture.failedFuture(Unavailable.leaderChanged()));
    }

    Reply open(int requests) {
        return new Reply(requests);
    }

    final class Reply implements Deadlines.Watched {
        private final Queue<Answered> ready;
        private int unsent;
        private long ticket = Verdicts.COMPLETE;
        private long sentNanos;
        private boolean isUnclaimed;
        private boolean isSendDue;
        private boolean owesOne;

        /** The front's call that waits for answers. */
        private @Nullable CompletableFuture<byte[]> call;

        private Reply(int requests) {
            ready = new ArrayDeque<>(requests);
            unsent = requests;
        }

        /** The answers that have not been sent yet, as soon as there are any. */
        CompletableFuture<byte[]> next() {
            var waiting = new CompletableFuture<byte[]>();
            synchronized (this) {
                call = waiting;
            }
            send();
            return waiting;
        }

        /**
         * @param charge is released once the answers have left
         * @param mayWait until others are sent
         */
        void add(int request, List<AppendResult> answers, Charge charge, boolean mayWait) {
            boolean isLast;
            synchronized (this) {
                if (isUnclaimed) {
                    charge.release();
                    return;
                }
                ready.add(new Answered(request, answers, charge));
                isLast = ready.size() == unsent;
                if (!isLast && (mayWait || isSendDue)) return;
            }
            if (isLast) send();
            else sendSoon();
        }

        /** Unless the front has had a reply, the next is sent even if it is empty. */
        synchronized void owesOne() {
            owesOne = ticket == Verdicts.COMPLETE && unsent > 0;
        }

        void sendSoon() {
            synchronized (this) {
                if (isSendDue || (ready.isEmpty() && !owesOne)) return;
                isSendDue = true;
            }
            afterThisRound.execute(this::send);
        }

        private void send() {
            CompletableFuture<byte[]> waiting;
            byte[] reply;
            synchronized (this) {
                isSendDue = false;
                waiting = call;
                if (waiting == null || (ready.isEmpty() && !owesOne)) return;
                call = null;
                owesOne = false;
                reply = takeReady();
            }
            waiting.complete(reply);
        }

        private byte[] takeReady() {
            var verdicts = new Verdicts(ready.size());
            while (verdicts.sizeBytes() < Uplink.BUNDLE_BYTES && ready.poll() instanceof Answered one) {
                verdicts.add(one.request(), one.answers());
                one.charge().release();
                unsent--;
            }
            if (unsent == 0) return verdicts.finish(Verdicts.COMPLETE, committedTerm.getAsLong());

            sentNanos = env.nanoTime();
            if (ticket == Verdicts.COMPLETE) {
                ticket = tickets.incrementAndGet();
                byTicket.put(ticket, this);
                afterThisRound.execute(() -> deadlines.watch(this));
            }
            return verdicts.finish(ticket, committedTerm.getAsLong());
        }

        @Override
        public synchronized boolean isOver(long nowNanos) {
            if (unsent > 0 && (call != null || nowNanos - sentNanos < UNCLAIMED_NANOS)) return false;
            isUnclaimed = true;
            byTicket.remove(ticket);
            while (ready.poll() instanceof Answered one) one.charge().release();
            return true;
        }
    }
}
