package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Declined;
import io.kestrel.client.decision.Outcome.Failed;
import io.kestrel.client.decision.Outcome.KeyReused;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.Wire;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** What {@code decide} does with an idempotency key, its own or the caller's. */
class DecideKeysTest extends DecideFixture {
    @Test
    void anEndedReceiptIsNoFinalNo() {
        var stale = new AppendResult.Declined(new AppendResult.StaleReceipt("sales"), Position.START, false);
        cluster.onAppend = group -> List.of(stale);

        assertThat(client.decide(buy("A1").whenDeclined(declined -> "taken").withKey("order-17")))
                .isEqualTo(new Failed<>(stale, "order-17", 0));
    }

    @Test
    void findsItsOwnEarlierSuccessBeforeSayingNo() {
        client.decide(buy("A1").withKey("order-17"));

        assertThat(cluster.connect(0).decide(buy("A1").withKey("order-17"))).isEqualTo(earlierSuccessAt(1));
        assertThat(client.decide(buy("A1").withKey("order-18"))).isInstanceOf(Declined.class);
    }

    @Test
    void findsItsOwnEarlierSuccessEvenIfItWouldNowAppendOtherEvents() {
        client.decide(nextInvoice().withKey("order-17"));

        assertThat(client.decide(nextInvoice().withKey("order-17"))).isEqualTo(earlierSuccessAt(1));
    }

    @Test
    void aKeyThatCommittedOtherEventsIsNoSuccessWhetherTheDecisionSaysYesOrNo() {
        client.decide(buy("A1", "fan:ada").withKey("order-17"));
        var adas = new KeyReused<String>(
                List.of(new StoredEvent(Position.of(1), 0, Event.of("Sold", "seat:A1", "fan:ada"))), 0);

        assertThat(client.decide(buy("B2", "fan:bo").withKey("order-17"))).isEqualTo(adas);
        assertThat(client.decide(buy("A1", "fan:bo").withKey("order-17"))).isEqualTo(adas);
        assertThat(client.decide(use(CODE, 1).withKey("order-17"))).isEqualTo(adas);
        assertThat(cluster.log.head()).isEqualTo(1);
    }

    @Test
    void aNoStopsAnEarlierAttemptThatIsStillOnItsWay() {
        // The withdrawal was decided behind a deposit in one group, so the later "no" breaks none of its conditions.
        CompletableFuture<Group> delayed = new CompletableFuture<>();
        cluster.onAppend = group -> {
            if (group.members().size() > 1) {
                delayed.complete(group);
                return null;
            }
            start(client, List.of(move(100), move(-100).withKey("withdrawal")));
            return cluster.log.append(group);
        };
        client.decide(move(0));
        Group onItsWay = delayed.orTimeout(30, TimeUnit.SECONDS).join();

        assertThat(cluster.connect(0).decide(move(-100).withKey("withdrawal"))).isInstanceOf(Declined.class);

        assertThat(cluster.log.append(onItsWay).get(1)).isInstanceOf(AppendResult.Declined.class);
    }

    @Test
    void aNoUsesUpTheCallersKey() {
        cluster.log.add(Event.of("Sold", "seat:A1"));
        client.decide(buy("A1").withKey("order-17"));
        cluster.log.add(Event.of("Freed", "seat:A1"));

        assertThat(((Failed<String>) client.decide(buy("A1").withKey("order-17"))).answer())
                .isInstanceOf(AppendResult.Declined.class);
        assertThat(client.decide(buy("A1").withKey("order-17").whenDeclined(declined -> "closed")))
                .isEqualTo(new Declined<>("closed", Position.of(1), 0));
    }

    @Test
    void onlyTheFirstSendingOfALoneAppendWithItsOwnKeyIsMarkedAsNeverSent() {
        cluster.onAppend = group -> {
            beforeNextAppend(() -> cluster.log.add(invoice(1)));
            return group.answerAll(new AppendResult.Unknown("lost the lead"));
        };

        client.decide(nextInvoice());
        client.decide(nextInvoice().withKey("order-17"));

        assertThat(cluster.received(Wire.Request::hasAppend))
                .map(sent -> sent.getAppend().getNeverSent())
                .as("first, resent, decided again, and with the caller's key")
                .containsExactly(true, false, false, false);
    }

    @Test
    void aDecisionThatIsNeverBegunKeepsItsKey() {
        ClientRuntime runtime = ClientRuntime.start(1);
        KestrelClient closed =
                KestrelClient.builder(List.of("127.0.0.1:1")).runtime(runtime).build();
        runtime.close();
        runtime.nextLoop().eventLoop.terminationFuture().syncUninterruptibly();

        assertThat(closed.decide(buy("A1").withKey("order-17")))
                .isInstanceOfSatisfying(
                        Outcome.Failed.class, failed -> assertThat(failed.key()).isEqualTo("order-17"));
    }

    @Test
    void needNotAbandonAKeyOfItsOwn() {
        cluster.log.add(Event.of("Sold", "seat:A1"));

        assertThat(client.decide(buy("A1"))).isInstanceOf(Declined.class);
        assertThat(cluster.received(request -> request.hasLookUp() || request.hasAbandon()))
                .isEmpty();
    }

    @Test
    void aKeyOfItsOwnIsNotShownWithADeclinedThatTheStoreNeedNotRecord() {
        cluster.log.rules = List.of(Rule.onTag("one-holder", "seat:A1", 1, "Sold"));
        Decision<String> bare = Decision.toAppend(Event.of("Sold", "seat:A1"));
        client.decide(bare);

        assertThat(((Failed<String>) client.decide(bare)).key()).isEmpty();
        assertThat(((Failed<String>) client.decide(bare.withKey("order-17"))).key())
                .isEqualTo("order-17");
    }

    @Test
    void anUnansweredAppendIsUnknownAndItsKeySettlesIt() {
        cluster.onAppend = group -> {
            cluster.log.append(group);
            return null;
        };
        var pending = client.async().decide(buy("A1"));
        FakeCluster.await(() -> cluster.log.head() == 1);
        client.close();
        Failed<String> failed = (Failed<String>) pending.join();

        assertThat(failed.answer()).isInstanceOf(AppendResult.Unknown.class);
        assertThat(cluster.connect(0).decide(buy("A1").withKey(failed.key()))).isEqualTo(earlierSuccessAt(1));
    }

    private static Decision<String> move(long amount) {
        Fact<Long> balance = Fact.fold(
                Query.tagged("account"),
                0L,
                (sum, event) -> sum + Long.parseLong(event.data().asText()));
        return Decision.given(balance)
                .then(facts -> facts.get(balance) + amount < 0
                        ? Verdict.no("insufficient funds")
                        : Verdict.append(Event.of("Moved", "account").withData(Long.toString(amount))));
    }

    private static Outcome<String> earlierSuccessAt(long position) {
        return new Accepted<>(new AppendResult.Committed(Position.of(position), Position.of(position), true), 0);
    }
}
