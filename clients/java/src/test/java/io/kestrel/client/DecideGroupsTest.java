package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Outcome.Accepted;
import io.kestrel.client.decision.Outcome.Declined;
import io.kestrel.client.decision.Outcome.Failed;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Decisions that are under way together: which share a read and a group, and what each then sees. */
class DecideGroupsTest extends DecideFixture {
    @Test
    void aDecisionDoesNotWaitForAHotOneWithWhichItOnlySharesAFactThatNeitherChanges() {
        cluster.onAppend = group ->
                group.members().get(0).events().get(0).tags().contains("page:hot") ? null : cluster.log.append(group);
        var hot = start(client, Collections.nCopies(100, edit("page:hot")));
        FakeCluster.await(() -> cluster.nodes.get(0).appends.get() == 1);

        assertThat(together(client, List.of(edit("page:1"), edit("page:2")))).allMatch(Accepted.class::isInstance);
        assertThat(hot).noneMatch(CompletableFuture::isDone);
        assertThat(cluster.nodes.get(0).appends).hasValue(3);
    }

    @Test
    void decisionsThatWaitedForAFactToBeChangedGoTheirOwnWaysAfterwards() {
        Fact<Long> flag = Fact.count(Query.tagged("flag"));
        List<Decision<String>> decisions = new ArrayList<>();
        decisions.add(Decision.given(flag).then(facts -> Verdict.append(Event.of("Flipped", "flag"))));
        for (int page = 0; page < 30; page++) decisions.add(edit("page:" + page));

        assertThat(together(client, decisions)).allMatch(Accepted.class::isInstance);
        assertThat(cluster.received(Wire.Request::hasGroup)).hasSizeLessThanOrEqualTo(1);
    }

    @Test
    void decisionsOnOneQueryShareAReadAndAGroupAndSeeEachOther() {
        beforeNextAppend(() -> cluster.log.add(invoice(1)));

        assertThat(together(client, Collections.nCopies(50, nextInvoice()))).allMatch(Accepted.class::isInstance);
        assertThat(cluster.log.events())
                .isEqualTo(LongStream.rangeClosed(1, 51)
                        .mapToObj(DecideFixture::invoice)
                        .toList());
        // Each decision that starts before the first answer reads for itself, and how many do depends on the clock.
        ClientStats stats = client.stats();
        assertThat(stats)
                .as("one lost attempt, and groups of 6, 1, 36 and 7")
                .isEqualTo(new ClientStats(5, stats.reads(), 0, 1, 1));
    }

    @Test
    void theLatestTypeFollowsARivalAndTheEarlierMembersOfAGroup() {
        Fact<Optional<String>> state = Fact.latestType(Query.tagged("lamp"));
        Decision<String> toggle = Decision.given(state)
                .then(facts ->
                        Verdict.append(Event.of(facts.get(state).orElse("Off").equals("On") ? "Off" : "On", "lamp")));
        beforeNextAppend(() -> cluster.log.add(Event.of("On", "lamp")));

        assertThat(together(client, Collections.nCopies(20, toggle))).allMatch(Accepted.class::isInstance);

        assertThat(cluster.log.events())
                .extracting(Event::type)
                .isEqualTo(LongStream.range(0, 21)
                        .mapToObj(i -> i % 2 == 0 ? "On" : "Off")
                        .toList());
        assertThat(cluster.received(Wire.Request::hasGroup)).isNotEmpty();
    }

    @Test
    void decisionsOnTheNewestPositionEachSeeACommittedOne() {
        Fact<Long> last = Fact.newest(Query.ofTypes("Invoice"))
                .map(newest -> newest.map(it -> it.position().value()).orElse(0L));
        Decision<String> next = Decision.given(last).then(facts -> Verdict.append(invoice(facts.get(last) + 1)));
        beforeNextAppend(() -> cluster.log.add(invoice(1)));

        together(client, Collections.nCopies(5, next));

        assertThat(cluster.log.events())
                .isEqualTo(LongStream.rangeClosed(1, 6)
                        .mapToObj(DecideFixture::invoice)
                        .toList());
    }

