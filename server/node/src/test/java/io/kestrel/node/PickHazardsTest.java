package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.caller;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.NoneFits;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.node.api.Caller;
import io.kestrel.sequencer.pick.Chooser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a pick must not rest on, one hazard at a time. {@code PickSimulationTest} has them all together. */
class PickHazardsTest {
    private static final Rule ONE_A_SEAT =
            Rule.onPrefix("one-a-seat", "seat:", 1, "Held").less("Released");
    private static final Pool GIG = new Pool("gig", "one-a-seat", List.of(List.of("seat:A1", "seat:A2")));

    private ScriptedNode node;

    @BeforeEach
    void start(@TempDir Path folder) {
        node = new ScriptedNode(folder).committingAtOnce();
        node.node
                .administration()
                .changeRule(RuleChange.set(ONE_A_SEAT), caller())
                .join();
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void nothingOfThemIsWrittenWhileThePreviousReleaseMayReadTheLog() {
        node.consensus.format = EntryFormat.LEAST_SERVED;

        assertThatThrownBy(() -> set(GIG)).hasMessageContaining("upgraded first");
        assertThat(node.send(pick(1)).join())
                .isInstanceOfSatisfying(
                        Refused.class, refused -> assertThat(refused.reason()).contains("upgraded first"));
    }

    @Test
    void aReturnCountsBeforeTheIndexHasIt() {
        set(GIG);
        node.commit(pick(2));
        node.node.state().indexer().hold(true);

        node.commit(Append.of(Event.of("Released", "seat:A2")));

        assertThat(node.commit(pick(1)).picked()).containsExactly("seat:A2");
        assertThat(node.send(pick(1)).join()).isEqualTo(new Declined(new NoneFits(), Position.of(4), false));
    }

    @Test
    void theLastSeatsGoToTheNextBuyerIfTheRivalThatChoseThemIsDeclined() {
        set(GIG);
        Append greedy = pick(2).within(Limit.atMost(1, Query.tagged("fan:ada")));

        // Both wait for the pool to load, so the second is served while the first one's attempt is under way.
        node.node.state().indexer().hold(true);
        node.commit(Append.of(Event.of("Noted")));
        var first = node.send(greedy);
        var second = node.send(pick(2));
        node.commit(Append.of(Event.of("Noted")));
        node.node.state().indexer().hold(false);

        assertThat(first.join()).isInstanceOf(Declined.class);
        assertThat(second.join())
                .isInstanceOfSatisfying(
                        Committed.class, sale -> assertThat(sale.picked()).hasSize(2));
    }

    @Test
    void aTokenThatNamesThousandsOfPoolsLeavesRoomForAnothers() {
        set(GIG);
        // No pool can load meanwhile.
        node.node.state().indexer().hold(true);
        node.commit(Append.of(Event.of("Noted")));
        var flooder = Caller.within(Caller.clientOf(-1, 1), ScriptedNode.PATIENCE);
        List<CompletableFuture<List<AppendResult>>> flood = new ArrayList<>();
        for (int pick = 0; pick <= Chooser.MOST_POOLS / PoolLimits.POOLS_PER_PICK; pick++) {
            int first = pick * PoolLimits.POOLS_PER_PICK;
            List<String> unknown = IntStream.range(first, first + PoolLimits.POOLS_PER_PICK)
                    .mapToObj(Integer::toString)
                    .toList();
            flood.add(node.store()
                    .append(
                            Group.of(Append.of(Event.of("Held").forEachPicked()).picking(new Pick(unknown, 1))),
                            flooder));
        }
        ScriptedNode.await(() -> flood.stream().anyMatch(CompletableFuture::isDone));
        var sale = node.send(pick(1));
        node.commit(Append.of(Event.of("Noted")));
        node.node.state().indexer().hold(false);

        assertThat(sale.join()).isInstanceOf(Committed.class);
        assertThat(flood.stream().map(answers -> answers.join().getFirst()))
                .hasOnlyElementsOfTypes(Declined.class, Refused.class)
                .hasAtLeastOneElementOfType(Declined.class);
    }

    @Test
    void aPickThatNamesATagOfItsPoolTakesItOnlyOnce() {
        set(GIG);
        Append withTheBest = Append.of(
                        Event.of("Held", "seat:A1"), Event.of("Held").forEachPicked())
                .picking(Pick.of(1, "gig"));

        assertThat(node.commit(withTheBest).picked()).containsExactly("seat:A2");
    }

    /** The event for the picked tag has no amount, which no ordinary append under that limit may lack. */
    @Test
    void aPickDoesNotSlipPastALimitThatSumsThePickedTag() {
        set(GIG);
        Append priced = Append.of(
                        Event.of("Priced", "seat:A1").withAmount("seat:A1", 11),
                        Event.of("Held").forEachPicked())
                .within(Limit.atMost(10, Query.tagged("seat:A1")).summing())
                .picking(Pick.of(1, "gig"));

        assertThat(node.send(priced).join()).isInstanceOf(Declined.class);
    }

    @Test
    void aPoolThatIsReplacedLeavesNoRowsBehind() {
        node.node.state().indexer().hold(true);
        for (int seats : List.of(20_000, 9_000, 30_000))
            set(new Pool(
                    "gig",
                    "one-a-seat",
                    List.of(IntStream.range(0, seats)
                            .mapToObj(seat -> "seat:" + seat)
                            .toList())));
        node.node.state().indexer().hold(false);
        assertThat(node.commit(pick(1)).picked()).containsExactly("seat:0");

        node.node
                .administration()
                .changePool(PoolChange.remove("gig"), caller())
                .join();

        assertThat(node.node
                        .administration()
                        .pool("gig", Consistency.FRESH, caller())
                        .join()
                        .pool())
                .isNull();
        assertThat(node.node.state().indexed().view().rows(new byte[] {'p', 0}, new byte[] {'q'}, 10))
                .isEmpty();
    }

    private void set(Pool pool) {
        node.node.administration().changePool(PoolChange.set(pool), caller()).join();
    }

    private static Append pick(int count) {
        return Append.of(Event.of("Held", "fan:ada").forEachPicked()).picking(Pick.of(count, "gig"));
    }
}
