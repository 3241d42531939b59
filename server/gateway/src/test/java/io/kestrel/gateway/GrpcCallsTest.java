package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Delivery;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StartupException;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.StatusWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GrpcCallsTest extends GatewayTest {
    private static final Event SOLD =
            Event.of("SeatSold", "seat:A1").withData("é").withId(new UUID(1, 2)).withMetadata(Map.of("by", "ada"));

    private final ManagedChannel channel = connect();
    private final StoreGrpc.StoreBlockingStub calls = StoreGrpc.newBlockingStub(channel);

    @Test
    void allFiveAnswersAreValues() {
        Append sale =
                Append.of(SOLD).onlyIf(Clause.noneEver(Query.tagged("seat:A1"))).askingForMissed();
        assertThat(append(sale)).isEqualTo(new AppendResult.Committed(Position.of(1), Position.of(1), false));
        assertThat(append(sale.withKey("rival")))
                .isEqualTo(new AppendResult.Conflict(
                        new AppendResult.BrokenClause(0, Position.of(1)),
                        new AppendResult.Missed(store.events(), Position.of(1), false)));
        assertThat(store.events().getFirst().event()).isEqualTo(SOLD);
        assertThat(append(Append.of(Event.of(""))))
                .isInstanceOfSatisfying(
                        AppendResult.Invalid.class,
                        invalid -> assertThat(invalid.field()).isEqualTo("events[0].type"));
        for (AppendResult answer :
                List.of(new AppendResult.Unknown("lost"), new AppendResult.Refused("busy", Duration.ofMillis(30)))) {
            store.forcedAnswer = answer;
            assertThat(append(sale)).isEqualTo(answer);
        }
    }

    @Test
    void bytesThatAreNoRequestAreInvalid() {
        byte[] junk = {0x0a, 0x7f};
        assertThat(raw(StoreGrpc.getAppendMethod(), junk).getInvalid().getField())
                .isEqualTo("request");
        assertThatThrownBy(() -> raw(StoreGrpc.getReadMethod(), junk)).hasMessageStartingWith("INVALID_ARGUMENT");
    }

    @Test
    void noMethodOfOursIgnoresAFieldThatItDoesNotKnow() {
        byte[] field99 = {(byte) 0x98, 0x06, 0x01};
        for (MethodDescriptor<?, ?> method : AdminGrpc.getServiceDescriptor().getMethods())
            assertThatThrownBy(() -> raw(method, field99)).hasMessageContainingAll("INVALID_ARGUMENT", "#99");
        assertThat(store.adminSteps).isEmpty();
    }

    @Test
    void failuresCarryTheirReasonInTheTrailers() {
        var pin = new Metadata();
        pin.put(CallErrors.HISTORY, UUID.randomUUID().toString());
        var pinned = calls.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(pin));
        assertThat(failureOf(() -> pinned.read(Wire.Read.getDefaultInstance())))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining(store.history.toString());
        assertThat(failureOf(() -> calls.subscribe(ToWire.subscribe(Query.ALL, Position.START, UUID.randomUUID()))
                        .next()))
                .isInstanceOf(InvalidRequestException.class);
        store.ready = false;
        assertThat(failureOf(() -> calls.lookUp(ToWire.lookUp("k", Consistency.ANY))))
                .isInstanceOf(UnavailableException.class);
    }

    @Test
    void aScanCrossesPagesInBothDirectionsAndSaysWhenItsLimitCutItShort() {
        store.add(10, SOLD);
        Selection all = Selection.events(Query.ALL);
        assertScan(all.after(Position.of(2)), false, 3, 4, 5, 6, 7, 8, 9, 10);
        assertScan(all.backwards().before(Position.of(9)).limit(7), true, 8, 7, 6, 5, 4, 3, 2);
        assertScan(all.after(Position.of(4)).limit(6), false, 5, 6, 7, 8, 9, 10);
        assertScan(all.limit(0), true);
    }

    @Test
    void aScanThatSearchesForLongSendsEmptyPages() {
        store.add(2, SOLD);
        store.searching = true;
        Iterator<Wire.Page> pages =
                calls.scan(ToWire.scan(Selection.events(Query.ALL), Consistency.FRESH, store.history));

        Wire.Page signOfLife = pages.next();
        store.searching = false;

        assertThat(signOfLife.getHead()).isEqualTo(2);
        assertThat(signOfLife.getMatches().getEventsCount()).isZero();
        assertThat(pages)
                .toIterable()
                .flatMap(page -> page.getMatches().getEventsList())
                .hasSize(2);
    }

    @Test
    void aScanKeepsItsHeadAndWaitsForItsReader() {
        store.add(90, MEGABYTE);
        Iterator<Wire.Page> pages =
                calls.scan(ToWire.scan(Selection.events(Query.ALL), Consistency.FRESH, store.history));
        int events = pages.next().getMatches().getEventsCount();
        assertThat(restingValue(store.pagesRead)).isLessThan(10);
        store.add(1, SOLD);
        while (pages.hasNext()) {
            Wire.Page page = pages.next();
            assertThat(page.getHead()).isEqualTo(90);
            events += page.getMatches().getEventsCount();
        }
        assertThat(events).isEqualTo(90);
    }

    @Test
    void aSubscriptionDeliversHistoryThenLiveEventsAndReportsProgress() {
        store.add(5, SOLD);
        Iterator<Wire.Delivery> deliveries =
                calls.subscribe(ToWire.subscribe(Query.tagged("seat:A1"), Position.of(1), null));
        assertThat(deliveries.next().getHistory()).isEqualTo(store.history.toString());
        store.add(1, SOLD);
        store.add(3, Event.of("Other"));
        List<Long> seen = new ArrayList<>();
        Wire.Delivery delivery;
        do {
            delivery = deliveries.next();
            delivery.getEventsList().forEach(event -> seen.add(event.getPosition()));
        } while (delivery.getThrough() < 9);
        assertThat(seen).containsExactly(2L, 3L, 4L, 5L, 6L);
    }

    /** They are encoded in one array, and each is larger than the client's window. */
    @Test
    void liveEventsThatHaveToWaitAreNotOverwrittenByThoseOfAnotherSubscription() {
        List<Iterator<Wire.Delivery>> streams = new ArrayList<>();
        for (int i = 0; i < 3; i++) {
            streams.add(calls.subscribe(ToWire.subscribe(Query.ALL, Position.START, null)));
            await("the subscription", () -> store.shortcuts.size() == streams.size());
        }
        List<String> data = List.of("a".repeat(600_000), "b".repeat(600_000), "c".repeat(600_000));

        for (int i = 0; i < 3; i++) {
            var event = new StoredEvent(Position.of(1), 0, Event.of("Big").withData(data.get(i)));
            Predicate<Delivery> shortcut = store.shortcuts.get(i);
            await("room", () -> shortcut.test(new Delivery(List.of(event), event.position())));
        }

        for (int i = 0; i < 3; i++) {
            Wire.Delivery delivery = streams.get(i).next();
            while (delivery.getEventsCount() == 0) delivery = streams.get(i).next();
            assertThat(delivery.getEvents(0)
                            .getEvent()
                            .getData()
                            .toStringUtf8()
                            .chars()
                            .distinct())
                    .containsExactly((int) data.get(i).charAt(0));
        }
    }

    @Test
    void aStuckSubscriberSlowsOnlyItselfAndIsNeverToldOfProgressItHasNotSeen() {
        store.add(90, MEGABYTE);
        Iterator<Wire.Delivery> stuck = calls.subscribe(ToWire.subscribe(Query.ALL, Position.START, null));
        stuck.next();
        assertThat(restingValue(store.pagesRead)).isLessThan(10);
        assertThat(StoreGrpc.newBlockingStub(connect())
                        .append(ToWire.append(Append.of(SOLD)))
                        .hasCommitted())
                .isTrue();
        for (long position = 1; position <= 6; position++)
            assertThat(stuck.next().getThrough()).isEqualTo(position);
    }

    @Test
    void anOperatorReachesEveryStepAndLearnsWhyOneFailed() {
        var admin = AdminGrpc.newBlockingStub(channel);
        store.ready = false;
        assertThat(StatusWire.fromWire(admin.status(AdminWire.StatusRequest.getDefaultInstance())))
                .isEqualTo(store.status());
        assertThat(admin.init(AdminWire.InitRequest.getDefaultInstance()).getHistory())
                .isEqualTo(store.history.toString());
        admin.addVoter(AdminWire.AddVoterRequest.newBuilder()
                .setId("n4")
                .setPeerAddress("h:4")
                .build());
        admin.replaceVoter(AdminWire.ReplaceVoterRequest.newBuilder()
                .setReplaced("n2")
                .setId("n5")
                .setPeerAddress("h:5")
                .build());
        admin.declareEmptied(
                AdminWire.DeclareEmptiedRequest.newBuilder().setId("n2").build());
        admin.transferLeader(AdminWire.TransferLeaderRequest.getDefaultInstance());
        admin.vouch(AdminWire.VouchRequest.getDefaultInstance());
        assertThat(store.adminSteps)
                .containsExactly("found", "add n4 h:4", "replace n2 n5 h:5", "emptied n2", "transfer null", "vouch");
        assertThatThrownBy(() -> admin.removeVoter(
                        AdminWire.RemoveVoterRequest.newBuilder().setId("n1").build()))
                .hasMessage("FAILED_PRECONDITION: n1 is the last voter");
    }

    @Test
    void aTakenPortStopsTheStartAndNamesTheFlag() {
        assertThatThrownBy(() -> Gateway.start(store, store, GatewayOptions.of(gateway.grpcAddress(), ANY_PORT)))
                .isInstanceOf(StartupException.class)
                .hasMessageContainingAll("--grpc", "in use");
        assertThatThrownBy(() -> Gateway.start(store, store, GatewayOptions.of(ANY_PORT, gateway.httpAddress())))
                .isInstanceOf(StartupException.class)
                .hasMessageContainingAll("--http", "in use");
    }

    private AppendResult append(Append append) {
        return FromWire.appendResult(calls.append(ToWire.append(append)));
    }

    private <A> A raw(MethodDescriptor<?, A> method, byte[] request) {
        return ClientCalls.blockingUnaryCall(
                channel,
                method.toBuilder(RawExchange.BYTES, method.getResponseMarshaller())
                        .build(),
                CallOptions.DEFAULT,
                request);
    }

    private void assertScan(Selection selection, boolean truncated, long... positions) {
        List<Wire.Matches> pages = new ArrayList<>();
        calls.scan(ToWire.scan(selection, Consistency.FRESH, null))
                .forEachRemaining(page -> pages.add(page.getMatches()));
        assertThat(pages.stream()
                        .flatMap(page -> page.getEventsList().stream())
                        .mapToLong(Wire.StoredEvent::getPosition)
                        .toArray())
                .containsExactly(positions);
        assertThat(pages.removeLast().getTruncated()).isEqualTo(truncated);
        assertThat(pages).noneMatch(Wire.Matches::getTruncated);
    }

    private static @Nullable RuntimeException failureOf(Runnable call) {
        try {
            call.run();
            return null;
        } catch (StatusRuntimeException e) {
            return CallErrors.fromTrailers(e.getTrailers());
        }
    }
}
