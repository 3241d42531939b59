package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.kestrel.model.Append;
import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Clause;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.protocol.BalanceWire;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore has kept two events, and two more have come since. So 3 is a lost cursor, and the event at 3 has {@code base + 1}. */
class CursorGuardTest extends HttpAppendFixture {
    private static final long LOST = 3;
    private static final String REFUSAL = "3 is no cursor of the history";

    private final StoreGrpc.StoreBlockingStub grpc = StoreGrpc.newBlockingStub(connect());
    private long base;

    @BeforeEach
    void restore() {
        store.add(2, Event.of("Old"));
        base = store.restore();
        store.add(1, Event.of("SeatSold", "seat:A1"));
        store.add(1, Event.of("New"));
    }

    @Test
    void everyRouteRefusesALostCursor() {
        String free = SALE.replace("A1", "A2").replace("'after':0", "'after':3");
        List<Answer> answers = List.of(
                append(free),
                post("/v1/explain", free),
                post("/v1/group", "{'shared':[{'query':{},'after':3}],'members':[{'events':[{'type':'A'}]}]}"),
                post("/v1/read", "{'after':3}"),
                post("/v1/read", "{'before':4}"),
                post("/v1/read", "{'atLeast':3}"),
                post("/v1/read", "{'queries':[{},{'after':3,'count':true}]}"),
                post("/v1/count", "{'after':3}"),
                get("/v1/lookup?key=k&atLeast=3"),
                post("/v1/balances", "{'rule':'r','atLeast':3}"),
                get("/v1/rules?atLeast=3"),
                get("/v1/subscribe?after=3"),
                send(request("/v1/subscribe").header("Last-Event-ID", "3")),
                send(request("/v1/consumers/mail").PUT(HttpRequest.BodyPublishers.ofString("{\"after\":3}"))),
                get("/v1/consumers/mail/parked?after=3"),
                post("/v1/consumers/mail/replay", "{'position':3}"),
                post("/v1/consumers/mail/discard", "{'position':3}"),
                dcbRead("{\"from\":4}"),
                dcbRead("{\"from\":3,\"backwards\":true}"),
                post("/dcb/append", "{'events':[{'type':'A'}],'condition':{'failIfEventsMatch':{},'after':3}}"));

        assertThat(answers).allSatisfy(answer -> {
            assertThat(answer.status()).as("%s", answer).isEqualTo(422);
            assertThat(answer.json().toString()).contains("other_history", REFUSAL);
        });
        assertThat(store.events()).hasSize(4);
    }

    @Test
    void soDoesEveryGrpcCall() {
        var selection = ToWire.selection(Selection.events(Query.ALL).after(Position.of(LOST)));
        var consumers = ConsumersGrpc.newBlockingStub(connect());
        List<ThrowingCallable> calls = List.of(
                () -> grpc.read(Wire.Read.newBuilder().addSelections(selection).build()),
                () -> grpc.read(Wire.Read.newBuilder().setAtLeast(LOST).build()),
                () -> grpc.lookUp(
                        Wire.LookUp.newBuilder().setKey("k").setAtLeast(LOST).build()),
                () -> grpc.listRules(
                        Wire.ListRulesRequest.newBuilder().setAtLeast(LOST).build()),
                () -> grpc.scan(Wire.ScanRequest.newBuilder()
                                .setSelection(selection)
                                .build())
                        .next(),
                () -> grpc.scan(Wire.ScanRequest.newBuilder().setAtLeast(LOST).build())
                        .next(),
                () -> grpc.balances(Wire.BalancesRequest.newBuilder()
                                .setRule("r")
                                .setAtLeast(LOST)
                                .build())
                        .next(),
                () -> grpc.balances(BalanceWire.request(
                                BalanceQuery.of("r", ""),
                                Consistency.FRESH,
                                new BalanceBookmark(Position.of(LOST), Rule.onPrefix("r", "a", 1, "A"), ""),
                                null))
                        .next(),
                () -> grpc.subscribe(Wire.SubscribeRequest.newBuilder()
                                .setAfter(LOST)
                                .build())
                        .next(),
                () -> consumers.listParked(ConsumersWire.ListParkedRequest.newBuilder()
                        .setConsumer("mail")
                        .setAfter(LOST)
                        .build()));
        var exchange = new RawExchange(connect());

        calls.forEach(call -> assertThatThrownBy(call).hasMessageContaining(REFUSAL));
        assertThat(grpc.append(ToWire.append(sale("A2", LOST))).toString()).contains(REFUSAL);
        assertThat(exchange.ask(RawExchange.append(1, sale("A2", LOST))).toString())
                .contains(REFUSAL);
        assertThat(exchange.ask(RawExchange.read(2, Selection.count(Query.ALL).after(Position.of(LOST))))
                        .toString())
                .contains(REFUSAL);
    }

