package io.kestrel.sequencer;

import static io.kestrel.sequencer.Groups.findingsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.RuleSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private static final Query PROMO = Query.typeAndTags("Used", "promo:X");

    private final PlainLog index = new PlainLog();
    private final Sequencer sequencer = sequencer(WindowSize.of(1024));

    @Test
    void aSeatIsSoldOnceThoughTheIndexHasSeenNeitherBuyer() {
        assertThat(admit(Group.of(buy("seat:A1"))).answers()).containsExactly(committed(1, false));

        Verdict second = admit(Group.of(buy("seat:A1")));

        assertThat(second.answers()).containsExactly(broken(0, 1));
        assertThat(second.restsOn())
                .as("the conflict is real only if the first sale commits")
                .isEqualTo(1);
    }

    @Test
    void aLimitAdmitsExactlyWhatItTolerates() {
        int sold = 0;
        for (int buyer = 0; buyer < 50; buyer++) {
            admit(Group.of(Append.of(Event.of("Returned", "promo:X"))));
            sold += admit(Group.of(Append.of(Event.of("Used", "promo:X")).onlyIf(new Clause(PROMO, Position.START, 9))))
                    .accepted();
        }
        assertThat(sold).isEqualTo(10);
    }

    @Test
    void theKeyIsLookedUpBeforeTheConditionAndAConflictDoesNotUseItUp() {
        Append sale = buy("seat:A1");
        admit(Group.of(sale));
        assertThat(admit(Group.of(sale)).answers()).containsExactly(committed(1, true));

        assertThat(admit(Group.of(buy("seat:A1").withKey("order-2"))).answers()).containsExactly(broken(0, 1));
        assertThat(admit(Group.of(buy("seat:A2").withKey("order-2"))).answers()).containsExactly(committed(2, false));
    }

    @Test
    void aGroupStopsAtItsFirstFailureAndCanBeResent() {
        Condition shared = Condition.of(Clause.noneEver(Query.ofTypes("Sold")));
        Group group = new Group(shared, List.of(buy("seat:A1"), buy("seat:A2"), buy("seat:A1"), buy("seat:A3")));

        assertThat(admit(group).answers())
                .containsExactly(
                        committed(1, false), committed(2, false), broken(1, 1), new Conflict(new FailedMember(2)));
        assertThat(admit(group).answers())
                .containsExactly(
                        committed(1, true),
                        committed(2, true),
                        new Conflict(new FailedMember(0)),
                        new Conflict(new FailedMember(0)));
    }

    @Test
    void theWindowFillsRatherThanForgetWhatTheIndexLacks() {
        Sequencer small = sequencer(WindowSize.of(16));
        while (small.hasRoom()) small.admit(findingsOf(Group.of(Append.of(Event.of("Seen", "fan:ada")))));
        assertThat(small.canAdmit(findingsOf(Group.of(buy("seat:A1"))))).isTrue();

        small.onIndexed(small.tip(), 0);

        assertThat(small.hasRoom()).isTrue();
        assertThatThrownBy(() -> small.admit(findingsOf(Group.of(buy("seat:A1")))))
                .hasMessageContaining("unchecked");
    }

    @Test
    void aClauseThatStartsBeyondItsFindingsIsNeverJudged() {
        Append unchecked = Append.of(Event.of("Sold")).onlyIf(Clause.noneAfter(Query.ALL, Position.of(5)));
        assertThatThrownBy(() -> admit(Group.of(unchecked))).hasMessageContaining("beyond the findings");
    }

    @Test
    void clausesOnSeveralBusyTagsAreCountedExactlyWithoutLookingAtEachEvent() {
        Sequencer large = sequencer(WindowSize.of(1 << 18));
        Query both = Query.tagged("odd", "even");
        List<Event> events = IntStream.range(0, 10_000)
                .mapToObj(i ->
                        i % 1000 == 0 ? Event.of("Met", "odd", "even") : Event.of("Seen", i % 2 == 0 ? "even" : "odd"))
                .toList();
        large.admit(findingsOf(Group.of(Append.of(events))));
        Function<Integer, Findings> tolerating = meetings -> findingsOf(Group.of(Append.of(Event.of("Sold"))
                .onlyIf(new Condition(Collections.nCopies(1000, new Clause(both, Position.START, meetings))))));
        assertThat(large.admit(tolerating.apply(9)).answers()).containsExactly(broken(0, 9001));

        long walksNanos = CpuTime.leastNanos(2, () -> {
            for (int clause = 0; clause < 1000; clause++)
                assertThat(events.stream().filter(both::matches).count()).isEqualTo(10);
            return 0;
        });
        long admitNanos = CpuTime.leastNanos(100, () -> {
            assertThat(large.admit(tolerating.apply(10)).accepted()).isEqualTo(1);
            return 0;
        });

        assertThat(admitNanos).as("nanoseconds to admit it").isLessThan(walksNanos / 8);
    }

    @Test
    void severalTagsAreStillCountedExactlyAsTheirEventsKeepComing() {
        Sequencer large = sequencer(WindowSize.of(1 << 18));
        Clause fifty = new Clause(Query.typeAndTags("Used", "promo:X", "show:1"), Position.START, 49);
        int sold = 0;
        for (int buyer = 0; buyer < 100; buyer++) {
            large.admit(findingsOf(
                    Group.of(Append.of(Event.of("Used", "promo:X"), Event.of("Seen", "promo:X", "show:1")))));
            Append sale = Append.of(Event.of("Used", "promo:X", "show:1")).onlyIf(fifty);
            sold += large.admit(findingsOf(Group.of(sale))).accepted();
        }
        assertThat(sold).isEqualTo(50);
    }

    private static Sequencer sequencer(WindowSize size) {
        return new Sequencer(new PlainLog().asOf(0), RuleSet.EMPTY, size, new RuleActivity());
    }

    private Verdict admit(Group group) {
        return sequencer.admit(findingsOf(group).advance(index.asOf(0)));
    }

    private static Append buy(String seat) {
        return Append.of(Event.of("Sold", seat)).onlyIf(Clause.noneEver(Query.tagged(seat)));
    }

    private static Committed committed(long position, boolean duplicate) {
        return new Committed(Position.of(position), Position.of(position), duplicate);
    }

    private static Conflict broken(int clause, long position) {
        return new Conflict(new BrokenClause(clause, Position.of(position)));
    }
}
