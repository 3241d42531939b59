package io.kestrel.axon;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import org.axonframework.eventsourcing.eventstore.StorageEngineTestSuite;
import org.axonframework.messaging.core.unitofwork.ProcessingContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;

/** Axon's own tests of a storage engine, none of them changed or left out. */
@SuppressWarnings("NullAway.Init")
@Tag("slow")
class AxonSuiteTest extends StorageEngineTestSuite<KestrelEventStorageEngine> {
    private ThreeNodes nodes;

    @Override
    protected KestrelEventStorageEngine buildStorageEngine() throws IOException {
        nodes = ThreeNodes.start();
        // Some of the suite's waits are half a second, which is no time for connecting and loading classes.
        // The log must stay empty, so this append names a position that does not exist.
        nodes.client().append(Append.of(Event.of("Never")).onlyIf(Clause.noneAfter(Query.ALL, Position.of(1))));
        nodes.client().count(Query.ALL);
        return nodes.engine();
    }

    @Override
    protected @Nullable ProcessingContext processingContext() {
        return null;
    }

    @AfterAll
    void stopNodes() {
        nodes.close();
    }
}
