package io.kestrel.cli.process;

import static io.kestrel.cli.process.ClientProxy.Effect.DELAY_REQUEST;
import static io.kestrel.cli.process.ClientProxy.Effect.LOSE_REPLY;
import static io.kestrel.cli.process.ClientProxy.Effect.NONE;
import static io.kestrel.cli.process.RealProcessTest.BRIEFLY;
import static io.kestrel.cli.process.RealProcessTest.await;
import static io.kestrel.cli.process.RealProcessTest.committed;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.process.ClientProxy.Fault;
import io.kestrel.cli.process.DrivenClient.Reply;
import io.kestrel.cli.process.DrivenClient.Subscribed;
import io.kestrel.client.KestrelClient;
import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.Scope;
import io.kestrel.gateway.access.TypeSet;
import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What every client must do. A subclass for each client says how to start its runner; see clients/README.md. */
abstract class ClientScenarios extends HistoryScenarios {
    @Scenario
    void anAppendOrADecisionCarriesAFollowUp() {
        connect();
        String other = tag("seat:2");
        client.append(sold(other))
                .with("seat", other)
                .with("releaseAfterMillis", 1)
                .with("key", key)
                .expect("committed");
        client.buy(seat, fan).with("releaseAfterMillis", 50).expect("accepted");

        RealProcessTest.await(
                "both releases",
                () -> Stream.of(seat, other)
                        .allMatch(tag -> client.read(Query.tagged(tag))
                                .expect("events")
                                .json()
                                .findValuesAsText("type")
                                .equals(List.of("SeatSold", "SeatReleased"))));
        // The store compares a resend's follow-up with the logged one, so this shows that all of it arrived.
        FollowUp release = FollowUp.after(Duration.ofMillis(1), Event.of("SeatReleased", other))
                .unless(Query.tagged(other));
        try (KestrelClient java = KestrelClient.builder(cluster.addresses())
                .timeout(RealProcessTest.PATIENCE)
                .build()) {
            assertThat(java.append(Append.of(sold(other)).followedBy(release).withKey(key)))
                    .isInstanceOf(AppendResult.Committed.class);
        }
    }

    @Scenario
    void sumsAmountsKeepsDeadlinesAndSeesWhereAppendsEnd() {
        connect();
        String card = tag("card");
        setRule(Rule.onTag("a-card", card, Limit.UNBOUNDED, "Loaded")
                .less("Charged")
                .summing());
        Event load = Event.of("Loaded", card).withAmount(card, 100);
        Event charge = Event.of("Charged", card).withAmount(card, 60);
        client.sum(Query.tagged(card)).expect("sum").has("sum", 0);

        client.append(load, charge, sold(seat))
                .with("notAfterMillis", System.currentTimeMillis() + 3_600_000)
                .expect("committed");
        client.append(charge).expect("declined").has("reason", "rule");
        client.append(Event.of("Charged", card)).expect("declined").has("reason", "missingAmount");
        client.append(load)
                .within(Limit.atMost(199, Query.typeAndTags("Loaded", card)).summing())
                .expect("declined")
                .has("reason", "limit");
        client.append(load).with("notAfterMillis", 0).expect("declined").has("reason", "deadline");
        client.append(load.withAmount(seat, 1)).expect("invalid").has("kind", "MALFORMED");

        JsonNode events = client.read(Query.tagged(card)).expect("events").json();
        assertThat(events.findValuesAsText("lastOfAppend")).containsExactly("false", "true");
        assertThat(events.findValuesAsText(card)).containsExactly("100", "60");
        client.append(Collections.nCopies(2000, load.withAmount(card, Amounts.MOST))
                        .toArray(Event[]::new))
                .expect("committed");
        client.sum(Query.typeAndTags("Loaded", card)).expect("sum").has("sum", "18014398509481982100");
    }

