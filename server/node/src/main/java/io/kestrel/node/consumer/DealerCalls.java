package io.kestrel.node.consumer;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.index.encoding.Varints;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Nack;
import io.kestrel.model.Receipt;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.TypePatterns;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls that a node makes to the leader's {@link Dealer}, as bytes. Each pair of methods here is the two ends of one. */
final class DealerCalls {
    /** The order is part of the peer protocol. */
    private enum Kind {
        PUT,
        DELETE,
        RECEIVE,
        SETTLE,
        UNPARK,
        RENEW,
        HOLDS,
        // From protocol 6.
        UNHEARD
    }

    private static final int ERROR_CHARACTERS_A_CALL = 250_000;
    private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(5);
    private static final long BETWEEN_REPORTS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final DealerLink link;
    /** When the latest reports were sent. One scope's must not suppress another's. */
    private final Map<TypePatterns, Long> reportedNanos = new ConcurrentHashMap<>();

    DealerCalls(DealerLink link) {
        this.link = link;
    }

    static CompletableFuture<Encoder> answer(Dealer dealer, Decoder in, long deadlineNanos) {
        return switch (in.choice(Kind.values())) {
            case PUT ->
                dealer.put(in.bytes(), origin(in, deadlineNanos)).thenApply(count -> new Encoder().flag(count > 0));
            case DELETE ->
                dealer.delete(in.text(), origin(in, deadlineNanos)).thenApply(count -> new Encoder().flag(count > 0));
            case RECEIVE -> answerReceive(dealer, in, deadlineNanos);
            case SETTLE -> answerSettle(dealer, in).thenApply(DealerCalls::encodeStale);
            case RENEW -> answerRenew(dealer, in).thenApply(DealerCalls::encodeStale);
            case HOLDS -> dealer.holds(new Receipt(in.text(), in.text())).thenApply(holds -> new Encoder().flag(holds));
            case UNHEARD -> {
                dealer.excuseSilence(new TypePatterns(in.texts()));
                yield CompletableFuture.completedFuture(new Encoder());
            }
            case UNPARK ->
                dealer.unpark(in.text(), in.number(), in.flag(), origin(in, deadlineNanos))
                        .thenApply(count -> new Encoder().number(count));
        };
    }

    boolean put(ConsumerDefinition consumer, @Nullable String key, Caller caller) {
        return change(new Encoder().choice(Kind.PUT).bytes(StoredConsumer.encode(consumer)), key, caller)
                .flag();
    }

    boolean delete(String consumer, @Nullable String key, Caller caller) {
        return change(new Encoder().choice(Kind.DELETE).text(consumer), key, caller)
                .flag();
    }

    /** @param position zero to replay all */
    long unpark(String consumer, long position, boolean discards, @Nullable String key, Caller caller) {
        return change(
                        new Encoder()
                                .choice(Kind.UNPARK)
                                .text(consumer)
                                .number(position)
                                .flag(discards),
                        key,
                        caller)
                .number();
    }

    /**
     * A key counts only together with its call, and every release must derive the same id from the two.
     */
    private Decoder change(Encoder call, @Nullable String key, Caller caller) {
        if (key != null)
            call.uuid(UUID.nameUUIDFromBytes(
                    new Encoder().text(key).bytes(call.toBytes()).toBytes()));
        return link.call(call, caller);
    }

    private static ChangeQueue.Origin origin(Decoder in, long deadlineNanos) {
        return new ChangeQueue.Origin(in.hasMore() ? in.uuid() : null, deadlineNanos);
    }

    boolean holds(Receipt receipt, Caller caller) {
        return link.call(
                        new Encoder()
                                .choice(Kind.HOLDS)
                                .text(receipt.consumer())
                                .text(receipt.token()),
                        caller)
                .flag();
    }

    /** Every release must derive the same number from a name. */
    static long workerNamed(String name) {
        return name.isEmpty()
                ? RunningHandlers.NO_WORKER
                : UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits() >>> 1;
    }

    private static Encoder receiving(String consumer, Demand demand, long waitNanos) {
        return new Encoder()
                .choice(Kind.RECEIVE)
                .text(consumer)
                .number(demand.mostMessages())
                .number(demand.mostEventBytes())
                .number(waitNanos)
                .number(demand.largestEventBytes())
                .number(demand.worker());
    }

    /**
     * It travels as a demand for no message, with the echo in place of its bytes.
     */
    Confirmation confirm(String consumer, long worker, long echo, List<Lease> leases, Caller caller) {
        Decoder in = link.call(endWith(leases, receiving(consumer, new Demand(0, echo, 0, worker), 0)), caller);
        long serial = in.number();
        return new Confirmation(BitSet.valueOf(in.bytes()), serial);
    }

    /** It does not wait. A worker that has only a node which is not ready is cut off, so that one reports nothing. */
    void reportUnheardWorker(TypePatterns readable) {
        long nowNanos = System.nanoTime();
        reportedNanos.values().removeIf(sentNanos -> nowNanos - sentNanos >= BETWEEN_REPORTS_NANOS);
        if (link.isReadyWithAnUpgradedLeader() && reportedNanos.putIfAbsent(readable, nowNanos) == null)
            link.send(new Encoder().choice(Kind.UNHEARD).texts(readable.patterns()), NOTICE_TIMEOUT);
    }

