package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.kestrel.gateway.call.ResendKey;
import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.node.api.Caller;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UmaDbTest extends GatewayTest {
    private static final Uma.Query SEAT = Uma.Query.newBuilder()
            .addItems(Uma.Query.Item.newBuilder().addTags("seat:A1"))
            .build();
    private static final Uma.Query ALL = Uma.Query.getDefaultInstance();
    private static final long NO_HEAD = 0;

    private final DCBGrpc.DCBBlockingStub uma = DCBGrpc.newBlockingStub(connect());

    @Test
    void aResendIsRecognisedByItsUuidsAndARivalGetsAnIntegrityError() throws InvalidProtocolBufferException {
        Uma.AppendRequest.Builder sale = unless(SEAT, 0).addEvents(sold()).addEvents(sold());
        assertThat(append(sale)).isEqualTo(2);
        assertThat(append(sale)).isEqualTo(2);

        StatusRuntimeException rival = failure(unless(SEAT, 0).addEvents(sold()));
        assertThat(rival.getStatus().getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION);
        byte[] details = Objects.requireNonNull(rival.getTrailers())
                .get(Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER));
        assertThat(Uma.ErrorResponse.parseFrom(details).getKindValue()).isEqualTo(2);
        assertThat(failure(sale.removeEvents(1))).hasMessageStartingWith("FAILED_PRECONDITION");
        assertThat(store.events()).hasSize(2);
    }

    @Test
    void aResendIsRecognisedWhateverTheOrderOfItsMetadata() {
        for (Uma.AppendRequest.Builder request : List.of(unless(SEAT, 0), Uma.AppendRequest.newBuilder())) {
            Uma.Event sale = sold().build();
            Uma.Event first = sold().build();
            long position = append(request.clone().addEvents(first).addEvents(with(sale, "user", "by", "channel")));
            assertThat(append(request.clone().addEvents(first).addEvents(with(sale, "channel", "user", "by"))))
                    .isEqualTo(position);
            assertThat(append(request.clone().addEvents(first).addEvents(with(sale, "by", "channel", "user"))))
                    .isEqualTo(position);
        }
        assertThat(store.events()).hasSize(4);
    }

    /** A Declined closes that key, so no copy can commit later. */
    @Test
    void aConditionalSaleHasOneKeyUnderEveryTrace() {
        Uma.Event sale = sold().build();
        String json = "{'events':[{'type':'Sold','tags':['s'],'id':'%s','metadata':{'traceparent':'%s'}}],"
                + "'condition':{'failIfEventsMatch':{'items':[{'tags':['s']}]}}}";
        UUID id = UUID.randomUUID();
        Set<String> keys = new HashSet<>();

        for (String trace : List.of("1", "2")) {
            append(unless(SEAT, 0).addEvents(traced(sale, trace)));
            keys.add(Objects.requireNonNull(store.lastKey));
            post("/dcb/append", json.formatted(id, trace));
            keys.add(Objects.requireNonNull(store.lastKey));
        }

        assertThat(keys).hasSize(2);
        post("/dcb/append", json.formatted(id, "1").replace("'failIf", "'after':2,'failIf"));
        assertThat(store.events()).hasSize(3);
    }

    /** Its condition misses its own event, so only a key keeps it from landing twice. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoAttemptsThatOverlapAreStoredOnce(boolean overHttp) {
        Uma.Event note = sold().clearTags().build();
        String json = "{'events':[{'type':'Sold','id':'%s','metadata':{'traceparent':'%s'}}],"
                + "'condition':{'failIfEventsMatch':{'items':[{'tags':['s']}]}}}";
        Function<String, Long> attempt = trace -> overHttp
                ? post("/dcb/append?timeoutMillis=60000", json.formatted(note.getUuid(), trace))
                        .json()
                        .path("position")
                        .asLong()
                : append(unless(SEAT, 0).addEvents(traced(note, trace)));
        store.holdsNextAppend.set(true);
        var first = CompletableFuture.supplyAsync(() -> attempt.apply("1"), Thread::startVirtualThread);
        await("the first attempt", () -> !store.holdsNextAppend.get());

        assertThat(attempt.apply("2")).isOne();
        store.release.complete(null);

        assertThat(first.join()).isOne();
        assertThat(attempt.apply("1")).isOne();
        assertThat(store.events()).hasSize(1);
    }

    @Test
    void aSaleThatThePreviousReleaseDeclinedStaysDeclinedUnderAnotherTraceUntilItIsDecidedAgain() {
        Uma.Event sale = sold().clearMetadata().build();
        store.close(
                previousKeyOf(unless(SEAT, 0).addEvents(traced(sale, "1"))),
                new AppendResult.BrokenRule("one-a-seat", "seat:A1", 1, 1));

        assertThat(failure(unless(SEAT, 0).addEvents(traced(sale, "2")))).hasMessageContaining("one-a-seat");

        store.add(1, Event.of("Released"));
        assertThat(append(unless(SEAT, 1).addEvents(traced(sale, "3")))).isEqualTo(2);
    }

    @Test
    void anAttemptWhoseKeyAnEarlierReleaseClaimedAndItsCallerAbandonedStaysSoUnderAnotherTrace() {
        Uma.Event sale = sold().clearMetadata().build();
        store.close(claim(unless(SEAT, 0).addEvents(traced(sale, "1"))), new AppendResult.Abandoned());

        assertThat(failure(unless(SEAT, 0).addEvents(traced(sale, "2")))).hasMessageContaining("abandoned");
    }

    @Test
    void aClaimedKeyThatHadNoAnswerIsClosedBeforeAResendIsStored() {
        Uma.Event sale = sold().clearMetadata().build();
        String claimed = claim(unless(SEAT, 0).addEvents(traced(sale, "1")));

        assertThat(append(unless(SEAT, 0).addEvents(traced(sale, "2")))).isOne();

        assertThat(store.lookUp(claimed, Consistency.FRESH, Caller.within(1, Duration.ofMinutes(1)))
                        .join()
                        .declined())
                .isNotNull();
        assertThat(append(unless(SEAT, 0).addEvents(traced(sale, "1")))).isOne();
        assertThat(store.events()).hasSize(1);
    }

    /** Leaves the claim that a node made before entry format 5, and returns the claimed key. */
    private String claim(Uma.AppendRequest.Builder request) {
        store.nextAnswers.add(InvalidRequestException.malformed("events", "only its key is wanted")
                .answer());
        assertThat(failure(request)).hasMessageContaining("only its key is wanted");
        String untraced = Objects.requireNonNull(store.lastKey);
        String key = previousKeyOf(request);
        int digestAt = key.lastIndexOf(':');
        store.close(
                key.substring(0, digestAt) + "~" + untraced.substring(untraced.lastIndexOf(':') + 1)
                        + key.substring(digestAt),
                new AppendResult.Abandoned());
        return key;
    }

    /** An event of {@link #sold} with no metadata but its trace, under the key of the whole request. */
    private void storeAsAnEarlierRelease(Uma.AppendRequest.Builder request) {
        Uma.Event sale = request.getEvents(0);
        String metadata = sale.getMetadataCount() == 0 ? "" : "'traceparent':'1'";
        String body = "{'key':'%s','events':[{'type':'Sold','tags':['seat:A1'],'id':'%s','metadata':{%s}}]}";
        assertThat(post("/v1/append", body.formatted(previousKeyOf(request), sale.getUuid(), metadata))
                        .status())
                .isEqualTo(200);
    }

    private static String previousKeyOf(Uma.AppendRequest.Builder request) {
        Event identified =
                Event.of("Sold").withId(UUID.fromString(request.getEvents(0).getUuid()));
        return Objects.requireNonNull(ResendKey.of("umadb", request.build()::toByteArray, List.of(identified)));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void anAppendThatAnEarlierReleaseStoredIsKnownUnderAnyTraceOrNone(boolean hadATrace, boolean isConditional) {
        Uma.Event sale = sold().clearMetadata().build();
        Uma.AppendRequest.Builder request = isConditional ? unless(SEAT, 0) : Uma.AppendRequest.newBuilder();
        storeAsAnEarlierRelease(request.clone().addEvents(hadATrace ? traced(sale, "1") : sale.toBuilder()));

        for (var resend : List.of(traced(sale, "1"), traced(sale, "2"), sale.toBuilder()))
            assertThat(append(request.clone().addEvents(resend))).isOne();
        assertThat(store.events()).hasSize(1);
    }

    @Test
    void onlyOneOfTwoAttemptsNeedHaveATrace() {
        for (boolean tracedFirst : List.of(true, false)) {
            Uma.Event sale = sold().build();
            String json = "{'events':[{'type':'Sold','id':'" + UUID.randomUUID() + "'%s}]}";
            for (boolean isTraced : List.of(tracedFirst, !tracedFirst)) {
                append(Uma.AppendRequest.newBuilder()
                        .addEvents(isTraced ? traced(sale, "1").build() : sale));
                post("/dcb/append", json.formatted(isTraced ? ",'metadata':{'traceparent':'1'}" : ""));
            }
        }

        assertThat(store.events()).hasSize(4);
    }

    @Test
    void aRetryUnderAnotherTraceIsRecognisedPastAMarker() {
        append(Uma.AppendRequest.newBuilder()
                .setTrackingInfo(
                        Uma.TrackingInfo.newBuilder().setSource("upstream").setPosition(7)));
        Uma.Event sale = sold().build();
        long position = append(unless(ALL, 0).addEvents(traced(sale, "1")));

        assertThat(append(unless(ALL, 0).addEvents(traced(sale, "2")))).isEqualTo(position);
    }

    @Test
    void aRetryUnderAnotherTraceDoesNotConflictWithItself() {
        store.add(1, Event.of("A"));
        Uma.Event note = sold().clearTags().build();
        Uma.Event sale = sold().build();
        assertThat(append(unless(SEAT, 0).addEvents(note).addEvents(traced(sale, "1"))))
                .isEqualTo(3);
        append(Uma.AppendRequest.newBuilder().addEvents(sold()));

        assertThat(append(unless(SEAT, 0).addEvents(note).addEvents(traced(sale, "2"))))
                .isEqualTo(3);

        for (Uma.Event other : List.of(
                sold().build(),
                sale.toBuilder().setData(ByteString.copyFromUtf8("x")).build()))
            assertThat(failure(unless(SEAT, 0).addEvents(note).addEvents(traced(other, "2"))))
                    .hasMessageStartingWith("FAILED_PRECONDITION");
        assertThat(store.events()).hasSize(4);
    }

    @Test
    void norDoesOneThroughTheRoutesOfTheDcbSuite() {
        String sale = "{'events':[{'type':'Sold','tags':['s'],'id':'%s','metadata':{'traceparent':'%s'}}],"
                + "'condition':{'failIfEventsMatch':{'items':[{'tags':['s']}]}}}";
        UUID id = UUID.randomUUID();
        post("/dcb/append", sale.formatted(id, 1));

        assertThat(post("/dcb/append", sale.formatted(id, 2)).toString()).contains("\"appendConditionFailed\":false");
        assertThat(post("/dcb/append", sale.formatted(UUID.randomUUID(), 2)).toString())
                .contains("\"appendConditionFailed\":true");
        assertThat(store.events()).hasSize(1);
    }

    @Test
    void aRetryUnderAnotherTraceIsStoredOnceWithoutAConditionToo() {
        Uma.Event sale = sold().build();
        String json = "{'events':[{'type':'Sold','tags':['s'],'id':'%s','metadata':{'traceparent':'%s'}}]}";
        UUID id = UUID.randomUUID();

        for (String trace : List.of("1", "2")) {
            assertThat(append(Uma.AppendRequest.newBuilder().addEvents(traced(sale, trace))))
                    .isEqualTo(1);
            post("/dcb/append", json.formatted(id, trace));
        }

        assertThat(store.events()).hasSize(2);
        Uma.Event other = sale.toBuilder().setData(ByteString.copyFromUtf8("x")).build();
        assertThat(append(Uma.AppendRequest.newBuilder().addEvents(traced(other, "1"))))
                .isEqualTo(3);
    }

    @Test
    void butARivalWithAKeyOfItsOwnLoses() {
        String sale = ("{'events':[{'type':'Sold','tags':['s'],'id':'%s','metadata':{'traceparent':'%s'}}],"
                        + "'condition':{'failIfEventsMatch':{'items':[{'tags':['s']}]}}}")
                .replace('\'', '"');
        UUID idOfTheSeat = UUID.randomUUID();

        assertThat(Stream.of("ada", "bob")
                        .map(buyer -> send(request("/dcb/append")
                                        .header("Idempotency-Key", buyer)
                                        .POST(BodyPublishers.ofString(sale.formatted(idOfTheSeat, buyer))))
                                .toString()))
                .satisfiesExactly(
                        first -> assertThat(first).contains("\"appendConditionFailed\":false"),
                        second -> assertThat(second).contains("\"appendConditionFailed\":true"));
    }

    @Test
    void aResendIsRecognisedByTheKeyThatAnEarlierBuildMadeFromUnsortedMetadata() throws NoSuchAlgorithmException {
        Uma.Event sale = with(sold().build(), "user", "by");
        appendAsAnEarlierBuild(sale);

        assertThat(append(Uma.AppendRequest.newBuilder().addEvents(sale))).isEqualTo(1);
        assertThat(store.events()).hasSize(1);
    }

    /** With the key that {@code a69ddc4f} makes, from the bytes as they were sent. */
    private void appendAsAnEarlierBuild(Uma.Event sale) throws NoSuchAlgorithmException {
        byte[] request = Uma.AppendRequest.newBuilder().addEvents(sale).build().toByteArray();
        String digest =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(request), 0, 16);
        String body =
                "{'key':'umadb:%s:%s','events':[{'type':'Sold','tags':['seat:A1'],'id':'%s','metadata':{'by':'x','user':'x'}}]}"
                        .formatted(sale.getUuid(), digest, sale.getUuid());
        assertThat(post("/v1/append", body).status()).isEqualTo(200);
    }

    @Test
    void aRequestIsAppendedAgainOnlyIfItsEventsHaveNoIdentity() {
        Uma.Query other = Uma.Query.newBuilder()
                .addItems(Uma.Query.Item.newBuilder().addTags("other"))
                .build();
        String nil = new UUID(0, 0).toString();
        assertCopies(1, Uma.AppendRequest.newBuilder().addEvents(sold()));
        Uma.AppendRequest.Builder ofEitherRival = unless(SEAT, 1).addEvents(sold().setUuid(nil));
        append(ofEitherRival);
        assertThat(failure(ofEitherRival)).hasMessageStartingWith("FAILED_PRECONDITION");
        assertCopies(2, Uma.AppendRequest.newBuilder().addEvents(sold().setUuid(nil)));
        assertCopies(2, Uma.AppendRequest.newBuilder().addEvents(sold().clearUuid()));
        assertCopies(1, unless(other, 0).addEvents(sold()));
        assertThat(failure(unless(SEAT, 1).addEvents(sold().setUuid(nil).setData(ByteString.copyFromUtf8("a rival")))))
                .hasMessageStartingWith("FAILED_PRECONDITION");
    }

    @Test
    void anAppendWhoseConnectionBrokeIsUnavailableYetCommitsAndItsResendIsStoredOnce() throws IOException {
        Uma.AppendRequest.Builder sale = Uma.AppendRequest.newBuilder().addEvents(sold().setEventType("Held"));
        ManagedChannel doomed = connect();
        Caller before = store.lastCaller;
        var first = DCBGrpc.newFutureStub(doomed).append(sale.build());
        await("the append to reach the store", () -> !store.lastCaller.equals(before));
        doomed.shutdownNow();
        assertThat(Status.fromThrowable(assertThrows(ExecutionException.class, first::get))
                        .getCode())
                .isEqualTo(Status.Code.UNAVAILABLE);

        store.release.complete(null);
        await("it to commit", () -> store.events().size() == 1);
        assertThat(append(sale)).isEqualTo(1);
        assertThat(store.events()).hasSize(1);
        // No server can prevent that, so the guide must not promise otherwise.
        assertThat(Files.readString(Path.of("../../docs/compatibility.md")).replaceAll("\\s+", " "))
                .containsPattern("After [^.]*`UNAVAILABLE`[^.]* the append may have committed");
    }

    @Test
    void startIsInclusiveAndAfterIsExclusive() {
        assertThat(uma.read(Uma.ReadRequest.getDefaultInstance()).next().hasHead())
                .isFalse();
        assertThat(uma.head(Uma.HeadRequest.getDefaultInstance()).hasPosition()).isFalse();
        store.add(8, Event.of("A"));
        assertRead(read().setStart(5).setBatchSize(2), 8, 5, 6, 7, 8);
        assertRead(read().setAfter(5), NO_HEAD, 6, 7, 8);
        assertRead(read().setAfter(-1), NO_HEAD);
        assertRead(read().setStart(6).setBackwards(true).setLimit(4), NO_HEAD, 6, 5, 4, 3);
        assertRead(read().setAfter(3).setBackwards(true), 2, 2, 1);
        assertRead(read().setAfter(0).setBackwards(true), NO_HEAD);
        assertThat(store.consistencies).containsOnly(Consistency.FRESH);
    }

    @Test
    void aReadsHeadIsAsFarAsItHasSeenEveryMatch() {
        store.add(3, Event.of("A"));
        assertRead(read().setQuery(SEAT), 3);
        assertRead(read().setStart(1), 3, 1, 2, 3);
        assertRead(read().setAfter(0), 3, 1, 2, 3);
        assertRead(read().setLimit(2), 2, 1, 2);
        assertRead(read().setQuery(SEAT).setLimit(2), NO_HEAD);
        assertRead(read().setStart(2).setLimit(1), 2, 2);
        assertRead(read().setStart(4), 3);
        assertRead(read().setStart(2).setQuery(SEAT), 3);
        assertRead(read().setAfter(1), NO_HEAD, 2, 3);
        assertRead(read().setBackwards(true), 3, 3, 2, 1);
        assertRead(read().setBackwards(true).setStart(1), 1, 1);
        assertRead(read().setBackwards(true).setStart(-1), 3, 3, 2, 1);
        assertRead(read().setBackwards(true).setLimit(1), NO_HEAD, 3);
    }

    @Test
    void aBuyerWhoseReadMissedASaleCannotSellTheSeatAgain() {
        store.add(1, Event.of("A"));
        append(Uma.AppendRequest.newBuilder().addEvents(sold()));
        store.add(1, Event.of("A"));

        for (var partial : List.of(read().setAfter(2), read().setBackwards(true).setStart(1))) {
            Uma.ReadResponse page = uma.read(partial.setQuery(SEAT).build()).next();
            assertThat(page.getEventsList()).isEmpty();
            assertThat(failure(unless(SEAT, page.getHead()).addEvents(sold())))
                    .hasMessageStartingWith("FAILED_PRECONDITION");
        }
    }

    @Test
    void aRequestThatIsNotUnderstoodWhollyIsRefused() {
        var later = UnknownFieldSet.newBuilder()
                .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                .build();
        List<Executable> calls = List.of(
                () -> uma.read(read().setUnknownFields(later).build()).next(),
                () -> uma.read(read().setStart(1).setAfter(1).build()).next(),
                () -> uma.subscribe(Uma.SubscribeRequest.newBuilder()
                                .setUnknownFields(later)
                                .build())
                        .next(),
                () -> uma.head(
                        Uma.HeadRequest.newBuilder().setUnknownFields(later).build()),
                () -> uma.getServerInfo(Uma.ServerInfoRequest.newBuilder()
                        .setUnknownFields(later)
                        .build()),
                () -> uma.getTrackingInfo(
                        Uma.TrackingRequest.newBuilder().setUnknownFields(later).build()),
                () -> append(Uma.AppendRequest.newBuilder()
                        .setTrackingInfo(
                                Uma.TrackingInfo.newBuilder().setSource("up").setUnknownFields(later))),
                () -> append(Uma.AppendRequest.newBuilder()
                        .addEvents(sold().addMetadata(
                                        Uma.Event.Entry.newBuilder().setKey("k").setUnknownFields(later)))));
        store.add(1, Event.of("A"));

        for (Executable call : calls)
            assertThat(assertThrows(StatusRuntimeException.class, call)).hasMessageStartingWith("INVALID_ARGUMENT");
        assertThat(store.events()).hasSize(1);
    }

    @Test
    void itSaysThatItKnowsAfter() {
        assertThat(uma.getServerInfo(Uma.ServerInfoRequest.getDefaultInstance()).getProtocolVersion())
                .isEqualTo(2);
    }

    @Test
    void aTrackingPositionCommitsWithItsEventsAndOnlyGrows() {
        Uma.AppendRequest.Builder first = tracked(5).addEvents(sold());
        append(first);
        assertThat(failure(tracked(5).addEvents(sold()))).hasMessageContaining("non-increasing");
        assertThat(failure(
                        unless(SEAT, 0).mergeFrom(tracked(6).addEvents(sold()).build())))
                .hasMessageContaining("condition");
        assertThat(append(first)).as("a resend").isEqualTo(1);

        assertThat(trackedPosition()).isEqualTo(5);
        assertThat(uma.read(Uma.ReadRequest.getDefaultInstance()).next().getEventsList())
                .containsExactly(Uma.SequencedEvent.newBuilder()
                        .setPosition(1)
                        .setEvent(first.getEvents(0))
                        .setTrackingInfo(first.getTrackingInfo())
                        .build());
    }

    @Test
    void afterARestoreTrackingPositionsStayTheCallersOwnAndALostAfterIsRefused() {
        long base = store.restore();
        append(tracked(1));
        assertThat(append(unless(ALL, 0).addEvents(sold()))).isEqualTo(base + 2);
        var ticket = tracked(2).addEvents(sold());

        assertThat(append(ticket)).isEqualTo(base + 3);
        assertThat(append(ticket)).isEqualTo(base + 3);
        assertThat(trackedPosition()).isEqualTo(2);
        assertThat(failure(unless(SEAT, 3).mergeFrom(tracked(3).build()).addEvents(sold())))
                .hasMessageContaining("3 is no cursor");
        assertThat(failure(unless(SEAT, base + 2).addEvents(sold()))).hasMessageContaining("position " + (base + 3));
        assertThat(append(unless(SEAT, base + 3).addEvents(sold()))).isEqualTo(base + 4);
    }

    @Test
    void afterARestoreEveryNumberIsACursorAndAReaderCrossesTheGapFromEitherSide() {
        store.add(2, Event.of("A"));
        long base = store.restore();
        store.add(2, Event.of("A"));

        assertThat(uma.head(Uma.HeadRequest.getDefaultInstance()).getPosition()).isEqualTo(base + 2);
        assertRead(read(), base + 2, 1, 2, base + 1, base + 2);
        assertRead(read().setStart(3), base + 2, base + 1, base + 2);
        assertRead(read().setStart(base + 1), base + 2, base + 1, base + 2);
        assertRead(read().setStart(base).setBackwards(true), 2, 2, 1);
        assertThat(uma.subscribe(Uma.SubscribeRequest.newBuilder()
                                .setAfter(base + 1)
                                .build())
                        .next()
                        .getEvents(0)
                        .getPosition())
                .isEqualTo(base + 2);
        List<Executable> lost = List.of(
                () -> uma.read(read().setStart(4).build()).next(),
                () -> uma.read(read().setAfter(3).build()).next(),
                () -> uma.read(read().setStart(3).setBackwards(true).build()).next(),
                () -> uma.subscribe(
                                Uma.SubscribeRequest.newBuilder().setAfter(3).build())
                        .next(),
                () -> append(unless(SEAT, 3)),
                () -> append(unless(SEAT, 3).addEvents(sold())));
        for (Executable call : lost)
            assertThat(assertThrows(StatusRuntimeException.class, call)).hasMessageContaining("3 is no cursor");
    }

    /** With a head, the reader would append on the strength of events that this log never had. */
    @Test
    void aCursorOfAHistoryWithALaterBaseIsRefused() {
        long foreign = store.restore() + 1_000_000;
        store.add(2, Event.of("A"));

        List<Executable> calls = List.of(
                () -> uma.read(read().setStart(foreign + 1).build()).next(),
                () -> uma.read(read().setAfter(foreign).build()).next(),
                () -> uma.withDeadlineAfter(1, TimeUnit.MINUTES)
                        .subscribe(Uma.SubscribeRequest.newBuilder()
                                .setAfter(foreign)
                                .build())
                        .next());
        for (Executable call : calls)
            assertThat(assertThrows(StatusRuntimeException.class, call))
                    .hasMessageContaining("beyond the end of the log");
    }

    @Test
    void aResendIsRecognisedThoughItsAfterIsNoCursorAnyMore() {
        store.add(1, Event.of("A"));
        var sale = unless(SEAT, 1).addEvents(sold());
        append(sale);
        store.restore();
        store.ancestors = List.of(new Ancestor(
                UUID.randomUUID(),
                Ancestor.Cause.VOUCH,
                store.ancestors.getFirst().fork(),
                Position.START,
                Ancestor.Followers.EVERYONE,
                true));

        assertThat(append(sale))
                .isEqualTo(uma.head(Uma.HeadRequest.getDefaultInstance()).getPosition());
        assertThat(store.events()).hasSize(2);
    }

    @Test
    void eventsThatWereStoredWithoutATrackingPositionDoNotPassForThoseWithOne() {
        Uma.Event sale = sold().build();
        append(unless(SEAT, 0).addEvents(traced(sale, "1")));

        assertThat(failure(unless(SEAT, 0).mergeFrom(tracked(7).build()).addEvents(traced(sale, "2"))))
                .hasMessageContaining("matches the append's condition");
    }

    @Test
    void ofRivalsWithOneTrackingPositionExactlyOneCommits() {
        try (ExecutorService rivals = Executors.newVirtualThreadPerTaskExecutor()) {
            // Held back until all of them have read the old position.
            for (int i = 0; i < 8; i++) rivals.submit(() -> append(tracked(1).addEvents(sold().setEventType("Held"))));
            await("all to have read", () -> store.pagesRead.get() == 8);
            store.release.complete(null);
        }
        assertThat(store.events()).hasSize(1);
    }

    @Test
    void theMarkersOfEmptyAppendsAreNeverSeenAndCauseNoConflict() {
        append(Uma.AppendRequest.newBuilder().addEvents(sold()));
        for (int position = 1; position <= 7; position++)
            assertThat(append(tracked(position))).isZero();
        assertThat(trackedPosition()).isEqualTo(7);
        assertThat(uma.head(Uma.HeadRequest.getDefaultInstance()).getPosition()).isEqualTo(1);

        assertThat(append(unless(ALL, 1).addEvents(sold()).addEvents(sold()))).isEqualTo(10);
        assertThat(failure(unless(ALL, 1).addEvents(sold()))).hasMessageContaining("position 9");
        assertRead(Uma.ReadRequest.newBuilder().setLimit(2), 9, 1, 9);
        assertThat(uma.subscribe(Uma.SubscribeRequest.newBuilder().setAfter(1).build())
                        .next()
                        .getEvents(0)
                        .getPosition())
                .isEqualTo(9);
    }

    @Test
    void aResendThatMeetsAMarkerAndThenItsOwnEventGetsItsPosition() {
        append(tracked(1));
        Uma.AppendRequest.Builder sale = unless(ALL, 0).addEvents(sold());
        assertThat(append(sale)).isEqualTo(2);

        // The store judged the resend before the first copy had got past the marker.
        store.nextAnswers.add(new AppendResult.Conflict(new AppendResult.BrokenClause(0, Position.of(1))));

        assertThat(append(sale)).isEqualTo(2);
        assertThat(store.events()).hasSize(2);
    }

    @Test
    void aSubscriberMayWaitForAPositionThatDoesNotExistYet() {
        Iterator<Uma.SubscribeResponse> batches =
                uma.subscribe(Uma.SubscribeRequest.newBuilder().setAfter(4).build());
        await("the subscription", () -> store.openSubscriptions.get() == 1);
        store.add(5, Event.of("A"));
        assertThat(batches.next().getEvents(0).getPosition()).isEqualTo(5);
    }

    @Test
    void theNodeSettlesAnUnknownItselfAndNeverTurnsOneIntoARefusal() {
        var unknown = new AppendResult.Unknown("the leader changed");
        var refused = new AppendResult.Refused("no leader", Duration.ZERO);
        store.nextAnswers.addAll(List.of(unknown, refused));
        assertThat(append(Uma.AppendRequest.newBuilder().addEvents(sold()))).isEqualTo(1);

        store.nextAnswers.add(unknown);
        store.forcedAnswer = refused;
        assertThat(post("/dcb/append?timeoutMillis=300", "{'events':[{'type':'A'}]}")
                        .status())
                .isEqualTo(504);
    }

    private static Uma.ReadRequest.Builder read() {
        return Uma.ReadRequest.newBuilder();
    }

    private static Uma.Event.Builder sold() {
        return Uma.Event.newBuilder()
                .setEventType("Sold")
                .addTags("seat:A1")
                .setUuid(UUID.randomUUID().toString())
                .addMetadata(Uma.Event.Entry.newBuilder().setKey("by").setValue("ada"));
    }

    private static Uma.Event.Builder traced(Uma.Event event, String trace) {
        return event.toBuilder()
                .addMetadata(Uma.Event.Entry.newBuilder().setKey("traceparent").setValue(trace));
    }

    private static Uma.Event with(Uma.Event event, String... metadataNames) {
        Uma.Event.Builder changed = event.toBuilder().clearMetadata();
        for (String name : metadataNames)
            changed.addMetadataBuilder().setKey(name).setValue("x");
        return changed.build();
    }

    private static Uma.AppendRequest.Builder unless(Uma.Query query, long after) {
        return Uma.AppendRequest.newBuilder()
                .setCondition(Uma.AppendCondition.newBuilder()
                        .setFailIfEventsMatch(query)
                        .setAfter(after));
    }

    private static Uma.AppendRequest.Builder tracked(long position) {
        return Uma.AppendRequest.newBuilder()
                .setTrackingInfo(
                        Uma.TrackingInfo.newBuilder().setSource("up:stream").setPosition(position));
    }

    private long trackedPosition() {
        return uma.getTrackingInfo(
                        Uma.TrackingRequest.newBuilder().setSource("up:stream").build())
                .getPosition();
    }

    private long append(Uma.AppendRequest.Builder request) {
        return uma.append(request.build()).getPosition();
    }

    private StatusRuntimeException failure(Uma.AppendRequest.Builder request) {
        return assertThrows(StatusRuntimeException.class, () -> append(request));
    }

    private void assertCopies(int copies, Uma.AppendRequest.Builder request) {
        long first = append(request);
        assertThat(append(request) - first + 1).isEqualTo(copies);
    }

    private void assertRead(Uma.ReadRequest.Builder request, long head, long... positions) {
        List<Uma.ReadResponse> pages = new ArrayList<>();
        uma.read(request.build()).forEachRemaining(pages::add);
        assertThat(pages.stream()
                        .flatMap(page -> page.getEventsList().stream())
                        .mapToLong(Uma.SequencedEvent::getPosition)
                        .toArray())
                .containsExactly(positions);
        assertThat(pages.getLast().getHead()).isEqualTo(head);
        assertThat(pages.getLast().hasHead()).isEqualTo(head != NO_HEAD);
        if (request.hasBatchSize()) assertThat(pages).allMatch(page -> page.getEventsCount() <= request.getBatchSize());
    }
}
