package io.kestrel.node.consumer;

import static io.kestrel.node.consumer.MessageFetcher.await;

import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import io.kestrel.node.api.TypePatterns;
import io.kestrel.node.read.Reads;
import io.kestrel.node.work.Unavailable;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Any node's side of consumers. The leader says which positions a worker gets, and this node reads those events from its own log. */
public final class NodeConsumers implements Consumers {
    private static final int PARKED_AT_ONCE = 1000;
    /** The largest, as objects and in an answer. */
    private static final int DECODED_QUERY_BYTES = 80 * Limits.QUERY_NAMES;

    private final DealerCalls leader;
    private final DealerLink link;
    private final Reads reads;
    private final MessageFetcher fetcher;
    private final ConsumerMonitor monitor;

    /** @param ownDealer gives null unless this node leads */
    public NodeConsumers(
            Dealer.Host host,
            PeerNetwork network,
            Supplier<@Nullable Dealer> ownDealer,
            Reads reads,
            ConsumerMonitor monitor) {
        this.link = new DealerLink(host, network, ownDealer);
        this.leader = new DealerCalls(link);
        this.reads = reads;
        this.fetcher = new MessageFetcher(leader, reads);
        this.monitor = monitor;
    }

    @Override
    public boolean put(ConsumerDefinition consumer, @Nullable String key, Caller caller) {
        return leader.put(consumer, key, caller);
    }

    @Override
    public boolean delete(String consumer, @Nullable String key, Caller caller) {
        return leader.delete(consumer, key, caller);
    }

    @Override
    public CompletableFuture<Optional<ConsumerDefinition>> definition(
            String consumer, Consistency consistency, Caller caller) {
        return reads.inPool(
                consistency, caller, view -> ConsumerRows.named(consumer, view).map(StoredConsumer::definition));
    }

    @Override
    public List<ConsumerStatus> list(Predicate<Query> wanted, Caller caller) {
        chargeForAQuery(caller);
        var all = new PackedStatuses();
        // Each is a task of its own, so that costly queries hold no thread of the pool for long.
        for (String passed = "";
                statusAfter(passed, wanted, caller).orElse(null) instanceof ConsumerStatus next;
                passed = next.definition().name()) all.add(next, caller.charge());
        return all;
    }

    private Optional<ConsumerStatus> statusAfter(String name, Predicate<Query> wanted, Caller caller) {
        return await(reads.inPool(
                name.isEmpty() ? Consistency.FRESH : Consistency.ANY,
                caller,
                view -> monitor.statusAfter(name, wanted, view)));
    }

    @Override
    public Optional<ConsumerStatus> find(String consumer, Caller caller) {
        chargeForAQuery(caller);
        return await(reads.inPool(
                Consistency.FRESH,
                caller,
                view -> ConsumerRows.named(consumer, view).flatMap(monitor::status)));
    }

    private static void chargeForAQuery(Caller caller) {
        if (!caller.charge().tryGrow(DECODED_QUERY_BYTES)) throw Unavailable.overloaded();
    }

    @Override
    public ReceivedMessages receive(String consumer, String worker, int max, Duration wait, Caller caller) {
        return fetcher.receive(consumer, DealerCalls.workerNamed(worker), max, wait, caller);
    }

    @Override
    public Confirmed confirm(String consumer, String worker, String echo, List<String> receipts, Caller caller) {
        Confirmation answer = leader.confirm(
                consumer,
                DealerCalls.workerNamed(worker),
                Confirmation.parseEcho(echo),
                receipts.stream().map(Lease::parse).toList(),
                caller);
        return new Confirmed(answer.stale().stream().mapToObj(receipts::get).toList(), Long.toString(answer.serial()));
    }

    @Override
    public void reportUnheardWorker(TypePatterns readable) {
        leader.reportUnheardWorker(readable);
    }

    @Override
    public void confirmHandOver(String consumer, List<ConsumerMessage> messages) {
        leader.confirmHandOver(consumer, leases(messages));
    }

    @Override
    public void giveBack(String consumer, List<ConsumerMessage> messages) {
        leader.giveBack(consumer, leases(messages));
    }

    private static List<Lease> leases(List<ConsumerMessage> messages) {
        return messages.stream()
                .map(message -> Lease.parse(message.receipt().token()))
                .toList();
    }

    @Override
    public boolean holds(Receipt receipt, Caller caller) {
        return leader.holds(receipt, caller);
    }

    @Override
    public List<String> settle(String consumer, List<String> receipts, @Nullable Nack nack, Caller caller) {
        BitSet stale =
                leader.settle(consumer, receipts.stream().map(Lease::parse).toList(), nack, caller);
        return stale.stream().mapToObj(receipts::get).toList();
    }

    @Override
    public List<ParkedMessage> parked(String consumer, Position after, Consistency consistency, Caller caller) {
        // The pool would take an Invalid for a fault of the node.
        return await(reads.inPool(
                        consistency,
                        caller,
                        view -> ConsumerRows.named(consumer, view)
                                .map(found -> new ConsumerRows(found.id())
                                        .parked(view, after.value(), view.head(), PARKED_AT_ONCE).stream()
                                                .map(ConsumerRows.Parked::message)
                                                .toList())))
                .orElseThrow(() -> StoredConsumer.unknown(consumer));
    }

    @Override
    public long replay(String consumer, @Nullable Position position, @Nullable String key, Caller caller) {
        return leader.unpark(consumer, position == null ? 0 : ofMessage(position), false, key, caller);
    }

    @Override
    public long discard(String consumer, Position position, @Nullable String key, Caller caller) {
        return leader.unpark(consumer, ofMessage(position), true, key, caller);
    }

    private static long ofMessage(Position position) {
        if (position.value() == 0)
            throw InvalidRequestException.malformed("position", "is missing or 0; give that of a parked message");
        return position.value();
    }

    @Override
    public void requireAvailable() {
        link.requireAvailable();
    }
}