    Offer receive(String consumer, Demand demand, long waitNanos, Caller caller) {
        Decoder in = link.call(receiving(consumer, demand, waitNanos), caller);
        List<Dealt> dealt = new ArrayList<>();
        long serial = in.number();
        for (var numbers = new Varints.Reader(in.bytes()); numbers.hasNext(); ) {
            int attempt = (int) numbers.next();
            int eventBytes = (int) numbers.next();
            long[] positions = new long[(int) numbers.next()];
            for (int i = 0; i < positions.length; i++) positions[i] = numbers.next() + (i == 0 ? 0 : positions[0]);
            dealt.add(new Dealt(new EventPositions(positions), serial + numbers.next(), attempt, eventBytes));
        }
        return new Offer(dealt, in.number(), in.text(), (int) in.number(), Duration.ofMillis(in.number()));
    }

    private static CompletableFuture<Encoder> answerReceive(Dealer dealer, Decoder in, long deadlineNanos) {
        String consumer = in.text();
        int max = (int) in.number();
        long mostBytes = in.number();
        long waitNanos = in.number();
        long largestBytes = in.number();
        long worker = in.number();
        if (max == 0)
            return dealer.confirm(consumer, worker, /* echo= */ mostBytes, leasesAtEnd(in))
                    .thenApply(answer -> new Encoder()
                            .number(answer.serial())
                            .bytes(answer.stale().toByteArray()));
        return dealer.receive(consumer, new Demand(max, mostBytes, largestBytes, worker), waitNanos, deadlineNanos)
                .thenApply(DealerCalls::encode);
    }

    private static Encoder encode(Offer offer) {
        List<Dealt> dealt = offer.dealt();
        long serial = dealt.isEmpty() ? 0 : dealt.getFirst().serial();
        var numbers = new Varints.Writer();
        for (Dealt one : dealt) {
            long[] positions = one.positions();
            numbers.add(one.attempt()).add(one.eventBytes()).add(positions.length);
            for (int i = 0; i < positions.length; i++) numbers.add(positions[i] - (i == 0 ? 0 : positions[0]));
            numbers.add(one.serial() - serial);
        }
        return new Encoder()
                .number(serial)
                .bytes(numbers.take())
                .number(offer.tooLarge())
                .text(offer.orderBy())
                .number(offer.maxAttempts())
                .number(offer.ackWithin().toMillis());
    }

    /** Gives the numbers, in the list, of the receipts that had ended. */
    BitSet settle(String consumer, List<Lease> leases, @Nullable Nack nack, Caller caller) {
        return BitSet.valueOf(
                link.call(settling(consumer, leases, nack), caller).bytes());
    }

    /** It does not wait. If the leader never hears of it, the offers run out, at no cost of an attempt either. */
    void giveBack(String consumer, List<Lease> leases) {
        if (!leases.isEmpty()) link.send(settling(consumer, leases, Nack.UNHANDLED), NOTICE_TIMEOUT);
    }

    /** It does not wait. If the leader never hears of it, these deliveries count only if the worker says that they failed. */
    void confirmHandOver(String consumer, List<Lease> leases) {
        if (!leases.isEmpty()) link.send(renewal(consumer, leases, true), NOTICE_TIMEOUT);
    }

    /** Answers as {@link #settle} does. */
    BitSet renew(String consumer, List<Lease> leases, Caller caller) {
        return BitSet.valueOf(
                link.call(renewal(consumer, leases, false), caller).bytes());
    }

    private static Encoder renewal(String consumer, List<Lease> leases, boolean areHandedOver) {
        return endWith(leases, new Encoder().choice(Kind.RENEW).text(consumer).flag(areHandedOver));
    }

    private static CompletableFuture<BitSet> answerRenew(Dealer dealer, Decoder in) {
        String consumer = in.text();
        boolean areHandedOver = in.flag();
        return dealer.renew(consumer, leasesAtEnd(in), areHandedOver);
    }

    private static Encoder encodeStale(BitSet stale) {
        return new Encoder().bytes(stale.toByteArray());
    }

    private static Encoder settling(String consumer, List<Lease> leases, @Nullable Nack nack) {
        var out = new Encoder(64 + 2 * Long.BYTES * leases.size())
                .choice(Kind.SETTLE)
                .text(consumer)
                .flag(nack != null);
        if (nack != null)
            out.flag(nack.failed()).text(nack.error()).number(nack.delay().toMillis());
        return endWith(leases, out);
    }

    private static Encoder endWith(List<Lease> leases, Encoder out) {
        for (Lease lease : leases) out.number(lease.position()).number(lease.serial());
        return out;
    }

    private static List<Lease> leasesAtEnd(Decoder in) {
        List<Lease> leases = new ArrayList<>();
        while (in.hasMore()) leases.add(new Lease(in.number(), in.number()));
        return leases;
    }

    private static CompletableFuture<BitSet> answerSettle(Dealer dealer, Decoder in) {
        String consumer = in.text();
        Nack nack = in.flag() ? new Nack(in.flag(), in.text(), Duration.ofMillis(in.number())) : null;
        List<Lease> leases = leasesAtEnd(in);
        // Each message that is parked gets a copy of the error.
        return dealer.settle(
                consumer,
                leases,
                nack == null ? null : nack.cutTo(ERROR_CHARACTERS_A_CALL / Math.max(1, leases.size())));
    }
}
