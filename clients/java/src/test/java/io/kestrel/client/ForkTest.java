package io.kestrel.client;

import static io.kestrel.client.FakeCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.Followers;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who carries on once the cluster has begun a new history. The log holds three events before that. */
class ForkTest {
    private final FakeCluster cluster = new FakeCluster(3);
    private final UUID old = cluster.history;

    @BeforeEach
    void sellThree() {
        for (int i = 0; i < 3; i++) sell();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void afterAVouchAClientThatHasSeenNothingBeyondTheForkPointCarriesOn() {
        KestrelClient client = cluster.connectAndSettle();
        Subscription all = client.subscribe(Query.ALL, Position.START);
        takeThrough(all, 3);

        cluster.fork(3, Followers.EVERYONE);

        assertThat(client.append(sale())).isInstanceOf(Committed.class);
        assertThat(takeThrough(all, 4)).isEqualTo(1);
        assertThat(client.history()).contains(cluster.history);
        assertThat(client.ancestors()).isEqualTo(cluster.ancestors);
        assertThat(client.status().history()).isEqualTo(cluster.history);
    }

    @Test
    void aPositionOfTheNewHistoryMayReachAClientBeforeItHasHeardOfTheVouch() {
        KestrelClient client = cluster.connectAndSettle();
        client.count(Query.ALL);
        cluster.fork(3, Followers.EVERYONE);
        sell();

        assertThat(client.read(Read.of(Selection.events(Query.ALL).after(Position.of(4))))
                        .head())
                .isEqualTo(Position.of(4));
    }

    @Test
    void aClientThatWasIdleUntilAfterAVouchTakesPositionsOfTheNewHistory() {
        KestrelClient standby = cluster.connectAndSettle();
        assertThat(standby.history()).contains(old);
        cluster.fork(3, Followers.EVERYONE);
        sell();
        Position stored = Position.of(4);

        assertThat(standby.append(sale().onlyIf(new Clause(Query.ALL, stored, 0))))
                .isInstanceOf(Committed.class);
        assertThat(takeThrough(standby.subscribe(Query.ALL, stored), 5)).isEqualTo(1);
    }

    @Test
    void afterAVouchAClientThatHasSeenBeyondTheForkPointIsStopped() {
        KestrelClient client = cluster.connectAndSettle();
        Subscription all = client.subscribe(Query.ALL, Position.START);
        takeThrough(all, 3);

        cluster.fork(2, Followers.EVERYONE);

        isStopped(client.append(sale()));
        isStopped(() -> client.count(Query.ALL));
        isStopped(() -> takeThrough(all, 4));
        assertThat(client.history()).contains(old);
    }

    @Test
    void amongTheEventsThatNoDiskProvesCommittedACheckpointIsRefusedAndASubscriptionThatSawThemCarriesOn() {
        KestrelClient client = cluster.connectAndSettle();
        Subscription all = client.subscribe(Query.ALL, Position.START);
        takeThrough(all, 3);

        cluster.fork(3, 2, Followers.EVERYONE);

        assertThat(client.append(sale())).isInstanceOf(Committed.class);
        assertThat(takeThrough(all, 4)).isEqualTo(1);
        isStopped(() -> takeThrough(client.subscribe(Query.ALL, Position.of(3), old), 4));
    }

    @Test
    void unlessTheCheckpointHasTheTermThatProvesThem() {
        vouchWithTermSevenThrough(3);
        KestrelClient client = cluster.connect(0);
        sell();

        assertThat(takeThrough(client.subscribe(Query.ALL, Position.of(3), old, 7), 4))
                .isEqualTo(1);
        isStopped(() -> takeThrough(client.subscribe(Query.ALL, Position.of(3), old, 8), 4));
    }

    @Test
    void aSubscriptionWithNoEventToCompareKeepsTheTermOfItsProgress() {
        cluster.appliedTerm = 7;
        Subscription quiet = cluster.connect(0).subscribe(Query.ofTypes("Refunded"), Position.of(2));
        takeThrough(quiet, 3);

        vouchWithTermSevenThrough(3);
        sell();

        assertThat(takeThrough(quiet, 4)).isZero();
    }

    /** No disk proves more than the first position committed. */
    private void vouchWithTermSevenThrough(long position) {
        var terms = List.of(new Ancestor.TermEnd(7, Position.of(position)));
        cluster.fork(position, 1, Followers.EVERYONE, terms);
    }

    @Test
    void anAppendInDoubtIsSettledAcrossAVouch() {
        KestrelClient client = cluster.connectAt(0);
        CompletableFuture<AppendResult> answer = appendWithNoReply(client);

        cluster.fork(4, Followers.EVERYONE);
        cluster.elect(1);
        cluster.nodes.get(0).kill();

        assertThat(answer)
                .succeedsWithin(PATIENCE)
                .isInstanceOfSatisfying(
                        Committed.class, sold -> assertThat(sold.duplicate()).isTrue());
    }

    @Test
    void anAppendInDoubtStaysSoAcrossALoss() {
        KestrelClient client = cluster.connectAt(0);
        CompletableFuture<AppendResult> answer = appendWithNoReply(client);

        cluster.fork(4, Followers.READERS);
        cluster.elect(1);
        cluster.nodes.get(0).kill();

        assertThat(answer).succeedsWithin(PATIENCE).isInstanceOf(AppendResult.Unknown.class);
    }

    @Test
    void afterALossWhoseParentIsDeadOnlySubscriptionsCarryOn() {
        KestrelClient client = cluster.connectAndSettle();
        Subscription all = client.subscribe(Query.ALL, Position.START);
        takeThrough(all, 3);

        cluster.fork(3, Followers.READERS);
        sell();

        assertThat(takeThrough(all, 4)).isEqualTo(1);
        isStopped(client.append(sale()));
        isStopped(() -> client.count(Query.ALL));
        isStopped(() -> client.admin().rules());
        assertThat(cluster.log.head()).isEqualTo(4);
    }

    @Test
    void nobodyFollowsARehearsal() {
        KestrelClient client = cluster.connectAndSettle();
        Subscription all = client.subscribe(Query.ALL, Position.START);
        takeThrough(all, 3);

        cluster.fork(3, Followers.NOBODY);

        isStopped(() -> takeThrough(all, 4));
        isStopped(() -> takeThrough(cluster.connect(0).subscribe(Query.ALL, Position.of(1), old), 3));
    }

    @Test
    void aCheckpointThatNamesItsHistoryCarriesOnOnlyUpToTheForkPoint() {
        cluster.fork(2, Followers.READERS);

        for (KestrelClient client : List.of(cluster.connect(0), connectTo(cluster.history))) {
            assertThat(takeThrough(client.subscribe(Query.ALL, Position.of(2), old), 3))
                    .isEqualTo(1);
            isStopped(() -> takeThrough(client.subscribe(Query.ALL, Position.of(3), old), 3));
            isStopped(() -> takeThrough(client.subscribe(Query.ALL, Position.START, UUID.randomUUID()), 3));
            assertThat(client.count(Query.ALL)).isEqualTo(3);
        }
    }

    @Test
    void positionsThatWereStoredBeforeAVouchAreJudgedInTheHistoryThatTheClientWasGiven() {
        cluster.fork(2, Followers.EVERYONE);
        sell();
        KestrelClient client = connectTo(old);
        Position lost = Position.of(3);

        isStopped(() -> client.read(Read.of(Selection.events(Query.ALL).after(lost))));
        isStopped(client.append(sale().onlyIf(new Clause(Query.ALL, lost, 0))));
        Position head = client.read(Read.of()).head();
        isStopped(() -> takeThrough(client.subscribe(Query.ALL, lost), 4));

        sell();
        assertThat(takeThrough(client.subscribe(Query.ALL, head, cluster.history), 5))
                .isEqualTo(1);
        assertThat(takeThrough(client.subscribe(Query.ALL, Position.of(2)), 5)).isEqualTo(3);
        isStopped(() -> takeThrough(client.subscribe(Query.ALL, lost), 5));
        isStopped(client.append(sale().onlyIf(new Clause(Query.ALL, lost, 0))));
    }

    @Test
    void aClientThatWasGivenAnEarlierHistoryTakesBackItsOwnPositionsButNoEqualOnes() {
        cluster.fork(3, Followers.EVERYONE);
        sell();
        KestrelClient client = connectTo(old);
        Position head = client.read(Read.of()).head();
        Position stored = Position.of(head.value());

        isStopped(client.append(sale().onlyIf(Clause.noneAfter(Query.ALL, stored))));
        isStopped(() -> client.read(Read.of(
                Selection.events(Query.ALL).after(head),
                Selection.events(Query.ALL).after(stored))));
        assertThat(client.append(sale().onlyIf(Clause.noneAfter(Query.ALL, head))))
                .isInstanceOfSatisfying(
                        Committed.class,
                        sold -> assertThat(client.append(sale().onlyIf(Clause.noneAfter(Query.ALL, sold.last()))))
                                .isInstanceOf(Committed.class));
        assertThat(takeThrough(client.subscribe(Query.ALL, head), 6)).isEqualTo(2);
        assertThat(takeThrough(client.subscribe(Query.ALL, client.positionIn(cluster.history, stored)), 6))
                .isEqualTo(2);
        isStopped(() -> takeThrough(client.subscribe(Query.ALL, stored), 6));
        isStopped(client.append(sale().onlyIf(Clause.noneAfter(Query.ALL, client.positionIn(old, stored)))));
    }

    @Test
    void anAppendThatIsTiedToAHistoryDoesNotFollowItsClientIntoTheNext() {
        KestrelClient client = cluster.connectAndSettle();
        client.count(Query.ALL);
        cluster.nodes.forEach(node -> node.ready = false);
        var tied = client.async().onlyIn(old).append(sale());
        cluster.fork(cluster.log.head(), Followers.EVERYONE);
        cluster.nodes.forEach(node -> node.ready = true);

        isStopped(tied.join());
        assertThat(client.async().onlyIn(cluster.history).append(sale()).join()).isInstanceOf(Committed.class);
    }

    @Test
    void norDoesADecision() {
        KestrelClient client = cluster.connectAndSettle();
        client.count(Query.ALL);
        Decision<String> pay = Decision.given(Fact.count(Query.ALL)).then(facts -> Verdict.append(Event.of("Paid")));
        Decision<String> refuse = Decision.given(Fact.count(Query.ALL)).then(facts -> Verdict.no("no"));
        cluster.nodes.forEach(node -> node.ready = false);
        AsyncClient tied = client.async().onlyIn(old);
        var outcomes = List.of(tied.decide(pay), tied.decide(refuse));
        var free = client.async().decide(pay);
        cluster.fork(cluster.log.head(), Followers.EVERYONE);
        cluster.nodes.forEach(node -> node.ready = true);

        for (var outcome : outcomes) isStopped(((Outcome.Failed<String>) outcome.join()).answer());
        assertThat(free.join()).isInstanceOf(Outcome.Accepted.class);
        assertThat(client.async().onlyIn(cluster.history).decide(pay).join()).isInstanceOf(Outcome.Accepted.class);
    }

    @Test
    void aNodeThatHasNotHeardOfTheVouchIsPassedOver() {
        KestrelClient client = cluster.connectAt(0);
        client.count(Query.ALL);
        FakeNode behind = cluster.nodes.get(2);
        behind.oldHistory = old;
        cluster.fork(3, Followers.EVERYONE);
        assertThat(client.append(sale())).isInstanceOf(Committed.class);

        cluster.nodes.subList(0, 2).forEach(node -> node.frozen = true);
        long before = behind.otherHistories.get();
        CompletableFuture<Long> count = client.async().count(Query.ALL);
        FakeCluster.await(() -> behind.otherHistories.get() > before + 1);
        behind.oldHistory = null;

        assertThat(count).succeedsWithin(PATIENCE).isEqualTo(4L);
    }

    private CompletableFuture<AppendResult> appendWithNoReply(KestrelClient client) {
        cluster.onAppend = group -> {
            cluster.onAppend = cluster.log::append;
            cluster.log.append(group);
            return null;
        };
        CompletableFuture<AppendResult> answer = client.async().append(sale());
        FakeCluster.await(() -> cluster.log.head() == 4);
        return answer;
    }

    private KestrelClient connectTo(UUID history) {
        return KestrelClient.builder(List.of(cluster.nodes.get(0).address))
                .runtime(cluster.runtime)
                .history(history)
                .timeout(PATIENCE)
                .build();
    }

    private void sell() {
        cluster.log.append(Group.of(sale()));
    }

    private static Append sale() {
        return Append.of(Event.of("Sold"));
    }

    /** Returns how many events came. */
    static int takeThrough(Subscription subscription, long position) {
        int events = 0;
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            var delivery = subscription.next(PATIENCE);
            events += delivery.events().size();
            if (delivery.through().value() >= position) return events;
        }
        throw new AssertionError("position " + position + " never came");
    }

    static void isStopped(ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(InvalidRequestException.class, invalid -> isStopped(invalid.answer()));
    }

    static void isStopped(AppendResult answer) {
        assertThat(answer)
                .isInstanceOfSatisfying(
                        Invalid.class, invalid -> assertThat(invalid.kind()).isEqualTo(Invalid.Kind.OTHER_HISTORY));
    }
}
