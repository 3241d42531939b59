package io.kestrel.lab.bench.interfaces;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.cli.common.ClusterException;
import io.kestrel.lab.umadb.DCBGrpc;
import io.kestrel.lab.umadb.UmaWire;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** UmaDB's protocol on one node, through a stock gRPC client. */
final class UmaDbCaller implements Caller {
    private final ManagedChannel channel;

    UmaDbCaller(String address) {
        channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create())
                .disableRetry()
                .maxInboundMessageSize(256 << 20)
                .build();
    }

    @Override
    public long append(List<Event> events) {
        return stub(Call.TIMEOUT).append(write(events).build()).getPosition();
    }

    @Override
    public long decide(Deciding.Count call) {
        DCBGrpc.DCBBlockingStub store = stub(Call.TIMEOUT);
        UmaWire.Search newest =
                search(call.counter()).setBackwards(true).setLimit(1).build();
        while (true) {
            var facts = anyOf(call.counter());
            List<StoredEvent> history = List.of();
            if (call.history() != null) {
                history = events(store.read(search(call.history().tag()).build()));
                facts.mergeFrom(anyOf(call.history().tag()).build());
            }
            List<StoredEvent> latest = events(store.read(newest));
            // Two reads have no common head, and a condition has one `after`. The last event seen will do, since the
            // history is older than every count.
            long after = Stream.concat(history.stream(), latest.stream())
                    .mapToLong(seen -> seen.position().value())
                    .max()
                    .orElse(0);
            Event event = call.following(
                    latest.stream().map(StoredEvent::event).findFirst(), Digest.withoutPositions(history));
            try {
                return store.append(write(List.of(event))
                                .setUnless(UmaWire.Write.Unless.newBuilder()
                                        .setQuery(facts)
                                        .setAfter(after))
                                .build())
                        .getPosition();
            } catch (StatusRuntimeException e) {
                if (e.getStatus().getCode() != Status.Code.FAILED_PRECONDITION) throw e;
            }
        }
    }

    @Override
    public List<StoredEvent> read(String tag) {
        return events(stub(Call.TIMEOUT).read(search(tag).build()));
    }

    @Override
    public void subscribe(String tag, long after, Duration limit, Predicate<StoredEvent> wantsMore) {
        var request =
                UmaWire.Follow.newBuilder().setQuery(anyOf(tag)).setAfter(after).build();
        try (Context.CancellableContext stream = Context.current().withCancellation()) {
            stream.run(() -> {
                for (Iterator<UmaWire.Page> pages = stub(limit).subscribe(request); pages.hasNext(); ) {
                    if (!pages.next().getEntriesList().stream()
                            .map(UmaDbCaller::stored)
                            .allMatch(wantsMore)) return;
                }
                throw new ClusterException("The subscription ended early.");
            });
        }
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private DCBGrpc.DCBBlockingStub stub(Duration limit) {
        return DCBGrpc.newBlockingStub(channel).withDeadlineAfter(limit.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static UmaWire.AnyOf.Builder anyOf(String tag) {
        return UmaWire.AnyOf.newBuilder()
                .addItems(UmaWire.AnyOf.Tagged.newBuilder().addTags(tag));
    }

    private static UmaWire.Search.Builder search(String tag) {
        return UmaWire.Search.newBuilder().setQuery(anyOf(tag));
    }

    private static UmaWire.Write.Builder write(List<Event> events) {
        var write = UmaWire.Write.newBuilder();
        for (Event event : events) {
            write.addFactsBuilder()
                    .setType(event.type())
                    .addAllTags(event.tags())
                    .setData(ByteString.copyFrom(event.data().sharedArray()))
                    .setId(String.valueOf(event.id()));
        }
        return write;
    }

    private static List<StoredEvent> events(Iterator<UmaWire.Page> pages) {
        List<StoredEvent> events = new ArrayList<>();
        pages.forEachRemaining(page -> page.getEntriesList().forEach(entry -> events.add(stored(entry))));
        return events;
    }

    /** The protocol has no timestamps. */
    private static StoredEvent stored(UmaWire.Page.Entry entry) {
        UmaWire.Fact fact = entry.getFact();
        Event event = Event.of(
                fact.getType(), fact.getTagsList(), Data.wrap(fact.getData().toByteArray()));
        return new StoredEvent(Position.of(entry.getPosition()), 0, event);
    }
}
