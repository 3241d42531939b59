package io.kestrel.sequencer.turns;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HotContestsTest {
    private static final List<Query> QUERIES = List.of(
            Query.tagged("seat:A1"),
            Query.tagged("seat:é"),
            Query.tagged("seat:A2", "show:1"),
            new Query(List.of(new Query.Item(List.of("Sold"), List.of()))));

    @Test
    void anAppendEntersOnlyTheContestOfItsOwnClause() {
        for (Query hot : QUERIES) {
            Contest contest = Contest.over(hot.items().getFirst());
            var contests = new HotContests(Map.of(contest, 1));

            for (Query asked : QUERIES) {
                Append append = Append.of(Event.of("Sold")).onlyIf(Clause.noneEver(asked));
                assertThat(contests.enteredBy(FlatGroup.of(Group.of(append))))
                        .isEqualTo(asked.equals(hot) ? contest : null);
            }
        }
    }
}
