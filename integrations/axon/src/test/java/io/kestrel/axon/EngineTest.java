package io.kestrel.axon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.axonframework.common.AxonNonTransientException;
import org.axonframework.conversion.json.JacksonConverter;
import org.axonframework.eventsourcing.configuration.EventSourcingConfigurer;
import org.axonframework.eventsourcing.eventstore.AppendCondition;
import org.axonframework.eventsourcing.eventstore.AppendEventsTransactionRejectedException;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.EventStorageEngine;
import org.axonframework.eventsourcing.eventstore.EventStore;
import org.axonframework.eventsourcing.eventstore.GenericTaggedEventMessage;
import org.axonframework.eventsourcing.eventstore.GlobalIndexConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.SourcingCondition;
import org.axonframework.eventsourcing.eventstore.StorageEngineBackedEventStore;
import org.axonframework.eventsourcing.eventstore.TaggedEventMessage;
import org.axonframework.messaging.core.EmptyApplicationContext;
import org.axonframework.messaging.core.FluxUtils;
import org.axonframework.messaging.core.MessageStream;
import org.axonframework.messaging.core.MessageType;
import org.axonframework.messaging.core.unitofwork.SimpleUnitOfWorkFactory;
import org.axonframework.messaging.eventhandling.EventMessage;
import org.axonframework.messaging.eventhandling.GenericEventMessage;
import org.axonframework.messaging.eventhandling.SimpleEventBus;
import org.axonframework.messaging.eventhandling.conversion.EventConverter;
import org.axonframework.messaging.eventhandling.processing.streaming.token.GlobalSequenceTrackingToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.MergedTrackingToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.ReplayToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.TrackingToken;
import org.axonframework.messaging.eventhandling.processing.streaming.token.WrappedToken;
import org.axonframework.messaging.eventstreaming.EventCriteria;
import org.axonframework.messaging.eventstreaming.StreamingCondition;
import org.axonframework.messaging.eventstreaming.Tag;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import reactor.core.publisher.Flux;

/** What Axon's suite leaves open. */
@SuppressWarnings("NullAway.Init")
@org.junit.jupiter.api.Tag("slow")
class EngineTest {
    private static ThreeNodes nodes;

    private final KestrelEventStorageEngine engine = nodes.engine();
    private final Tag seat = new Tag("seat", UUID.randomUUID().toString());
    private final EventCriteria ofSeat = EventCriteria.havingTags(seat);

    @BeforeAll
    static void startNodes() throws IOException {
        nodes = ThreeNodes.start();
    }

    @AfterAll
    static void stopNodes() {
        nodes.close();
    }

    @Test
    void aLongHistoryEndsWhereItBeganSoALateEventConflicts() {
        int count = 2 * History.PAGE_EVENTS + 1;
        append(
                AppendCondition.none(),
                IntStream.range(0, count).mapToObj(i -> event("Held", seat)).toList());
        MessageStream<EventMessage> history = engine.source(SourcingCondition.conditionFor(ofSeat), null);
        Awaitility.await().atMost(ThreeNodes.PATIENCE).until(history::hasNextAvailable);

        append(AppendCondition.none(), List.of(event("Sold", seat)));

        List<MessageStream.Entry<EventMessage>> entries = all(FluxUtils.of(history));
        assertThat(entries).hasSize(count + 1);
        ConsistencyMarker marker = entries.getLast().getResource(ConsistencyMarker.RESOURCE_KEY);
        assertThatThrownBy(() ->
                        append(AppendCondition.withCriteria(ofSeat).withMarker(marker), List.of(event("Sold", seat))))
                .hasCauseInstanceOf(AppendEventsTransactionRejectedException.class);
    }

    @Test
    void aStreamFromTheLatestEventHasTheOneThatIsAppendedNext() {
        for (int i = 0; i < 300; i++) {
            MessageStream<EventMessage> stream =
                    engine.stream(StreamingCondition.conditionFor(TrackingToken.LATEST, ofSeat), null);

            append(AppendCondition.none(), List.of(event("Held", seat)));
            append(AppendCondition.none(), List.of(event("Sold", seat)));

            assertThat(all(FluxUtils.of(stream).take(1))
                            .getFirst()
                            .message()
                            .type()
                            .name())
                    .isEqualTo("Held");
            stream.close();
        }
    }

