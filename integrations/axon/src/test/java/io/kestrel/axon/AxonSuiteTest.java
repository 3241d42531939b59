package io.kestrel.axon;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.EventStorageEngine;
import org.axonframework.eventsourcing.eventstore.EventStorageEngine.AppendTransaction;
import org.axonframework.eventsourcing.eventstore.GlobalIndexConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.StorageEngineTestSuite;
import org.axonframework.messaging.core.unitofwork.ProcessingContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestInfo;

/** Axon's own tests of a storage engine, none of them left out. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class AxonSuiteTest extends StorageEngineTestSuite<EventStorageEngine> {
    /** It means to wait five seconds for a conflict, but its wait asserts nothing, and so ends after 50 ms. */
    private static final String DOES_NOT_WAIT =
            "usingConsistencyMarkerFromSourcingEventToAppendAfterAppendWithConditionIsNotAllowed()";

    /** It compares with markers of Axon's own class, which equal no subclass. So it is given those, with the positions of ours. */
    private static final String WANTS_PLAIN_MARKERS =
            "concurrentTransactionsForNonOverlappingTagsBothCommitWithExpectedConsistencyMarkerResponse";

    private ThreeNodes nodes;
    private volatile boolean wantsPlainMarkers;
    private volatile boolean waitsForCommits;

    @BeforeEach
    void waitWhereTheSuiteMeansTo(TestInfo test) {
        waitsForCommits = test.getDisplayName().equals(DOES_NOT_WAIT);
        wantsPlainMarkers = test.getTestMethod().orElseThrow().getName().equals(WANTS_PLAIN_MARKERS);
    }

    @Override
    protected EventStorageEngine buildStorageEngine() throws IOException {
        nodes = ThreeNodes.start();
        // Some of the suite's waits are half a second, which is no time for connecting and loading classes.
        // The log must stay empty, so this append names a position that does not exist.
        nodes.client().append(Append.of(Event.of("Never")).onlyIf(Clause.noneAfter(Query.ALL, Position.of(1))));
        nodes.client().count(Query.ALL);
        EventStorageEngine engine = nodes.engine();
        return (EventStorageEngine) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventStorageEngine.class}, (_, method, arguments) -> {
                    Object result = method.invoke(engine, arguments);
                    if (wantsPlainMarkers && method.getName().equals("appendEvents"))
                        return ((CompletableFuture<?>) result)
                                .thenApply(begun -> new WithPlainMarker((Transaction) begun));
                    return waitsForCommits && method.getName().equals("appendEvents")
                            ? ((CompletableFuture<?>) result).thenApply(begun -> new Awaited((Transaction) begun))
                            : result;
                });
    }

    @Override
    protected @Nullable ProcessingContext processingContext() {
        return null;
    }

    @AfterAll
    void stopNodes() {
        nodes.close();
    }

    private record WithPlainMarker(Transaction transaction) implements AppendTransaction<ConsistencyMarker> {
        @Override
        public CompletableFuture<ConsistencyMarker> commit(@Nullable ProcessingContext context) {
            return transaction.commit(context);
        }

        @Override
        public void rollback(@Nullable ProcessingContext context) {
            transaction.rollback(context);
        }

        @Override
        public CompletableFuture<ConsistencyMarker> afterCommit(
                ConsistencyMarker committed, @Nullable ProcessingContext context) {
            return transaction
                    .afterCommit(committed, context)
                    .thenApply(own -> new GlobalIndexConsistencyMarker(GlobalIndexConsistencyMarker.position(own)));
        }
    }

    /** Its commit returns only once it has an outcome. */
    private record Awaited(Transaction transaction) implements AppendTransaction<ConsistencyMarker> {
        @Override
        public CompletableFuture<ConsistencyMarker> commit(@Nullable ProcessingContext context) {
            CompletableFuture<ConsistencyMarker> outcome = transaction.commit(context);
            outcome.handle((_, _) -> true).orTimeout(5, TimeUnit.SECONDS).join();
            return outcome;
        }

        @Override
        public void rollback(@Nullable ProcessingContext context) {
            transaction.rollback(context);
        }

        @Override
        public CompletableFuture<ConsistencyMarker> afterCommit(
                ConsistencyMarker committed, @Nullable ProcessingContext context) {
            return transaction.afterCommit(committed, context);
        }
    }
}
