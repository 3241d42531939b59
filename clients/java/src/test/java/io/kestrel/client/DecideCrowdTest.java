package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Declined;
import io.kestrel.client.decision.Outcome.Failed;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Thousands of decisions at once, on one limit. */
class DecideCrowdTest extends DecideFixture {
    @Test
    void aCrowdOnALimitSendsOneAppendEachAndUnitsThatComeBackHoldNobodyUp() {
        Limit hundred = Limit.atMost(100, Query.ofTypes("Used")).less(Query.ofTypes("Returned"));
        AtomicInteger appends = new AtomicInteger();
        cluster.onAppend = group -> {
            if (appends.incrementAndGet() % 100 == 50 && appends.get() > 100) cluster.log.add(Event.of("Returned"));
            return cluster.log.append(group);
        };

        var outcomes = together(client, Collections.nCopies(2000, use(hundred, 1)));

        assertThat(outcomes).filteredOn(Accepted.class::isInstance).hasSize(119);
        assertThat(outcomes).filteredOn(Declined.class::isInstance).hasSize(1881);
        assertThat(client.stats()).isEqualTo(new ClientStats(2000, 0, 0, 0, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdBeginsWithFewAppendsAndIsAnsweredWhenItsClientCloses(boolean serial) {
        AtomicInteger members = new AtomicInteger();
        CompletableFuture<Group> sent = new CompletableFuture<>();
        cluster.onAppend = group -> {
            members.addAndGet(group.members().size());
            sent.complete(group);
            return null;
        };
        KestrelClient own = cluster.connect(0);

        var crowd = start(own, Collections.nCopies(4_000, serial ? nextInvoice() : use(CODE, 1)));
        assertThat(sent.join().members()).hasSize(1);
        own.close();

        assertThat(crowd).map(CompletableFuture::join).allMatch(Failed.class::isInstance);
        assertThat(members.get()).isLessThan(serial ? 50 : 400);
    }

    @Test
    void aDecisionsAppendDoesNotWaitBehindDecisionsThatHaveNotBegun() {
        together(
                client,
                IntStream.range(0, 1_600).mapToObj(page -> edit("page:" + page)).toList());

        assertThat(cluster.received(request -> true).subList(0, 400)).anyMatch(Wire.Request::hasAppend);
    }

    @Test
    void aDecisionWaitingBehindACrowdIsRefusedAtItsOwnDeadline() {
        cluster.onAppend = group -> null;
        start(client, Collections.nCopies(10_000, use(CODE, 1)));

        Outcome<String> waiting = client.withTimeout(Duration.ofMillis(100)).decide(use(CODE, 1));

        assertThat(((Failed<String>) waiting).answer()).isInstanceOf(AppendResult.Refused.class);
    }

    /** Buyers share seats and fans as well as the code, so members of one group depend on each other in every way. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCrowdGetsExactlyTheLimitAndBreaksNoRule(boolean plain) {
        Random random = new Random(7);
        List<CompletableFuture<Outcome<String>>> outcomes = new ArrayList<>();
        for (int server = 0; server < 6; server++) {
            List<Decision<String>> buyers = new ArrayList<>();
            for (int i = 0; i < 50; i++) {
                String fan = "fan:" + random.nextInt(40);
                String seat = "S" + random.nextInt(120);
                Decision<String> buyer = plain
                        ? buyCounting(seat, fan, Query.ofTypes("Sold"), 60)
                        : buy(seat, fan).within(Limit.atMost(60, Query.ofTypes("Sold")), "used up");
                buyers.add(buyer.within(Limit.atMost(2, Query.tagged(fan)), "greedy"));
            }
            outcomes.addAll(start(cluster.connect(0), buyers));
        }

        assertThat(outcomes)
                .map(CompletableFuture::join)
                .noneMatch(Failed.class::isInstance)
                .filteredOn(Accepted.class::isInstance)
                .hasSize(60);
        List<Event> log = cluster.log.events();
        assertThat(log).hasSize(60).map(event -> event.tags().get(0)).doesNotHaveDuplicates();
        assertThat(log.stream()
                        .collect(Collectors.groupingBy(event -> event.tags().get(1), Collectors.counting()))
                        .values())
                .allMatch(tickets -> tickets <= 2);
    }
}