    @Scenario
    void appendsWithConditionsLimitsAndKeys() {
        connect();
        Event[] two = {sold(seat).withData("für Ada"), sold(tag("seat:2"))};
        long first = client.append(two)
                .key(key)
                .expect("committed")
                .has("duplicate", false)
                .number("first");
        client.append(two)
                .key(key)
                .expect("committed")
                .has("duplicate", true)
                .has("first", first)
                .has("last", first + 1);
        client.append(sold(seat)).key(key).expect("invalid").has("kind", "KEY_REUSED");
        client.abandon(key).expect("committed").has("first", first);

        Event note = Event.of("Noted", seat);
        client.append(note)
                .onlyIf(new Clause(ofFan, Position.START, 2))
                .onlyIf(Clause.noneEver(ofSeat))
                .expect("conflict")
                .has("clause", 1)
                .has("position", first);
        client.append(note)
                .onlyIf(Clause.noneAfter(ofSeat, Position.of(1L << 40)))
                .expect("invalid")
                .has("kind", "BEYOND_HEAD");
        client.append(note).onlyIf(Clause.noneAfter(ofSeat, Position.of(first))).expect("committed");

        Event third = sold(tag("seat:3"));
        client.append(third)
                .within(perFan(2))
                .key(tag("third"))
                .expect("declined")
                .has("reason", "limit");
        client.append(Event.of("SeatRefunded", fan)).within(perFan(2)).expect("committed");
        client.append(third)
                .within(perFan(2))
                .key(tag("third"))
                .expect("declined")
                .has("duplicate", true);
        long last = client.append(third).within(perFan(2)).expect("committed").number("last");

        client.read(ofFan).expect("events").has("head", last).hasEvents(cluster.log(ofFan));
        client.read(ofFan)
                .with("after", first)
                .expect("events")
                .hasEvents(cluster.log(ofFan).subList(1, 4));
    }

    @Scenario
    void aRepeatWithNewTraceContextIsADuplicate() {
        connect();
        Map<String, String> first = Map.of("traceparent", "00-1", "Baggage", "a=1", "till", "4");
        Map<String, String> retried = Map.of("traceparent", "00-2", "tracestate", "b=2", "till", "4");
        Map<String, String> other = Map.of("traceparent", "00-1", "till", "5");
        Event note = Event.of("Noted", fan);
        client.append(note).with("metadata", first).key(key).expect("committed");
        client.append(note)
                .with("metadata", retried)
                .key(key)
                .expect("committed")
                .has("duplicate", true);
        client.append(note).with("metadata", other).key(key).expect("invalid").has("kind", "KEY_REUSED");

        String order = tag("second");
        client.buy(seat, fan).with("metadata", first).key(order).expect("accepted");
        client.buy(seat, fan)
                .with("metadata", retried)
                .key(order)
                .expect("accepted")
                .has("duplicate", true);
        client.buy(seat, fan).with("metadata", other).key(order).expect("keyReused");
        assertThat(cluster.log(ofFan))
                .extracting(stored -> stored.event().metadata())
                .containsExactly(first, first);
    }

    @Scenario
    void keepsEveryGuardThatItIsGiven() {
        connect();
        client.append(sold(seat)).expect("committed");
        client.append(sold(seat))
                .onlyIf(Clause.noneEver(Query.typeAndTags("SeatSold", seat)))
                .onlyIf(Clause.noneEver(Query.typeAndTags("FanForgotten", fan)))
                .expect("conflict")
                .has("clause", 0);
        Event second = sold(tag("seat:2"));
        client.append(second).within(perFan(1)).within(perFan(6)).expect("declined");

        client.append(Event.of("SeatRefunded", fan)).expect("committed");
        client.append(second)
                .within(perFan(1).less(Query.typeAndTags("SeatReleased", fan)))
                .expect("committed");
    }

    @Scenario
    void aFaultyDecisionHarmsNoneBesideIt() {
        connect();
        String series = tag("series");
        Map<String, CompletableFuture<Reply>> sound = new HashMap<>();
        List<CompletableFuture<Reply>> faulty = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            String owner = tag("owner:" + i);
            if (i % 4 == 2)
                faulty.add(client.number(series, owner).with("needs", 1_000).start());
            else sound.put(owner, client.number(series, owner).start());
        }

