package io.kestrel.node.declined;

import io.kestrel.log.batch.FollowUpTurn;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Query;
import io.kestrel.node.api.Caller;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;

/**
 * The append that tries a declined follow-up again. Its condition is the follow-up's {@code unless}, and then, unless it is forced,
 * that no later event carries one of its tags. So the serial step judges both, and no event can slip in between.
 *
 * @param writer that of the append that carried it
 */
record Retry(FlatGroup append, List<String> tags, boolean endsInTags, String writer) {
    static Retry of(FollowUpTurn turn, boolean force, StoredFollowUps log) {
        return log.require(turn.position(), stored -> {
            List<String> tags = DeclinedReads.tagsOf(stored.events());
            Query later = force || tags.isEmpty()
                    ? null
                    : new Query(tags.stream()
                            .map(tag -> new Query.Item(List.of(), List.of(tag)))
                            .toList());
            return new Retry(stored.asAppend(turn, later), tags, later != null, stored.writer());
        });
    }

    Caller sentFor(Caller operator) {
        return new Caller(operator.client(), operator.deadlineNanos(), operator.charge(), writer);
    }

    /** The sequencer names the first clause that is broken. */
    boolean isOfUnless(AppendResult.BrokenClause broken) {
        boolean hasTwoClauses = append.end(append.firstClause(0)) < append.endOfClauses(0);
        return broken.clause() == 0 && (hasTwoClauses || !endsInTags);
    }
}