    @Test
    void aFactThatAnEarlierMemberChangesWithoutReadingIsStillGuarded() {
        Fact<Boolean> closed = Fact.exists(Query.ofTypes("Closed"));
        Fact<Long> issued = Fact.count(Query.ofTypes("Invoice"));
        Decision<String> blind = Decision.given(closed).then(facts -> Verdict.append(invoice(0)));
        Decision<String> counting =
                Decision.given(closed, issued).then(facts -> Verdict.append(invoice(facts.get(issued))));
        beforeNextAppend(() -> cluster.log.add(invoice(0)));

        together(client, List.of(blind, counting));

        assertThat(cluster.log.events()).containsExactly(invoice(0), invoice(0), invoice(2));
    }

    @Test
    void membersOfAGroupFillALimitWithoutConflictingWithEachOther() {
        Decision<String> buyer = nextInvoice().within(Limit.atMost(5, Query.ofTypes("Invoice")), "enough");

        var outcomes = together(client, Collections.nCopies(8, buyer));

        assertThat(outcomes)
                .allMatch(outcome -> outcome.conflicts() == 0)
                .filteredOn(Accepted.class::isInstance)
                .hasSize(5);
    }

    @Test
    void aNoThatRestsOnAnEarlierMemberWaitsToSeeWhetherThatOneCommits() {
        // The second takes the last use, on a fresh read, but loses its seat. The third must then get that use.
        cluster.log.add(Event.of("Sold", "seat:A1"), Event.of("Sold", "seat:A2"));
        cluster.log.add(Event.of("Freed", "seat:A1"), Event.of("Freed", "seat:A2"));
        cluster.onAppend = group -> {
            if (group.members().get(0).events().get(0).tags().contains("seat:A1")) {
                cluster.onAppend = cluster.log::append;
                cluster.log.add(Event.of("Sold", "seat:A1", "fan:rival"));
            }
            return cluster.log.append(group);
        };

        var outcomes = together(
                        client,
                        List.of(
                                buyCounting("A0", "fan:ada", Query.tagged("fan:ada"), 2),
                                buyCounting("A1", "fan:ada", Query.tagged("fan:ada"), 2),
                                buyCounting("A2", "fan:ada", Query.tagged("fan:ada"), 2)))
                .subList(1, 3);

        assertThat(outcomes.get(0)).isInstanceOf(Declined.class);
        assertThat(outcomes.get(1)).isInstanceOf(Accepted.class);
    }

    @Test
    void aMemberThatThrowsOrIsInvalidHarmsNoOther() {
        Fact<Long> count = Fact.count(Query.ofTypes("Invoice"));
        Decision<String> throwing = Decision.given(count).then(facts -> {
            throw new ArithmeticException();
        });
        Decision<String> invalid = Decision.given(count).then(facts -> Verdict.append(Event.of("")));

        var outcomes = start(client, List.of(nextInvoice(), throwing, invalid, nextInvoice()));

        assertThatThrownBy(outcomes.get(1)::join).hasCauseInstanceOf(ArithmeticException.class);
        assertThat(outcomes.get(2).join()).isInstanceOf(Failed.class);
        assertThat(List.of(outcomes.get(0).join(), outcomes.get(3).join())).allMatch(Accepted.class::isInstance);
        assertThat(cluster.log.events()).containsExactly(invoice(1), invoice(2));
    }

    @Test
    void aDecisionQueuedBehindAStuckOneIsRefusedAtItsOwnDeadline() {
        cluster.onAppend = group -> null;
        var stuck = client.async().decide(nextInvoice());
        FakeCluster.await(() -> cluster.nodes.get(0).appends.get() == 1);

        Outcome<String> queued = client.withTimeout(Duration.ofMillis(100)).decide(nextInvoice());

        assertThat(((Failed<String>) queued).answer()).isInstanceOf(AppendResult.Refused.class);
        assertThat(stuck).isNotDone();
    }
}