    @Test
    void theGuidesConfigurationStoresInKestrel() throws IOException {
        String example =
                Files.readString(Path.of("README.md")).split("```java\n")[1].split("```")[0];
        assertThat(Files.readString(Path.of("src/test/java/io/kestrel/axon/EngineTest.java")))
                .containsIgnoringWhitespaces(example);
        KestrelClient client = nodes.client();

        var configurer = EventSourcingConfigurer.create()
                .registerEventStorageEngine(
                        config -> new KestrelEventStorageEngine(client, config.getComponent(EventConverter.class)));

        configurer
                .build()
                .getComponent(EventStorageEngine.class)
                .appendEvents(AppendCondition.none(), null, event("Sold", seat))
                .join()
                .commit(null)
                .join();
        assertThat(typesOf(ofSeat)).containsExactly("Sold");
    }

    @Test
    void aPublicationOutsideAUnitOfWorkEndsWithTheStoresAnswer() {
        nodes.client().admin().setRule(Rule.onTag("one-publisher", "seat:" + seat.value(), 1, "Sold"));
        EventStore store = storeOfTheSeat();

        store.publish(null, List.of(event("Sold", seat).event())).join();

        assertThat(typesOf(ofSeat)).containsExactly("Sold");
        assertThatThrownBy(store.publish(null, List.of(event("Sold", seat).event()))::join)
                .hasCauseInstanceOf(AppendDeclinedException.class);
    }

    @Test
    void whatASubscribingHandlerAppendsIsStoredWithTheCommandsEvents() {
        sellAndIssueAfter(() -> {});

        assertThat(typesOf(ofSeat)).containsExactly("Sold", "Issued");
    }

    @Test
    void andWhatItHasReadJoinsTheCondition() {
        assertThatThrownBy(() -> sellAndIssueAfter(() -> append(AppendCondition.none(), List.of(event("Rival", seat)))))
                .hasRootCauseInstanceOf(AppendEventsTransactionRejectedException.class);

        assertThat(typesOf(ofSeat)).containsExactly("Rival");
    }

    @Test
    void unlessItAppendsNothing() {
        sellAndAdd(List.of(), () -> append(AppendCondition.none(), List.of(event("Rival", seat))));

        assertThat(typesOf(ofSeat)).containsExactly("Rival", "Sold");
    }

    @Test
    void nothingElseInAUnitOfWorkCommitsIfItsEventsAreRefused() {
        nodes.client().admin().setRule(Rule.onTag("none-issued", "seat:" + seat.value(), 0, "Issued"));
        AtomicBoolean committed = new AtomicBoolean();
        var unit = new SimpleUnitOfWorkFactory(EmptyApplicationContext.INSTANCE).create();
        unit.runOnCommit(context -> committed.set(true));

        var result = unit.executeWithResult(context ->
                storeOfTheSeat().publish(context, List.of(event("Issued", seat).event())));

        assertThatThrownBy(result::join).hasRootCauseInstanceOf(AppendDeclinedException.class);
        assertThat(committed).isFalse();
    }

    private void sellAndIssueAfter(Runnable onceTheHandlerHasRead) {
        sellAndAdd(List.of(event("Issued", seat).event()), onceTheHandlerHasRead);
    }

    private void sellAndAdd(List<EventMessage> ofTheHandler, Runnable onceTheHandlerHasRead) {
        EventStore store = storeOfTheSeat();
        store.subscribe((events, unit) -> {
            if (!events.getFirst().type().name().equals("Sold")) return CompletableFuture.completedFuture(null);
            store.transaction(unit)
                    .source(SourcingCondition.conditionFor(ofSeat))
                    .reduce(0, (count, entry) -> count + 1)
                    .join();
            onceTheHandlerHasRead.run();
            return store.publish(unit, ofTheHandler);
        });
        new SimpleUnitOfWorkFactory(EmptyApplicationContext.INSTANCE)
                .create()
                .executeWithResult(
                        unit -> store.publish(unit, List.of(event("Sold", seat).event())))
                .join();
    }

