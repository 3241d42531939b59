import io.kestrel.axon.KestrelEventStorageEngine;
import io.kestrel.client.KestrelClient;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.Executors;
import org.axonframework.common.jdbc.DataSourceConnectionProvider;
import org.axonframework.conversion.json.JacksonConverter;
import org.axonframework.eventsourcing.eventstore.*;
import org.axonframework.messaging.core.*;
import org.axonframework.messaging.core.unitofwork.SimpleUnitOfWorkFactory;
import org.axonframework.messaging.eventhandling.*;
import org.axonframework.messaging.eventhandling.conversion.DelegatingEventConverter;
import org.axonframework.messaging.eventhandling.processing.streaming.pooled.*;
import org.axonframework.messaging.eventhandling.processing.streaming.token.*;
import org.axonframework.messaging.eventhandling.processing.streaming.token.store.jdbc.*;
import org.postgresql.ds.PGSimpleDataSource;

/** A processor that sends a ticket unless the event is a replay. Arguments: the nodes, the token store's URL, and "reset" or "run". */
class Main {
    public static void main(String[] words) throws Exception {
        var engine = new KestrelEventStorageEngine(KestrelClient.connect(words[0]), new DelegatingEventConverter(new JacksonConverter()));
        var database = new PGSimpleDataSource();
        database.setUrl(words[1]);
        var pool = new com.zaxxer.hikari.HikariDataSource();
        pool.setDataSource(database);
        var tokens = new JdbcTokenStore(new DataSourceConnectionProvider(pool), new JacksonConverter(), JdbcTokenStoreConfiguration.DEFAULT.nodeId("a"));
        tokens.createSchema(PostgresTokenTableFactory.INSTANCE);

        if (words[2].equals("reset")) { // docs/integrations.md, step 2
            TrackingToken old = tokens.fetchToken("tickets", 0, null).join();
            tokens.storeToken(ReplayToken.createReplayToken(old, engine.firstToken(null).join()), "tickets", 0, null).join();
        }
        var tickets = new SimpleEventHandlingComponent((event, unit) -> Optional.of(0));
        tickets.subscribe(new QualifiedName("SeatSold"), (EventHandler) (event, unit) -> {
            boolean replay = ReplayToken.isReplay(TrackingToken.fromContext(unit).orElseThrow());
            System.out.println("@" + new String((byte[]) event.payload()) + "=" + (replay ? "replay" : "sent"));
            return MessageStream.empty();
        });
        new PooledStreamingEventProcessor("tickets", List.of(tickets), new PooledStreamingEventProcessorConfiguration()
                .eventSource(new StorageEngineBackedEventStore(engine, new SimpleEventBus(), event -> Set.of()))
                .tokenStore(tokens)
                .unitOfWorkFactory(new SimpleUnitOfWorkFactory(EmptyApplicationContext.INSTANCE))
                .coordinatorExecutor(Executors.newScheduledThreadPool(1))
                .workerExecutor(Executors.newScheduledThreadPool(1))
                .initialSegmentCount(1)).start().join();
        Thread.sleep(Long.MAX_VALUE);
    }
}