    /** As from a second restore of the same backup, or from a lost history whose founder's clock was ahead. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCursorOfAHistoryWithALaterBaseIsNotTakenForUpToDate(boolean hasForked) {
        long foreign = base + 1_000_000;
        if (!hasForked) {
            store.history = store.ancestors.getFirst().history();
            store.ancestors = List.of();
        }
        var selection = Selection.events(Query.ALL).after(Position.of(foreign));

        assertThat(List.of(
                        post("/v1/read", "{'after':%d}".formatted(foreign)),
                        post("/v1/read", "{'after':%d,'consistency':'any'}".formatted(foreign)),
                        post("/v1/read", "{'queries':[{},{'after':%d,'count':true}]}".formatted(foreign)),
                        post("/v1/count", "{'after':%d}".formatted(foreign)),
                        get("/v1/subscribe?after=" + foreign),
                        dcbRead("{\"from\":%d}".formatted(foreign))))
                .allSatisfy(answer -> {
                    assertThat(answer.status()).as("%s", answer).isEqualTo(422);
                    assertThat(answer.json().toString()).contains("beyond_head");
                });
        List<ThrowingCallable> calls = List.of(
                () -> grpc.read(Wire.Read.newBuilder()
                        .addSelections(ToWire.selection(selection))
                        .build()),
                () -> grpc.scan(Wire.ScanRequest.newBuilder()
                                .setSelection(ToWire.selection(selection))
                                .build())
                        .next(),
                () -> grpc.subscribe(Wire.SubscribeRequest.newBuilder()
                                .setAfter(foreign)
                                .build())
                        .next());
        calls.forEach(call -> assertThatThrownBy(call).hasMessageContaining("beyond the end of the log"));
        assertThat(new RawExchange(connect())
                        .ask(RawExchange.read(1, selection))
                        .getInvalid()
                        .getKind())
                .isEqualTo(Wire.Invalid.Kind.BEYOND_HEAD);
    }

    @Test
    void answersGiveCursorsAndTheyAreTakenBack() {
        JsonNode read = post("/v1/read", "{'after':1}").json();
        assertThat(read.findValues("position").stream().map(JsonNode::asLong)).containsExactly(2L, 3L, 4L);
        assertThat(read.findValues("cursor").stream().map(JsonNode::asLong))
                .containsExactly(2L, base + 1, base + 2, base + 2);
        assertThat(post("/v1/count", "{'after':%d,'before':%d,'atLeast':%d}".formatted(2, base + 2, base + 2))
                        .json())
                .isEqualTo(json("{'count':1,'head':4,'cursor':%d}".formatted(base + 2)));
        assertThat(dcbRead("{\"from\":%d}".formatted(base + 1)).json().findValues("position").stream()
                        .map(JsonNode::asLong))
                .containsExactly(base + 1, base + 2);

        assertThat(append(SALE.replace("'after':0", "'after':2"))
                        .json()
                        .path("cursor")
                        .asLong())
                .as("the conflict")
                .isEqualTo(base + 1);
        assertThat(append(SALE.replace("'after':0", "'after':" + (base + 1))).json())
                .isEqualTo(json("{'first':5,'last':5,'cursor':%d,'duplicate':false}".formatted(base + 3)));
        var exchange = new RawExchange(connect());
        assertThat(exchange.ask(RawExchange.append(1, sale("A1", base + 2)))
                        .getAppend()
                        .hasConflict())
                .isTrue();
        assertThat(exchange.ask(RawExchange.append(2, sale("A1", base + 3)))
                        .getAppend()
                        .hasCommitted())
                .isTrue();
    }

    @Test
    void withItsHistoryANumberIsAPositionUnlessItCanOnlyBeACursor() {
        var headers = new Metadata();
        headers.put(CallErrors.HISTORY, store.history.toString());
        var pinned = grpc.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));

        assertThat(pinned.append(ToWire.append(sale("A1", 3))).hasCommitted()).isTrue();
        assertThat(pinned.append(ToWire.append(sale("A1", base + 2))).hasConflict())
                .isTrue();
        assertThat(pinned.append(ToWire.append(sale("A1", base + 3))).hasCommitted())
                .isTrue();
    }

    @Test
    void aNodeThatHasYetToLearnItsAncestorsTakesAndGivesNoCursor() {
        store.ancestors = List.of();

        assertThat(append(SALE.replace("'after':0", "'after':3")).status()).isEqualTo(503);
        assertThat(post("/v1/read", "{}").json().findValues("cursor")).isEmpty();
        assertThat(dcbRead("{}").status()).isEqualTo(503);
    }

    @Test
    void aNodeThatIsNotReadyRefusesOnlyForNow() {
        store.ready = false;

        assertThat(post("/v1/read", "{'after':3}").status()).isEqualTo(503);
    }

    @Test
    void theKeyIsJudgedFirst() {
        append(SALE.replace("A1", "A2"));

        Answer repeat = append(SALE.replace("A1", "A2").replace("'after':0", "'after':3"));

        assertThat(repeat.json().path("duplicate").asBoolean()).as("%s", repeat).isTrue();
        assertThat(store.events()).hasSize(5);
    }

    /** The node sends such an append again by itself, and the next history may have given its {@code after} to another event. */
    @Test
    void anAppendIsNotResentIntoTheNextHistory() {
        store.ready = false;
        var answer = CompletableFuture.supplyAsync(() -> post(
                "/dcb/append?timeoutMillis=1000",
                "{'events':[{'type':'A'}],'condition':{'failIfEventsMatch':{},'after':%d}}".formatted(base + 2)));
        await("the first attempt", () -> store.lastKey != null || answer.isDone());
        store.history = UUID.randomUUID();
        store.ready = true;

        assertThat(answer.join().status()).isEqualTo(503);
        assertThat(store.events()).hasSize(4);
    }

    private Answer dcbRead(String options) {
        return get("/dcb/read?options=" + URLEncoder.encode(options, StandardCharsets.UTF_8));
    }

    private static Append sale(String seat, long after) {
        return Append.of(Event.of("SeatSold", "seat:" + seat))
                .onlyIf(Clause.noneAfter(Query.tagged("seat:" + seat), Position.of(after)));
    }
}
