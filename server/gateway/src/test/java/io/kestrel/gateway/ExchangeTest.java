package io.kestrel.gateway;

import static io.kestrel.gateway.RawExchange.append;
import static io.kestrel.gateway.RawExchange.read;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.CallOptions;
import io.grpc.Status;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limits;
import io.kestrel.model.Member;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExchangeTest extends GatewayTest {
    private static final Event SOLD = Event.of("SeatSold", "seat:A1");
    private static final Selection COUNT = Selection.count(Query.ALL);

    private final RawExchange stream = new RawExchange(connect());

    @Test
    void aHeldRequestDoesNotHoldUpTheOnesBehindIt() {
        stream.send(append(1, Append.of(Event.of("Held"))), append(2, Append.of(SOLD)));
        assertThat(stream.replies(1)).extracting(Wire.Reply::getId).containsExactly(2L);

        store.release.complete(null);
        Wire.Reply held = stream.replies(1).getFirst();
        assertThat(held.getId()).isEqualTo(1);
        assertThat(held.getAppend().getCommitted().getFirst()).isEqualTo(2);
    }

    @Test
    void repliesThatAreReadyTogetherShareAMessage() {
        stream.send(read(1, COUNT), read(2, COUNT), read(3, COUNT));
        assertThat(stream.next().getRepliesCount()).isEqualTo(3);
    }

    @Test
    void aGroupIsAnsweredMemberByMemberAndItsKeysCanBeLookedUp() {
        Append loser = Append.of(SOLD).onlyIf(Clause.noneEver(Query.tagged("seat:A1")));
        var group = new Group(Condition.NONE, List.of(Append.of(SOLD).withKey(""), loser, Append.of(SOLD)));
        Wire.GroupResult result = stream.ask(
                        Wire.Request.newBuilder().setGroup(ToWire.group(group)).build())
                .getGroup();

        var committed = new AppendResult.Committed(Position.of(1), Position.of(1), false);
        assertThat(FromWire.groupResult(result))
                .containsExactly(
                        committed,
                        new AppendResult.Conflict(new AppendResult.BrokenClause(0, Position.of(1))),
                        new AppendResult.Conflict(new AppendResult.FailedMember(1)));
        Wire.LookUp madeKey = ToWire.lookUp(result.getResults(0).getKey(), Consistency.FRESH);
        assertThat(FromWire.keyLookup(stream.ask(Wire.Request.newBuilder()
                                        .setLookUp(madeKey)
                                        .build())
                                .getLookUp())
                        .committed())
                .isEqualTo(committed);
    }

    @Test
    void badRequestsHarmNeitherTheirNeighboursNorTheStream() {
        byte[] badUtf8 = append(2, Append.of(Event.of("~")).withKey("k")).toByteArray();
        badUtf8[new String(badUtf8, StandardCharsets.ISO_8859_1).indexOf('~')] = (byte) 0xff;
        byte[] whole = append(3, Append.of(SOLD)).toByteArray();
        var strangeClause = append(4, Append.of(SOLD).onlyIf(Clause.noneEver(Query.ALL))).toBuilder();
        strangeClause
                .getAppendBuilder()
                .getConditionBuilder(0)
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                9,
                                UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                        .build());

        stream.sendFramed(
                append(1, Append.of(List.of())).toByteArray(),
                badUtf8,
                Arrays.copyOf(whole, whole.length - 5),
                strangeClause.build().toByteArray(),
                Wire.Request.newBuilder().setId(5).build().toByteArray(),
                append(6, Append.of(SOLD)).toByteArray());

        List<Wire.Reply> replies = stream.replies(6);
        assertThat(replies).extracting(Wire.Reply::getId).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
        assertThat(replies)
                .extracting(reply -> reply.getInvalid().getField())
                .containsExactly("events", "request", "request", "condition[0].#9", "call", "");
        assertThat(replies.get(1).getInvalid().getMessage()).contains("UTF-8");
        assertThat(stream.ask(read(7, COUNT)).getRead().getMatches(0).getCount())
                .isEqualTo(1);
    }

    @Test
    void theLargestAppendPassesAndLargerOnesAreInvalid() {
        Event almost = Event.of("B").withData("x".repeat(Limits.DATA_BYTES - 1));
        assertThat(stream.ask(append(1, Append.of(Collections.nCopies(8, almost))))
                        .getAppend()
                        .hasCommitted())
                .isTrue();
        for (int megabytes : new int[] {9, 20}) {
            Wire.Reply reply = stream.ask(append(megabytes, Append.of(Collections.nCopies(megabytes, almost))));
            assertThat(reply.getId()).isEqualTo(megabytes);
            assertThat(reply.getInvalid().getKind()).isEqualTo(Wire.Invalid.Kind.TOO_LARGE);
        }
    }

    @Test
    void aMillionEmptyEventsAreTurnedAwayBeforeTheyAreBuilt() {
        var bomb =
                Wire.Append.newBuilder().addAllEvents(Collections.nCopies(1_000_000, Wire.Event.getDefaultInstance()));
        assertThat(stream.ask(Wire.Request.newBuilder().setAppend(bomb).build())
                        .getInvalid()
                        .getMessage())
                .contains("more entries");
    }

    @Test
    void aMessageThatCannotBeSplitEndsTheStreamOnceEarlierRequestsAreAnswered() {
        stream.send(append(1, Append.of(Event.of("Held"))));
        byte[] good = Wire.Requests.newBuilder()
                .addRequests(append(2, Append.of(SOLD)))
                .build()
                .toByteArray();
        stream.sendBytes(ByteString.copyFrom(good)
                .concat(ByteString.copyFrom(new byte[] {0x0a, 0x7f}))
                .toByteArray());
        store.release.complete(null);

        assertThat(stream.replies(1).getFirst().getAppend().hasCommitted()).isTrue();
        assertThat(stream.closed.join().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
        assertThat(store.events()).hasSize(1);
    }

    @Test
    void aClientThatHasFinishedSendingStillGetsEveryAnswer() {
        stream.send(LongStream.range(0, 2000)
                .mapToObj(id -> append(id, Append.of(SOLD)))
                .toList());
        stream.finish();
        assertThat(stream.replies(2000)).allMatch(reply -> reply.getAppend().hasCommitted());
        assertThat(stream.closed.join().isOk()).isTrue();
    }

    @Test
    void aFollowerNamesTheLeaderAndEveryNodeNamesItsHistory() {
        stream.send(read(1, COUNT));
        Wire.Replies fromLeader = stream.next();
        assertThat(fromLeader.getHistory()).isEqualTo(store.history.toString());
        assertThat(fromLeader.hasLeader()).isFalse();

        store.leader = new Member("n2", "peer:2", "grpc:2", "http:2", true);
        stream.send(read(2, COUNT));
        assertThat(stream.next().getLeader())
                .isEqualTo(Wire.Leader.newBuilder()
                        .setId("n2")
                        .setGrpcAddress("grpc:2")
                        .build());
    }

    @Test
    void aNodeThatIsNotReadyAnswersPingsAndRefusesTheRest() {
        store.ready = false;
        await("a pong that says so", () -> {
            stream.send();
            Wire.Replies pong = stream.next();
            return pong.hasPong()
                    && !pong.getPong().getReady()
                    && !pong.getHistory().isEmpty();
        });
        assertThat(stream.ask(read(1, COUNT)).getRefused().getRetryAfterMillis())
                .isEqualTo(1500);
    }

    @Test
    void aNodeThatIsNotReadyDoesNotSpeakForTheClustersHistory() {
        store.ready = false;
        stream.sendBytes(Wire.Requests.newBuilder()
                .setHistory(UUID.randomUUID().toString())
                .addRequests(read(1, COUNT))
                .build()
                .toByteArray());
        assertThat(stream.replies(1)).allMatch(Wire.Reply::hasRefused);
    }

    @Test
    void aPinOnAnotherHistoryHoldsForTheRestOfTheStream() {
        stream.sendBytes(Wire.Requests.newBuilder()
                .setHistory(UUID.randomUUID().toString())
                .addRequests(append(1, Append.of(SOLD)))
                .build()
                .toByteArray());
        stream.send(read(2, COUNT));
        assertThat(stream.replies(2))
                .allMatch(reply -> reply.getInvalid().getKind() == Wire.Invalid.Kind.OTHER_HISTORY);
        assertThat(store.events()).isEmpty();
    }

    @Test
    void eachRequestHasItsOwnTimeout() {
        long beforeNanos = System.nanoTime();
        stream.ask(
                append(1, Append.of(SOLD)).toBuilder().setTimeoutMillis(600_000).build());
        assertThat(store.lastCaller.deadlineNanos() - beforeNanos).isGreaterThanOrEqualTo(600_000_000_000L);
        stream.ask(append(2, Append.of(SOLD)));
        assertThat(store.lastCaller.nanosLeft()).isLessThanOrEqualTo(5_000_000_000L);
    }

    @Test
    void anAppendThatFailsInsideTheStoreIsUnknownAndNotRefused() {
        assertThat(stream.ask(append(1, Append.of(Event.of("Crash"))))
                        .getAppend()
                        .hasUnknown())
                .isTrue();
    }

    @Test
    void aGreedyClientIsRefusedWhileAModestOneIsServed() {
        Event heavy = Event.of("Held").withData("x".repeat(100_000));
        for (int id = 0; id < 400; id++) stream.send(append(id, Append.of(heavy)));
        List<Wire.Reply> early = stream.replies(200);
        assertThat(early).allMatch(Wire.Reply::hasRefused);
        assertThat(gateway.bytesInFlight()).isLessThanOrEqualTo(BUDGET_BYTES / 2 + 200_000);

        assertThat(new RawExchange(connect())
                        .ask(append(1, Append.of(MEGABYTE)))
                        .getAppend()
                        .hasCommitted())
                .isTrue();

        store.release.complete(null);
        long committed = stream.replies(400 - early.size()).stream()
                .filter(reply -> reply.getAppend().hasCommitted())
                .count();
        assertThat(store.events()).hasSize((int) committed + 1);
    }

    @Test
    void aMessageWithNoRoomIsRefusedRequestByRequestAndItsPinStillHolds() {
        Event heavy = Event.of("Held").withData("x".repeat(20_000));
        stream.send(LongStream.range(0, 60)
                .mapToObj(id -> append(id, Append.of(heavy)))
                .toList());
        await("the share to fill", () -> gateway.bytesInFlight() > 3 << 20);

        stream.sendBytes(Wire.Requests.newBuilder()
                .setHistory(UUID.randomUUID().toString())
                .addAllRequests(LongStream.range(100, 110)
                        .mapToObj(id -> append(id, Append.of(MEGABYTE)))
                        .toList())
                .build()
                .toByteArray());

        assertThat(stream.replies(10))
                .allMatch(reply -> reply.getId() >= 100 && reply.getRefused().getRetryAfterMillis() > 0);
        assertThat(stream.ask(read(200, COUNT)).getInvalid().getKind()).isEqualTo(Wire.Invalid.Kind.OTHER_HISTORY);
    }

    @Test
    void compressedMessagesAreChargedAsInflatedAndKeepTheirOrder() {
        var zipped = new RawExchange(connect(), CallOptions.DEFAULT.withCompression("gzip"));

        zipped.send(append(1, Append.of(Event.of("Held").withData("x".repeat(Limits.DATA_BYTES)))));
        await("the charge", () -> gateway.bytesInFlight() > 3 * Limits.DATA_BYTES);
        // Each is Invalid at once, so the replies come in the order in which the requests were taken.
        for (int id = 2; id < 20; id++)
            zipped.send(append(id, Append.of(Event.of("").withData("x".repeat(id % 2 * 60_000)))));
        zipped.finish();

        List<Wire.Reply> replies = new ArrayList<>();
        while (replies.size() < 18) replies.addAll(zipped.next().getRepliesList());
        assertThat(replies)
                .allMatch(Wire.Reply::hasInvalid)
                .extracting(Wire.Reply::getId)
                .isSorted();
        store.release.complete(null);
        assertThat(zipped.replies(1).getFirst().getAppend().hasCommitted()).isTrue();
        assertThat(zipped.closed.join().isOk()).isTrue();
    }

    @Test
    void newConnectionsDoNotGetInOneByOneWhileTheLoopsAreBusy() throws IOException {
        // Each read is longer than a shift, so reads count the loops' passes over their sockets.
        store.readNanos = 60_000_000;
        for (RawExchange busy : List.of(stream, new RawExchange(connect()), new RawExchange(connect())))
            busy.send(LongStream.range(0, 1000).mapToObj(id -> read(id, COUNT)).toList());
        await("the loops to be busy", () -> store.reads.get() > 6);
        List<Socket> newcomers = new ArrayList<>();
        try {
            for (int i = 0; i < 200; i++)
                newcomers.add(new Socket(
                        gateway.grpcAddress().getAddress(),
                        gateway.grpcAddress().getPort()));
            int passesBefore = store.reads.get();

            for (Socket newcomer : newcomers)
                assertThat(newcomer.getInputStream().read())
                        .as("the server's settings")
                        .isNotNegative();

            assertThat(store.reads.get() - passesBefore).isLessThan(100);
        } finally {
            store.readNanos = 0;
            for (Socket newcomer : newcomers) newcomer.close();
        }
    }

    @Test
    void aClientThatDoesNotReadIsStalledAndLosesNothing() {
        store.add(1, MEGABYTE);
        stream.send(LongStream.range(0, 100)
                .mapToObj(id -> read(id, Selection.events(Query.ALL)))
                .toList());
        assertThat(restingValue(store.reads)).isLessThan(20);
        assertThat(stream.replies(100)).allMatch(Wire.Reply::hasRead);
    }

    @Test
    void aClosingGatewayRefusesNewRequestsAndAnswersThoseInFlight() {
        stream.send(append(1, Append.of(Event.of("Held"))));
        await("the append to arrive", () -> store.lastCaller.client() != 0);
        var closing = CompletableFuture.runAsync(gateway::close, Thread.ofPlatform()::start);
        await("a refusal", () -> stream.ask(read(2, COUNT)).hasRefused());
        store.release.complete(null);
        assertThat(stream.replies(1).getFirst().getAppend().hasCommitted()).isTrue();
        closing.join();
    }
}