    private EventStore storeOfTheSeat() {
        return new StorageEngineBackedEventStore(engine, new SimpleEventBus(), event -> Set.of(seat));
    }

    @Test
    void aMarkerCoversTheLastEventSeenAndNoMore() {
        AppendCondition condition = AppendCondition.withCriteria(ofSeat);
        ConsistencyMarker first = append(condition, List.of(event("Held", seat)));
        append(condition.withMarker(first), List.of(event("Sold", seat)));

        assertThatThrownBy(() -> append(condition.withMarker(first), List.of(event("Sold", seat))))
                .hasCauseInstanceOf(AppendEventsTransactionRejectedException.class);
    }

    @Test
    void criteriaKeepTypesAndTagsApart() {
        var colonInKey = new Tag("a:b", seat.value());
        var colonInValue = new Tag("a", "b:" + seat.value());
        append(
                AppendCondition.none(),
                List.of(
                        event("Held", seat),
                        event("Sold", seat),
                        event("Key", colonInKey),
                        event("Value", colonInValue)));

        assertThat(typesOf(EventCriteria.havingTags(seat)
                        .andBeingOneOfTypes("Sold")
                        .or(EventCriteria.havingTags(colonInKey))))
                .containsExactly("Sold", "Key");
    }

    @Test
    void aRolledBackTransactionWritesNothingAndAnotherClientsEventIsRead() {
        var transaction = engine.appendEvents(AppendCondition.withCriteria(ofSeat), null, event("Sold", seat))
                .join();
        transaction.rollback(null);
        assertThat(transaction.commit(null)).isCompletedExceptionally();
        nodes.client().append(Append.of(Event.of("Foreign", "seat:" + seat.value())));

        assertThat(typesOf(ofSeat)).containsExactly("Foreign");
    }

    @Test
    void whatAnotherClientPutsUnderAxonsNamesStopsNoReader() {
        Map<String, String> nonsense = Map.of("axon:time", "teatime", "axon:version", "", "axon:id", "");
        nodes.client()
                .append(Append.of(Event.of("Foreign", "seat:" + seat.value()).withMetadata(nonsense)));

        assertThat(typesOf(ofSeat)).containsExactly("Foreign");
    }

    @Test
    void metadataWithANullValueComesBack() {
        Map<String, @Nullable String> metadata = new HashMap<>(Map.of("till", "7", "empty", ""));
        for (String name : List.of("promo", "a,b", "", "é %2C")) metadata.put(name, null);
        append(
                AppendCondition.none(),
                List.of(new GenericTaggedEventMessage<>(
                        new GenericEventMessage(new MessageType("Sold"), "payload", metadata), Set.of(seat))));

        assertThat(all(FluxUtils.of(engine.source(SourcingCondition.conditionFor(ofSeat), null)))
                        .getFirst()
                        .message()
                        .metadata())
                .containsExactlyInAnyOrderEntriesOf(metadata);
    }

    @Test
    void aStoredTokenResumesInItsOwnHistoryAndInNoOther() throws IOException {
        append(AppendCondition.none(), List.of(event("Held", seat)));
        var converter = new JacksonConverter();
        TrackingToken latest = engine.latestToken(null).join();
        TrackingToken stored = converter.convert(converter.convert(latest, byte[].class), latest.getClass());
        assertThat(stored).isEqualTo(latest);
        append(AppendCondition.none(), List.of(event("Sold", seat)));
        StreamingCondition resumed = StreamingCondition.conditionFor(Objects.requireNonNull(stored), ofSeat);

        MessageStream.Entry<EventMessage> next =
                all(FluxUtils.of(engine.stream(resumed, null)).take(1)).getFirst();
        assertThat(next.message().type().name()).isEqualTo("Sold");
        assertThat(next.getResource(TrackingToken.RESOURCE_KEY)).isInstanceOf(KestrelTrackingToken.class);

        try (ThreeNodes others = ThreeNodes.start()) {
            int longer = (int) latest.position().orElseThrow() + 1;
            others.client().append(Append.of(Collections.nCopies(longer, Event.of("Other", "seat:" + seat.value()))));
            assertThatThrownBy(() -> all(
                            FluxUtils.of(others.engine().stream(resumed, null)).take(1)))
                    .hasMessageContaining("After a restore");
        }
    }