        faulty.forEach(reply -> reply.join().is("error"));
        sound.forEach((owner, reply) -> {
            long position = reply.join().is("accepted").number("first");
            assertThat(cluster.log(Query.tagged(owner)))
                    .extracting(stored -> stored.position().value())
                    .containsExactly(position);
        });
        client.number(series, fan).expect("accepted");
    }

    @Scenario
    void decidesAndMakesEachNoFinal() {
        connect();
        setRule(Rule.onTag("banned", tag("fan:banned"), 0, "SeatSold"));
        client.buy(seat, tag("fan:banned")).expect("declined").has("reason", "rule");
        long position = client.buy(seat, fan).key(key).expect("accepted").number("first");
        client.buy(seat, fan).key(key).expect("accepted").has("first", position).has("duplicate", true);
        client.buy(seat, tag("fan:bo")).key(key).expect("keyReused");
        client.buy(tag("seat:2"), fan).key(key).expect("keyReused");

        client.buy(seat, tag("fan:bo")).key(tag("late")).expect("declined").has("reason", "taken");
        assertClosed(tag("late"));
        client.buy(tag("seat:2"), fan).key(tag("late")).expect("declined").has("reason", "abandoned");
        client.buy(tag("seat:2"), fan).expect("accepted");
        client.buy(tag("seat:3"), fan).key(tag("third")).expect("declined").has("reason", "limit");
        assertClosed(tag("third"));
        assertThat(cluster.log(ofFan)).hasSize(2);
    }

    @Scenario
    void recognisesItsOwnDecisionAfterTheFactsHaveChanged() {
        connect();
        String series = tag("series");
        client.number(series, fan).expect("accepted");
        long position = client.number(series, fan).key(key).expect("accepted").number("first");
        client.number(series, fan).expect("accepted");
        client.number(series, fan)
                .key(key)
                .expect("accepted")
                .has("first", position)
                .has("duplicate", true);
        client.number(series, tag("fan:bo")).key(key).expect("keyReused");
        assertThat(cluster.log(Query.tagged(series)))
                .extracting(stored -> stored.event().data().asText())
                .containsExactly("1", "2", "3");
    }

    @Scenario
    void recognisesItsOwnDecisionThoughItsLogicNowThrows() {
        repeatsADecisionThatFailsOnItsOwnEvent("throwsAt", "error");
    }

    @Scenario
    void recognisesItsOwnDecisionThoughItsVerdictIsNowInvalid() {
        repeatsADecisionThatFailsOnItsOwnEvent("invalidAt", "invalid");
    }

    private void repeatsADecisionThatFailsOnItsOwnEvent(String fault, String failure) {
        connect();
        String series = tag("series");
        long position = client.number(series, fan)
                .with(fault, 1)
                .key(key)
                .expect("accepted")
                .number("first");
        client.number(series, fan)
                .with(fault, 1)
                .key(key)
                .expect("accepted")
                .has("first", position)
                .has("duplicate", true);
        client.number(series, tag("fan:bo")).with(fault, 1).key(key).expect("keyReused");

        // A fault is no outcome, so it leaves its key open.
        client.number(series, fan).with(fault, 1).expect(failure);
        client.number(series, fan).with(fault, 1).key(tag("second")).expect(failure);
        client.number(series, fan).key(tag("second")).expect("accepted").has("duplicate", false);
        assertThat(cluster.log(Query.tagged(series))).hasSize(2);
    }

    @Scenario
    void clientsThatAreGivenOneAddressSpreadOverTheFollowers() {
        String given =
                cluster.proxy.addressOf(cluster.nodes.followers().getFirst().id());
        Set<String> homes = new HashSet<>();
        await("a client at home on each follower", () -> {
            try (DrivenClient another = new DrivenClient(newRunner())) {
                another.connect(List.of(given)).expect("connected");
                // The first calls may go to the node that answered first.
                for (int i = 0; i < 20; i++) another.append(sold(seat)).expect("committed");
                homes.add(nodeOfAnAppendBy(another));
            }
            return cluster.nodes.followers().stream().allMatch(follower -> homes.contains(follower.id()));
        });
    }

    @Scenario
    void leavesAHomeThatIsFrozenOrCutOff() {
        connect();
        for (Consumer<LocalNode> fails : List.<Consumer<LocalNode>>of(LocalNode::pause, cluster::isolate)) {
            String home = nodeOfAnAppendBy(client);
            fails.accept(cluster.nodes.node(home));
            client.append(sold(seat)).expect("committed");
            client.read(ofSeat).expect("events");
            cluster.heal();
        }
        assertThat(cluster.log(ofSeat)).hasSize(4);
    }

    @Scenario
    void aSubscriptionLeavesTheLeaderOnceTwoFollowersServe() {
        cluster.proxy.reachOnly(cluster.nodes.leader().id());
        connect();
        committed(cluster.append(Append.of(sold(seat))));
        Fault watch = cluster.proxy.always(NONE, fan);
        Subscribed subscription = client.subscribe(ofFan, 0);
        subscription.delivers(cluster.log(ofFan));

        cluster.proxy.reachAll();
        await(
                "a subscription at a follower",
                () -> !watch.nodes().getLast().equals(cluster.nodes.leader().id()));
        committed(cluster.append(Append.of(sold(tag("seat:2")))));
        subscription.delivers(cluster.log(ofFan));
    }

    private String nodeOfAnAppendBy(DrivenClient writer) {
        Fault watch = cluster.proxy.once(NONE, fan);
        writer.append(sold(seat)).expect("committed");
        return watch.nodes().getFirst();
    }

    @Scenario
    void settlesAnAppendWhoseReplyIsLost() {
        connect();
        Fault lost = cluster.proxy.once(LOSE_REPLY, fan);
        Reply reply = client.append(sold(seat)).onlyIf(Clause.noneEver(ofSeat)).expect("committed");
        assertThat(lost.nodes()).hasSize(1);
        reply.has("first", theOnlySale());
    }

    @Scenario
    void settlesADecisionWhoseReplyDiesWithTheLeader() {
        connect();
        Fault lost = cluster.proxy.always(LOSE_REPLY, fan);
        CompletableFuture<Reply> sale = client.buy(seat, fan).start();
        await("the sale", () -> !cluster.log(ofSeat).isEmpty());
        cluster.nodes.leader().kill();
        lost.end();
        sale.join().is("accepted").has("first", theOnlySale());
    }

    @Scenario
    void givesTheKeyOfAnUnknownThatHasCommitted() {
        connect();
        Fault lost = cluster.proxy.always(LOSE_REPLY, fan);
        String made = client.buy(seat, fan).timeout(BRIEFLY).expect("unknown").text("key");
        lost.end();
        client.buy(seat, fan).key(made).expect("accepted").has("first", theOnlySale());
        client.abandon(made).expect("committed").has("first", theOnlySale());
    }

    @Scenario
    void cancelsAnUnknownThatIsStillOnItsWay() {
        connect();
        Fault delay = cluster.proxy.always(DELAY_REQUEST, fan);
        String made =
                client.append(sold(seat)).timeout(BRIEFLY).expect("unknown").text("key");
        delay.end();
        client.abandon(made).expect("declined").has("reason", "abandoned");
        delay.deliver();
        assertClosed(made);
        assertThat(cluster.log(ofSeat)).isEmpty();
    }

    @Scenario
    void aDelayedCopyOfADeclinedAppendNeverCommits() {
        connect();
        committed(cluster.append(Append.of(sold(tag("seat:2")))));
        Fault delay = cluster.proxy.once(DELAY_REQUEST, seat);
        client.append(sold(seat)).within(perFan(1)).expect("declined");
        committed(cluster.append(Append.of(Event.of("SeatRefunded", fan))));
        delay.deliver();
        committed(cluster.append(Append.of(Event.of("Noted", fan))));
        assertThat(delay.nodes()).hasSize(1);
        assertThat(cluster.log(ofSeat)).isEmpty();
    }

    @Scenario
    void aRefusalDoesNotUndoAnUnknown() {
        connect();
        Fault lost = cluster.proxy.always(LOSE_REPLY, fan);
        CompletableFuture<Reply> sale =
                client.append(sold(seat)).timeout(BRIEFLY.multipliedBy(2)).start();
        await("the sale", () -> !cluster.log(ofSeat).isEmpty());
        cluster.nodes.nodes().forEach(cluster::isolate);
        await("the leader to step down", () -> cluster.nodes.findLeader().isEmpty());
        lost.end();

        CompletableFuture<Reply> read = client.read(ofSeat).timeout(BRIEFLY).start();
        Reply other = client.append(sold(tag("seat:2"))).timeout(BRIEFLY).expect("refused", "unknown");
        read.join().is("refused");
        String made = sale.join().is("unknown").text("key");

        cluster.heal();
        client.abandon(made).expect("committed").has("first", theOnlySale());
        if (other.text("answer").equals("refused"))
            assertThat(cluster.log(ofFan)).hasSize(1);
    }

    @Scenario
    void sellsEachSeatOnceThroughALeaderKillAndAFreeze() {
        LocalNode first = cluster.nodes.leader();
        connectTo(first);
        long start = client.read(ofSeat).expect("events").number("head");
        Query sales = Query.ofTypes("SeatSold");
        Subscribed subscription = client.subscribe(sales, start);
        var rush = new Rush(client, tag(""));
        try {
            rush.awaitMoreAnswers();
            first.kill();
            rush.awaitMoreAnswers();
            cluster.heal();
            cluster.nodes.leader().pause();
            rush.awaitMoreAnswers();
            cluster.heal();
            rush.awaitMoreAnswers();
        } finally {
            rush.stop();
        }
        List<StoredEvent> log = cluster.log(sales).stream()
                .filter(sale -> sale.position().value() > start)
                .toList();
        rush.checkAgainst(log);
        subscription.delivers(log);
    }

    @Scenario
    void takesNoStaleAnswerFromAFollowerThatIsCutOff() {
        connect();
        LocalNode follower = cluster.nodes.followers().getFirst();
        committed(cluster.append(Append.of(sold(seat))));
        List<StoredEvent> known = cluster.at(follower, node -> node.events(ofSeat));
        assertThat(known).hasSize(1);
        cluster.isolate(follower);
        long written = client.append(Event.of("Noted", fan)).expect("committed").number("last");
        client.state().has("lastSeen", written);
        cluster.proxy.reachOnly(follower.id());

        // The follower lacks the first client's write, and cannot confirm the second client's "no".
        try (DrivenClient second = new DrivenClient(newRunner())) {
            second.connect(List.of(cluster.proxy.addressOf(follower.id()))).expect("connected");
            CompletableFuture<Reply> no =
                    second.buy(seat, tag("fan:bo")).timeout(BRIEFLY).start();
            client.read(ofFan).with("consistency", "any").timeout(BRIEFLY).expect("refused");
            no.join().is("refused");
        }
        cluster.proxy.reachAll();
        client.read(ofFan).with("consistency", "any").expect("events").hasEvents(cluster.log(ofFan));
    }

    @Scenario
    void doesNotFailADecisionOverAStaleRead() {
        LocalNode follower = cluster.nodes.followers().getFirst();
        cluster.isolate(follower);
        String series = tag("series");
        committed(cluster.append(Append.of(Event.of("Numbered", series))));
        cluster.proxy.reachOnly(follower.id());
        connectTo(follower);

        client.number(series, fan).with("needs", 1).timeout(BRIEFLY).expect("refused");
        cluster.proxy.reachAll();
        cluster.heal();
        client.number(series, fan).with("needs", 1).expect("accepted");
    }

    @Scenario
    void aSubscriptionLeavesAFrozenNode() {
        subscribeAtAFollowerThat(LocalNode::pause);
    }

    @Scenario
    void aSubscriptionLeavesANodeThatIsCutOff() {
        subscribeAtAFollowerThat(cluster::isolate);
    }

    private void subscribeAtAFollowerThat(Consumer<LocalNode> fails) {
        LocalNode follower = cluster.nodes.followers().getFirst();
        cluster.proxy.reachOnly(follower.id());
        connect();
        committed(cluster.append(Append.of(sold(seat))));
        Subscribed subscription = client.subscribe(ofFan, 0);
        subscription.delivers(cluster.log(ofFan));
        fails.accept(follower);
        cluster.proxy.reachAll();
        committed(cluster.append(Append.of(sold(tag("seat:2")), sold(tag("seat:3")))));
        subscription.delivers(cluster.log(ofFan));
    }

    @Scenario
    void aLongReadAndASubscriptionCarryOnAfterABrokenConnection() {
        connect();
        for (int i = 0; i < 12; i++)
            committed(cluster.append(Append.of(Event.of("Large", fan).withData("x".repeat(1_000_000)))));
        List<StoredEvent> log = cluster.log(ofFan);
        cluster.proxy.breakAfter(7_000_000);
        client.read(ofFan).expect("events").hasEvents(log);
        assertThat(cluster.proxy.hasBroken()).isTrue();
        cluster.proxy.breakAfter(7_000_000);
        client.subscribe(ofFan, 0).delivers(log);
        assertThat(cluster.proxy.hasBroken()).isTrue();
    }

    @Scenario
    void acceptsOnlyTheHistoryThatItWasGiven() {
        client.connect(cluster.addresses())
                .with("history", UUID.randomUUID().toString())
                .expect("connected");
        client.append(sold(seat)).expect("invalid").has("kind", "OTHER_HISTORY");
        client.read(ofSeat).expect("invalid").has("kind", "OTHER_HISTORY");
        client.subscribe(ofSeat, 0).first().is("invalid").has("kind", "OTHER_HISTORY");
        assertThat(cluster.log(ofSeat)).isEmpty();
    }

    @Scenario
    void pinsTheFirstHistoryThatItHears() {
        connect();
        client.state()
                .has(
                        "history",
                        Objects.requireNonNull(
                                cluster.nodes.leader().awaitReady().history()));
        try (LocalCluster other = LocalCluster.start(singleNode())) {
            LocalNode stranger = other.leader();
            for (LocalNode node : cluster.nodes.nodes())
                cluster.proxy.redirect(node.id(), stranger.spec().grpc());
            client.read(ofSeat).expect("invalid").has("kind", "OTHER_HISTORY");
            client.append(sold(seat)).timeout(BRIEFLY).expect("invalid", "unknown", "refused");
            List<StoredEvent> strangersLog = cluster.at(stranger, Direct::wholeLog);
            assertThat(strangersLog).isEmpty();
        } finally {
            for (LocalNode node : cluster.nodes.nodes())
                cluster.proxy.redirect(node.id(), node.spec().grpc());
        }
    }

    @Scenario
    void connectsWithTlsAndAToken() {
        try (LocalCluster secure = LocalCluster.start(singleNode().secure(true));
                DrivenClient stranger = new DrivenClient(newRunner())) {
            Secrets secrets = secure.secrets().orElseThrow();
            String authority = secrets.authority().toString();
            client.connect(secure.addressList())
                    .with("authority", authority)
                    .with("token", secrets.secret(Grant.ADMIN))
                    .expect("connected");
            client.buy(seat, fan).expect("accepted");
            client.subscribe(ofSeat, 0).first().is("event").has("writer", "admin");
            stranger.connect(secure.addressList())
                    .with("authority", authority)
                    .with("token", "wrong")
                    .expect("connected");
            stranger.read(ofSeat).expect("invalid").has("kind", "UNAUTHENTICATED");
        }
    }

    @Scenario
    void staysWithinItsTokensScopeAndWaitsOutItsRate() {
        try (LocalCluster secure = LocalCluster.prepare(singleNode().secure(true))) {
            Secrets secrets = secure.secrets().orElseThrow();
            TypeSet seats = TypeSet.of(List.of("Seat*"));
            String token = secrets.tokens()
                    .add("box-office", Grant.APPEND, new Scope(seats, seats, 2, TypeSet.of(List.of("again", "order"))))
                    .orElseThrow();
            secure.startAll();
            secure.found();
            secure.awaitReady();
            client.connect(secure.addressList())
                    .with("authority", secrets.authority().toString())
                    .with("token", token)
                    .expect("connected");

            client.buy(seat, fan).expect("accepted");
            client.buy(seat, fan).with("key", "again").expect("declined");
            client.append(Event.of("CardCharged")).expect("invalid").has("kind", "FORBIDDEN");
            client.read(Query.tagged(seat)).expect("invalid").has("kind", "FORBIDDEN");
            client.subscribe(Query.tagged(seat), 0).first().is("invalid").has("kind", "FORBIDDEN");
            client.subscribe(Query.ofTypes("SeatSold"), 0).first().is("event").has("writer", "box-office");

            client.buy("seat:next", fan).with("key", "order").expect("accepted");
            client.buy("seat:next", fan).with("key", "order").expect("accepted").has("duplicate", true);
            client.buy("seat:next", "fan:other").with("key", "order").expect("keyReused");
        }
    }

    private Event sold(String seatTag) {
        return Event.of("SeatSold", seatTag, fan);
    }

    private Limit perFan(int atMost) {
        return Limit.atMost(atMost, Query.typeAndTags("SeatSold", fan)).less(Query.typeAndTags("SeatRefunded", fan));
    }

    private long theOnlySale() {
        List<StoredEvent> sales = cluster.log(ofSeat);
        assertThat(sales).hasSize(1);
        return sales.getFirst().position().value();
    }

    /** Plays a delayed copy that nothing else would stop. */
    private void assertClosed(String closedKey) {
        assertThat(cluster.append(Append.of(sold(seat)).withKey(closedKey))).isInstanceOf(AppendResult.Declined.class);
    }
}
