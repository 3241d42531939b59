package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static io.kestrel.client.ForkTest.isStopped;
import static io.kestrel.client.ForkTest.takeThrough;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.Followers;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a number means after a fork. The log holds five events, of which the first history shares two. */
class CursorTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long BASE = NOW * 1000;
    private static final Position LOST = Position.of(3);

    private final FakeCluster cluster = new FakeCluster(3);
    private final UUID first = cluster.history;
    private long forks;

    @BeforeEach
    void sellFive() {
        for (int i = 0; i < 5; i++) cluster.log.append(Group.of(Append.of(Event.of("Sold"))));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void everyPlainNumberIsACursorWhicheverHistoryTheClientWasGiven() {
        vouch(2);

        for (KestrelClient client : List.of(cluster.connect(0), given(first), given(cluster.history))) {
            isStopped(sell(client, LOST));
            isStopped(client.append(new Group(
                            Condition.of(Clause.noneAfter(Query.ALL, LOST)), List.of(Append.of(Event.of("Sold")))))
                    .get(0));
            isStopped(() -> client.read(Read.of(all().after(LOST))));
            isStopped(() -> client.read(Read.of(all().before(LOST.next()))));
            isStopped(() -> client.read(Read.of().with(Consistency.atLeast(LOST))));
            isStopped(() -> client.lookUp("key", Consistency.atLeast(LOST)));
            isStopped(() -> client.scan(all().after(LOST), Consistency.FRESH));
            isStopped(() -> takeThrough(client.subscribe(Query.ALL, LOST), 5));
            isStopped(() -> client.consumers()
                    .put(ConsumerDefinition.of("mail", Query.ALL).after(LOST)));
            isStopped(() -> client.consumers().parked("mail", LOST));
            isStopped(() -> client.consumers().replay("mail", LOST));
            isStopped(() -> client.consumers().discard("mail", LOST));
            isStopped(() -> client.admin().retryFollowUp(LOST, false));

            Position third = Position.of(BASE + 1);
            assertThat(sell(client, third)).isEqualTo(new Conflict(new BrokenClause(0, Position.of(4))));
            assertThat(cursors(client.read(Read.of(all().after(Position.of(1)).before(third.next()))
                                    .with(Consistency.atLeast(third)))
                            .first()
                            .events()))
                    .containsExactly(2L, BASE + 1);
            assertThat(cursors(client.scan(all().after(third), Consistency.atLeast(third))))
                    .containsExactly(BASE + 2, BASE + 3);
            assertThat(takeThrough(client.subscribe(Query.ALL, third), 5)).isEqualTo(2);
            assertThat(client.positionOf(third)).contains(LOST);
            assertThat(client.lastSeen().cursor()).isEqualTo(BASE + 3);
        }
    }

    @Test
    void aReadOfSeveralPagesGoesOnFromTheRightPosition() {
        vouch(2);
        cluster.pageEvents = 1;

        assertThat(cursors(cluster.connect(0)
                        .read(Read.of(all().backwards().after(Position.of(BASE + 1))))
                        .first()
                        .events()))
                .containsExactly(BASE + 3, BASE + 2);
    }

    @Test
    void aPositionThatWasHandedOutKeepsItsHistoryInAnyClient() {
        vouch(2);
        UUID second = cluster.history;
        Position head = cluster.connect(0).read(Read.of()).head();
        assertThat(sell(cluster.connect(0), head)).isInstanceOf(Committed.class);

        vouch(4);

        KestrelClient client = cluster.connect(0);
        isStopped(sell(client, head));
        isStopped(sell(client, Position.of(head.cursor())));
        isStopped(sell(client, client.positionIn(second, Position.of(5))));
        for (Position kept : List.of(head.previous(), Position.of(BASE + 2), client.positionIn(second, Position.of(4))))
            assertThat(sell(client, kept)).isEqualTo(new Conflict(new BrokenClause(0, Position.of(5))));
    }

    @Test
    void aCursorMayReachAClientBeforeItHasHeardOfTheVouch() {
        List<KestrelClient> idle = List.of(cluster.connectAndSettle(), cluster.connectAndSettle());
        vouch(2);
        Position head = cluster.connect(0).read(Read.of()).head();

        assertThat(sell(idle.get(0), head)).isInstanceOf(Committed.class);
        assertThat(takeThrough(idle.get(1).subscribe(Query.ALL, Position.of(head.cursor())), 6))
                .isEqualTo(1);
    }

    @Test
    void aCursorOfTheLastUnprovedCommitsNeedsATermOrAClientThatSawThem() {
        vouch(2);
        cluster.appliedTerm = 7;
        KestrelClient running = cluster.connect(0);
        Position head = running.subscribe(Query.ALL, Position.of(BASE + 2))
                .next(PATIENCE)
                .through();
        Position stored = Position.of(head.cursor());

        vouch(3, new Ancestor.TermEnd(7, head));

        assertThat(sell(running, stored)).isInstanceOf(Committed.class);
        assertThat(sell(running, head)).isInstanceOf(Conflict.class);
        KestrelClient restarted = cluster.connect(0);
        isStopped(sell(restarted, stored));
        isStopped(() -> takeThrough(restarted.subscribe(Query.ALL, stored, 8), 6));
        assertThat(takeThrough(restarted.subscribe(Query.ALL, stored, 7), 6)).isEqualTo(1);
    }

    @Test
    void aResendIsAnsweredByItsKeyThoughItsCursorIsRefused() {
        Append sale = Append.of(Event.of("Sold")).onlyIf(Clause.noneAfter(Query.ALL, Position.of(5)));
        cluster.log.append(Group.of(sale));
        vouch(2);

        assertThat(cluster.connect(0).append(sale)).isEqualTo(new Committed(Position.of(6), Position.of(6), true));
    }

    @Test
    void positionsPassOnceTheirHistoryIsForgotten() {
        vouch(2);
        cluster.ancestors = List.of(cluster.ancestors.get(0).asForgotten());

        assertThat(sell(given(first), Position.of(5))).isInstanceOf(Committed.class);
    }

    private void vouch(long sharedThrough, Ancestor.TermEnd... terms) {
        cluster.fork(
                terms.length == 0 ? sharedThrough : 5,
                sharedThrough,
                Followers.EVERYONE,
                List.of(terms),
                HistoryIds.first(NOW + forks++));
    }

    private KestrelClient given(UUID history) {
        return KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                .runtime(cluster.runtime)
                .history(history)
                .timeout(PATIENCE)
                .build();
    }

    private static AppendResult sell(KestrelClient client, Position after) {
        return client.append(Append.of(Event.of("Sold")).onlyIf(Clause.noneAfter(Query.ALL, after)));
    }

    private static Selection all() {
        return Selection.events(Query.ALL);
    }

    private static List<Long> cursors(Iterable<StoredEvent> events) {
        List<Long> cursors = new ArrayList<>();
        events.forEach(event -> cursors.add(event.position().cursor()));
        return cursors;
    }
}