    /** The lost events are committed after the new ones, as they seem to be if the restored cluster's clock is slow. */
    @Test
    void aResetAfterARestoreReplaysOnlyWhatLiesBeforeTheForkPointWhateverTheClocksSay() throws IOException {
        append(AppendCondition.none(), List.of(event("Kept", seat)));
        try (ThreeNodes restored = nodes.restored(false)) {
            restored.client().append(Append.of(Collections.nCopies(2, Event.of("New", "seat:" + seat.value()))));
            Awaitility.await().until(aLaterMillisecond());
            append(AppendCondition.none(), Collections.nCopies(5, event("Lost", seat)));
            TrackingToken streamed = tokensOf(engine, 6).getLast();
            TrackingToken latest = engine.latestToken(null).join();

            for (TrackingToken seen : List.of(streamed, latest)) {
                assertThat(replaysAfterAReset(restored, stored(seen), 3)).containsExactly(true, false, false);
            }
            TrackingToken merged =
                    new MergedTrackingToken(stored(tokensOf(engine, 3).getLast()), stored(latest));
            assertThat(replaysAfterAReset(restored, merged, 3)).containsExactly(true, false, false);
            TrackingToken afterTheReplay = ReplayToken.createReplayToken(merged);
            for (TrackingToken next : tokensOf(restored.engine(), 2))
                afterTheReplay = WrappedToken.advance(afterTheReplay, next);
            assertThat(firstOf(restored, afterTheReplay).getResource(TrackingToken.RESOURCE_KEY))
                    .isEqualTo(tokensOf(restored.engine(), 3).getLast());
            assertStreamIsRefused(restored, stored(tokensOf(engine, 1).getFirst()));
        }
    }

    @Test
    void aProcessorCarriesOnAfterItsParentWasDeclaredDeadUnlessOneOfItsSegmentsSawMore() throws IOException {
        append(AppendCondition.none(), List.of(event("Kept", seat)));
        try (ThreeNodes restored = nodes.restored(true)) {
            append(AppendCondition.none(), List.of(event("Lost", seat)));
            restored.client().append(Append.of(Event.of("New", "seat:" + seat.value())));
            List<TrackingToken> old =
                    tokensOf(engine, 2).stream().map(EngineTest::stored).toList();

            MessageStream.Entry<EventMessage> next = firstOf(restored, old.getFirst());

            assertThat(next.message().type().name()).isEqualTo("New");
            TrackingToken own = Objects.requireNonNull(next.getResource(TrackingToken.RESOURCE_KEY));
            WrappedToken.advance(ReplayToken.createReplayToken(stored(old.getLast())), own);
            // It asks only this of a segment's token while another segment has none, or has been reset.
            assertThatThrownBy(() -> old.getLast().covers(own)).hasMessageContaining("After a restore");
            assertThat(own.covers(old.getFirst())).isTrue();
            assertThat(old.getFirst().covers(own)).isFalse();
            assertStreamIsRefused(restored, old.getLast());
            assertStreamIsRefused(restored, old.getFirst().lowerBound(old.getLast()));
            assertStreamIsRefused(restored, own.lowerBound(old.getLast()));
            // Axon opens its stream again for a segment that it claims later only if the bound differs.
            assertThat(old.getFirst().lowerBound(old.getLast())).isNotEqualTo(old.getFirst());
        }
    }

