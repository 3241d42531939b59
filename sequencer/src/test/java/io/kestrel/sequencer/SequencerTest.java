package io.kestrel.sequencer;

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
import java.util.List;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private static final Query PROMO = Query.typeAndTags("Used", "promo:X");

    private final PlainLog index = new PlainLog();
    private final Sequencer sequencer = new Sequencer(0, WindowSize.of(1024));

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
        Sequencer small = new Sequencer(0, WindowSize.of(16));
        while (small.hasRoom()) small.admit(new Findings(Group.of(Append.of(Event.of("Seen", "fan:ada")))));
        assertThat(small.windowStart()).isZero();

        small.onIndexed(small.tip());

        assertThat(small.hasRoom()).isTrue();
        assertThatThrownBy(() -> small.admit(new Findings(Group.of(buy("seat:A1")))))
                .hasMessageContaining("before the window");
    }

    @Test
    void aClauseThatStartsBeyondItsFindingsIsNeverJudged() {
        Append unchecked = Append.of(Event.of("Sold")).onlyIf(Clause.noneAfter(Query.ALL, Position.of(5)));
        assertThatThrownBy(() -> admit(Group.of(unchecked))).hasMessageContaining("beyond the findings");
    }

    private Verdict admit(Group group) {
        return sequencer.admit(new Findings(group).advance(index.asOf(0)));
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
