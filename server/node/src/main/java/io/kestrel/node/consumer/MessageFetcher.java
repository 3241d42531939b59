package io.kestrel.node.consumer;

import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.read.Reads;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * Gets a worker's messages: their positions from the leader, and their events from this node's own log. It soon gives back what it cannot
 * read, so that other nodes' workers can have that.
 */
final class MessageFetcher {
    private static final Duration LONGEST_WAIT = Duration.ofMillis(250);
    /** How long messages are kept from other nodes while this one catches up. */
    private static final Duration LONGEST_HOLD = Duration.ofMillis(500);
    /** How long the worker of a node that has none of its messages waits, before it is told to try another. */
    private static final Duration LONGEST_CATCH_UP = Duration.ofSeconds(2);
    /** Clients wait for a node that answers their pings. So one that gets no answer itself must send a patient worker elsewhere. */
    private static final Duration LONGEST_ATTEMPT = Duration.ofSeconds(10);
    /** Well within what a gRPC client takes by default. */
    private static final long ANSWER_BYTES = Math.min(HeapLimits.PAGE_BYTES, 1 << 20);

    private final DealerCalls leader;
    private final Reads reads;

    MessageFetcher(DealerCalls leader, Reads reads) {
        this.leader = leader;
        this.reads = reads;
    }

    ReceivedMessages receive(String consumer, long worker, int max, Duration wait, Caller call) {
        Caller caller = call.nanosLeft() > 2 * LONGEST_ATTEMPT.toNanos() ? call.forAtMost(LONGEST_ATTEMPT) : call;
        long largestBytes = caller.charge().mostGrowth() / AnswerSize.COPIES;
        var demand = new Demand(max, Math.min(ANSWER_BYTES, largestBytes), largestBytes, worker);
        while (true) {
            long askedNanos = System.nanoTime();
            long waitNanos = Math.min(Math.min(wait.toNanos(), LONGEST_WAIT.toNanos()), caller.nanosLeft() / 4);
            Offer offer = leader.receive(consumer, demand, waitNanos, caller);
            if (offer.tooLarge() != 0) throw tooLarge(offer.tooLarge());
            if (offer.dealt().isEmpty()) return offer.with(List.of());
            try {
                List<Dealt> reached = keepReached(consumer, offer.dealt(), caller);
                if (!reached.isEmpty()) {
                    List<ConsumerMessage> messages = read(consumer, reached, caller);
                    if (System.nanoTime() - askedNanos < Offer.TRANSIT_NANOS) return offer.with(messages);
                    // They may have gone to other workers meanwhile, and later ones on their keys too.
                    BitSet stale = leader.renew(consumer, Dealt.leases(reached), caller);
                    return offer.with(IntStream.range(0, messages.size())
                            .filter(i -> !stale.get(i))
                            .mapToObj(messages::get)
                            .toList());
                }
            } catch (RuntimeException failure) {
                leader.giveBack(consumer, Dealt.leases(offer.dealt()));
                throw failure;
            }
            reach(offer.dealt().getFirst().events().last(), caller.forAtMost(LONGEST_CATCH_UP));
        }
    }

    private static UnavailableException tooLarge(long position) {
        return new UnavailableException(
                "the message at position %d is too large for this node's heap; receive it from a larger node"
                        .formatted(position),
                Duration.ofMillis(100));
    }

    /** Gives the others back. */
    private List<Dealt> keepReached(String consumer, List<Dealt> dealt, Caller caller) {
        try {
            reach(
                    dealt.stream().mapToLong(one -> one.events().last()).max().orElseThrow(),
                    caller.forAtMost(LONGEST_HOLD));
            return dealt;
        } catch (UnavailableException _) {
            long head = reach(0, caller);
            leader.giveBack(
                    consumer,
                    Dealt.leases(dealt.stream()
                            .filter(one -> one.events().last() > head)
                            .toList()));
            return dealt.stream().filter(one -> one.events().last() <= head).toList();
        }
    }

    /** Returns this node's head. */
    private long reach(long position, Caller caller) {
        return await(reads.reach(Consistency.atLeast(Position.of(position)), caller))
                .head();
    }

    private List<ConsumerMessage> read(String consumer, List<Dealt> dealt, Caller caller) {
        // Unlike a page, a message cannot be cut short, so it is charged for before it is read.
        long bytes = dealt.stream().mapToLong(Dealt::eventBytes).sum();
        if (!AnswerSize.tryCharge(caller.charge(), bytes)) throw Unavailable.overloaded();
        List<StoredEvent> events =
                await(reads.appends(dealt.stream().map(Dealt::positions).toList(), caller));
        List<ConsumerMessage> messages = new ArrayList<>(dealt.size());
        int from = 0;
        for (Dealt one : dealt) {
            int to = from + one.positions().length;
            messages.add(new ConsumerMessage(
                    new Receipt(consumer, one.lease().toReceipt()), one.attempt(), events.subList(from, to)));
            from = to;
        }
        return messages;
    }

    static <T> T await(CompletableFuture<T> answer) {
        try {
            return answer.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }
}