    @Test
    void aMarkerBeyondTheForkPointPassesOverNoSale() throws IOException {
        AppendCondition stillFree = AppendCondition.withCriteria(ofSeat);
        List<TaggedEventMessage<EventMessage>> sale = List.of(event("Sold", seat));
        Tag other = new Tag("other", seat.value());
        ConsistencyMarker kept = append(AppendCondition.none(), List.of(event("Kept", other)));
        try (ThreeNodes restored = nodes.restored(true)) {
            ConsistencyMarker ofACommit = append(AppendCondition.none(), List.of(event("Lost", other)));
            ConsistencyMarker ofARead = all(FluxUtils.of(engine.source(SourcingCondition.conditionFor(ofSeat), null)))
                    .getLast()
                    .getResource(ConsistencyMarker.RESOURCE_KEY);
            EventStorageEngine there = restored.engine();
            ConsistencyMarker sold = append(there, stillFree, sale);

            for (ConsistencyMarker lost :
                    List.of(ofACommit, ofARead, ofARead.lowerBound(sold), sold.lowerBound(ofARead))) {
                assertThatThrownBy(() -> append(there, stillFree.withMarker(lost), sale))
                        .hasCauseInstanceOf(AppendEventsTransactionRejectedException.class);
                var converter = new JacksonConverter();
                ConsistencyMarker stored = converter.convert(converter.convert(lost, byte[].class), lost.getClass());
                assertThat(stored).isEqualTo(lost).isNotEqualTo(sold);
            }
            var onlyItsNumber = new GlobalIndexConsistencyMarker(GlobalIndexConsistencyMarker.position(ofARead));
            assertThatThrownBy(() -> append(there, stillFree.withMarker(onlyItsNumber), sale))
                    .hasMessageContaining("is no cursor");

            append(there, stillFree.withMarker(sold), List.of(event("Refunded", seat)));
            append(
                    there,
                    AppendCondition.withCriteria(EventCriteria.havingTags(other))
                            .withMarker(kept),
                    sale);
        }
    }

    @Test
    void everyPlainNumberIsACursorThroughTwoRestores() throws IOException {
        append(AppendCondition.none(), List.of(event("First", seat)));
        try (ThreeNodes second = nodes.restored(true)) {
            long kept = numberOf(append(second.engine(), AppendCondition.none(), List.of(event("Second", seat))));
            long lostEarly = numberOf(append(AppendCondition.none(), List.of(event("Lost", seat))));
            TrackingToken ofTheSecond = stored(tokensOf(second.engine(), 2).getLast());
            try (ThreeNodes third = second.restored(true)) {
                long lost = numberOf(append(second.engine(), AppendCondition.none(), List.of(event("Lost", seat))));
                EventStorageEngine there = third.engine();
                long last = numberOf(append(there, AppendCondition.none(), List.of(event("Third", seat))));

                for (long number : List.of(lostEarly, lost)) {
                    assertThatThrownBy(() -> firstOf(third, new GlobalSequenceTrackingToken(number)))
                            .hasMessageContaining("is no cursor");
                    assertThatThrownBy(() -> sourcedAfter(there, number)).hasMessageContaining("is no cursor");
                    assertThatThrownBy(() -> sellAfter(there, number)).hasMessageContaining("is no cursor");
                }
                assertThat(ofTheSecond.position()).hasValue(kept);
                for (TrackingToken token : List.of(ofTheSecond, new GlobalSequenceTrackingToken(kept))) {
                    MessageStream.Entry<EventMessage> next = firstOf(third, token);
                    TrackingToken ofTheThird = Objects.requireNonNull(next.getResource(TrackingToken.RESOURCE_KEY));
                    assertThat(ofTheThird.position()).hasValue(last);
                    assertThat(token.covers(ofTheThird)).isFalse();
                    assertThat(ofTheThird.covers(token)).isTrue();
                }
                assertThat(sourcedAfter(there, kept).type().name()).isEqualTo("Third");
                assertThatThrownBy(() -> sellAfter(there, kept))
                        .hasCauseInstanceOf(AppendEventsTransactionRejectedException.class);
                sellAfter(there, last);
                assertThat(there.tokenAt(Instant.now().plusSeconds(3_600), null)
                                .join()
                                .position())
                        .hasValue(last + 1);
            }
        }
    }

    /** The previous release's engine stores positions, also beyond a fork whose cursors jump. */
    @Test
    void aTokenAndAMarkerWithAPositionStillResumeBeyondAFork() throws IOException {
        append(AppendCondition.none(), List.of(event("First", seat)));
        try (ThreeNodes restored = nodes.restored(true)) {
            EventStorageEngine there = restored.engine();
            append(there, AppendCondition.none(), List.of(event("Second", seat), event("Third", seat)));
            UUID history = restored.client().history().orElseThrow();
            long third = restored.client().lastSeen().value();
            String json =
                    """
                    {"history":"%s","globalIndex":%d,"term":0,"forks":{"%s":%d}}""".formatted(history, third - 1, nodes.client().history().orElseThrow(), third - 2);
            TrackingToken token = new JacksonConverter().convert(json.getBytes(UTF_8), KestrelTrackingToken.class);

            assertThat(token).isEqualTo(tokensOf(there, 2).getLast());
            assertThat(firstOf(restored, token).message().type().name()).isEqualTo("Third");
            var marker =
                    new KestrelConsistencyMarker(third, List.of(new KestrelConsistencyMarker.Seen(history, third, 0)));
            AppendCondition stillFree = AppendCondition.withCriteria(ofSeat).withMarker(marker);
            append(there, stillFree, List.of(event("Sold", seat)));
            assertThatThrownBy(() -> append(there, stillFree, List.of(event("Sold", seat))))
                    .hasCauseInstanceOf(AppendEventsTransactionRejectedException.class);
        }
    }

    private static long numberOf(ConsistencyMarker marker) {
        return GlobalIndexConsistencyMarker.position(marker);
    }

    /** As from a snapshot. */
    private EventMessage sourcedAfter(EventStorageEngine source, long number) {
        var condition = SourcingCondition.conditionFor(new GlobalIndexConsistencyMarker(number).position(), ofSeat);
        return all(FluxUtils.of(source.source(condition, null))).getFirst().message();
    }

    private void sellAfter(EventStorageEngine to, long number) {
        append(
                to,
                AppendCondition.withCriteria(ofSeat).withMarker(new GlobalIndexConsistencyMarker(number)),
                List.of(event("Sold", seat)));
    }

    @Test
    void aLowerBoundRestsOnTheFurtherMarkerToo() throws IOException {
        AppendCondition unchanged = AppendCondition.withCriteria(ofSeat);
        List<TaggedEventMessage<EventMessage>> payment = List.of(event("Paid", seat));
        ConsistencyMarker earlier = append(AppendCondition.none(), List.of(event("Kept", new Tag("other", "1"))));
        ConsistencyMarker kept = append(AppendCondition.none(), List.of(event("Kept", new Tag("other", "2"))));
        UUID history = ((KestrelConsistencyMarker) kept).getSeen().getFirst().history();
        var ofAnEmptyLog = new KestrelConsistencyMarker(0, List.of(new KestrelConsistencyMarker.Seen(history, 0, 0)));
        try (ThreeNodes restored = nodes.restored(true)) {
            ConsistencyMarker lost = append(AppendCondition.none(), List.of(event("Held", seat)));
            EventStorageEngine there = restored.engine();

            for (ConsistencyMarker bound :
                    List.of(lost.lowerBound(kept), kept.lowerBound(lost), lost.lowerBound(ofAnEmptyLog)))
                assertThatThrownBy(() -> append(there, unchanged.withMarker(bound), payment))
                        .hasCauseInstanceOf(AppendEventsTransactionRejectedException.class);
            append(there, unchanged.withMarker(kept.lowerBound(earlier)), payment);
        }
    }

    @Test
    void aResetWorksIfTheRestoredBackupIsOlderThanTheTokensHistory() throws IOException {
        append(AppendCondition.none(), List.of(event("Kept", seat)));
        TrackingToken seen;
        try (ThreeNodes later = nodes.restored(true)) {
            later.client().append(Append.of(Event.of("Lost", "seat:" + seat.value())));
            seen = stored(tokensOf(later.engine(), 2).getLast());
        }
        try (ThreeNodes restored = nodes.restored(true)) {
            restored.client().append(Append.of(Event.of("New", "seat:" + seat.value())));

            assertThat(replaysAfterAReset(restored, seen, 2)).containsExactly(true, false);
        }
    }

    @Test
    void aTokenCrossesAVouchThatKeptItsEventThoughNoDiskProvesThatCommitted() throws IOException {
        Event sale = Event.of("Sold", "seat:" + seat.value());
        try (ThreeNodes own = ThreeNodes.start()) {
            own.client().append(Append.of(sale));
            LocalNode leader = own.cluster().leader();
            List<LocalNode> followers = own.cluster().allBut(leader);
            followers.getFirst().kill();
            own.client().append(Append.of(sale));
            followers.getLast().kill();
            TrackingToken seen = stored(own.translation().token(own.client().lastSeen()));
            own.cutThePowerAndVouchFor(followers);
            own.client().append(Append.of(Event.of("New", "seat:" + seat.value())));

            assertThat(replaysAfterAReset(own, seen, 3)).containsExactly(true, true, false);
            assertThat(firstOf(own, seen).message().type().name()).isEqualTo("New");
        }
    }

    private List<Boolean> replaysAfterAReset(ThreeNodes cluster, TrackingToken seen, int events) {
        TrackingToken token = ReplayToken.createReplayToken(
                seen, cluster.engine().firstToken(null).join());
        List<Boolean> replays = new ArrayList<>();
        for (TrackingToken next : tokensOf(cluster.engine(), events)) {
            token = WrappedToken.advance(token, next);
            replays.add(ReplayToken.isReplay(token));
        }
        return replays;
    }

    private void assertStreamIsRefused(ThreeNodes cluster, TrackingToken token) {
        assertThatThrownBy(() -> firstOf(cluster, token)).hasMessageContaining("After a restore");
    }

    private MessageStream.Entry<EventMessage> firstOf(ThreeNodes cluster, TrackingToken after) {
        return all(FluxUtils.of(cluster.engine().stream(StreamingCondition.conditionFor(after, ofSeat), null))
                        .take(1))
                .getFirst();
    }

    private static TrackingToken stored(TrackingToken token) {
        var converter = new JacksonConverter();
        return Objects.requireNonNull(converter.convert(converter.convert(token, byte[].class), token.getClass()));
    }

    @Test
    void aResetFromATokenOfNoKnownAncestorIsRefusedUntilItSaysWhatTheRestoreKept() {
        append(AppendCondition.none(), List.of(event("Kept", seat), event("New", seat), event("New", seat)));
        List<TrackingToken> tokens = tokensOf(engine, 3);
        long kept = tokens.getFirst().position().orElseThrow();
        KestrelTrackingToken first =
                (KestrelTrackingToken) engine.firstToken(null).join();
        KestrelTrackingToken old = new KestrelTrackingToken(UUID.randomUUID(), kept + 5);

        TrackingToken unknown = ReplayToken.createReplayToken(old, first);
        assertThatThrownBy(() -> WrappedToken.advance(unknown, tokens.getLast()))
                .hasMessageContaining("No fork point is known");

        TrackingToken token = ReplayToken.createReplayToken(
                new KestrelTrackingToken(first.getHistory(), Math.min(old.getGlobalIndex(), kept)), first);
        List<Boolean> replays = new ArrayList<>();
        for (TrackingToken next : tokens) {
            token = WrappedToken.advance(token, next);
            replays.add(ReplayToken.isReplay(token));
        }
        assertThat(replays).containsExactly(true, false, false);
    }

    @Test
    void aTokenThatAnEarlierReleaseStoredStillResumes() {
        UUID history = UUID.randomUUID();

        for (String time : List.of("", ",\"committedMillis\":1700000000000")) {
            String stored = "{\"history\":\"%s\",\"globalIndex\":7%s}".formatted(history, time);
            assertThat(new JacksonConverter().convert(stored.getBytes(UTF_8), KestrelTrackingToken.class))
                    .isEqualTo(new KestrelTrackingToken(history, 7));
        }
    }

    @Test
    void aRuleOfTheStoreFailsTheCommitByNameAndIsNoConflict() {
        nodes.client().admin().setRule(Rule.onTag("one-holder", "seat:" + seat.value(), 1, "Held"));
        append(AppendCondition.none(), List.of(event("Held", seat)));

        assertThatThrownBy(() -> append(AppendCondition.none(), List.of(event("Held", seat))))
                .cause()
                .isInstanceOf(AppendDeclinedException.class)
                .isInstanceOf(AxonNonTransientException.class)
                .isNotInstanceOf(AppendEventsTransactionRejectedException.class)
                .hasMessageContaining("one-holder");
        assertThat(typesOf(ofSeat)).containsExactly("Held");
    }

    @Test
    void aTokenForAMomentLiesJustBeforeTheFirstEventOfThatMoment() {
        for (int i = 0; i < 20; i++) append(AppendCondition.none(), List.of(event("Held", seat), event("Sold", seat)));
        List<StoredEvent> log = nodes.client()
                .read(Read.of(Selection.events(Query.ALL)))
                .first()
                .events();

        for (Instant moment :
                log.stream().map(StoredEvent::timestamp).distinct().toList()) {
            long earlier = log.stream()
                    .filter(event -> event.timestamp().isBefore(moment))
                    .count();
            assertThat(engine.tokenAt(moment, null).join().position()).hasValue(earlier);
        }
    }

    @Test
    void aStreamMissesNothingWhenEveryNodeIsKilledInTurn() {
        MessageStream<EventMessage> stream = engine.stream(
                StreamingCondition.conditionFor(engine.latestToken(null).join(), ofSeat), null);

        nodes.cluster().nodes().forEach(node -> {
            node.kill();
            append(AppendCondition.none(), List.of(event(node.id(), seat)));
            node.start();
            nodes.cluster().awaitReady();
        });

        assertThat(all(FluxUtils.of(stream).take(3)))
                .map(entry -> entry.message().type().name())
                .containsExactly("n1", "n2", "n3");
    }

    @Test
    void anAlternativeThatMatchesEverythingIsNotDropped() {
        for (EventCriteria everything : List.of(
                EventCriteria.either(ofSeat, EventCriteria.havingAnyTag()),
                EventCriteria.either(ofSeat, EventCriteria.havingTags(Set.<Tag>of())),
                EventCriteria.either(
                        EventCriteria.havingTags("fan", "ada"), ofSeat.or().havingAnyTag()))) {
            ConsistencyMarker marker = append(AppendCondition.none(), List.of(event("Held", seat)));
            append(AppendCondition.none(), List.of(event("Cancelled", new Tag("show", seat.value()))));

            assertThat(Translation.query(everything).matchesEverything()).isTrue();
            assertThatThrownBy(() -> append(
                            AppendCondition.withCriteria(everything).withMarker(marker), List.of(event("Sold", seat))))
                    .hasCauseInstanceOf(AppendEventsTransactionRejectedException.class);
        }
    }

    private List<TrackingToken> tokensOf(EventStorageEngine source, int count) {
        StreamingCondition fromTheStart =
                StreamingCondition.conditionFor(source.firstToken(null).join(), ofSeat);
        return all(FluxUtils.of(source.stream(fromTheStart, null)).take(count)).stream()
                .map(entry -> Objects.requireNonNull(entry.getResource(TrackingToken.RESOURCE_KEY)))
                .toList();
    }

    private static Callable<Boolean> aLaterMillisecond() {
        long nowMillis = System.currentTimeMillis();
        return () -> System.currentTimeMillis() > nowMillis;
    }

    private List<String> typesOf(EventCriteria criteria) {
        List<MessageStream.Entry<EventMessage>> entries =
                all(FluxUtils.of(engine.source(SourcingCondition.conditionFor(criteria), null)));
        return entries.subList(0, entries.size() - 1).stream()
                .map(entry -> entry.message().type().name())
                .toList();
    }

    private ConsistencyMarker append(AppendCondition condition, List<? extends TaggedEventMessage<?>> events) {
        return append(engine, condition, events);
    }

    private static ConsistencyMarker append(
            EventStorageEngine to, AppendCondition condition, List<? extends TaggedEventMessage<?>> events) {
        return (ConsistencyMarker) to.appendEvents(condition, null, List.<TaggedEventMessage<?>>copyOf(events))
                .join()
                .commit(null)
                .join();
    }

    private static TaggedEventMessage<EventMessage> event(String type, Tag tag) {
        return new GenericTaggedEventMessage<>(new GenericEventMessage(new MessageType(type), "payload"), Set.of(tag));
    }

    private static <T> List<T> all(Flux<T> flux) {
        return Objects.requireNonNull(flux.collectList().block(ThreeNodes.PATIENCE));
    }
}
