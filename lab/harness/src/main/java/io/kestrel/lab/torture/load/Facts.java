package io.kestrel.lab.torture.load;

import io.kestrel.lab.check.Answer;
import io.kestrel.lab.check.Cap;
import io.kestrel.lab.check.CapRule;
import io.kestrel.lab.check.Digests;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.Filter;
import io.kestrel.lab.check.Guard;
import io.kestrel.lab.check.Labels;
import io.kestrel.lab.check.Seen;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/** Translates from the store's model into the checker's. */
public final class Facts {
    private Facts() {}

    public static Filter filter(Query query) {
        return new Filter(query.items().stream()
                .map(item -> new Filter.Term(item.types(), item.tags()))
                .toList());
    }

    public static List<Guard> guards(Condition condition) {
        return condition.clauses().stream()
                .map(clause -> new Guard(filter(clause.query()), clause.after().value(), clause.tolerate()))
                .toList();
    }

    public static CapRule rule(Rule rule) {
        return new CapRule(
                rule.name(),
                rule.tag(),
                rule.isPrefix(),
                Set.copyOf(rule.taken()),
                Set.copyOf(rule.returned()),
                rule.atMost(),
                rule.sum());
    }

    /** @param answers all that it got. The checker finds a committed event's labels in the log, and a conflict needs none. */
    public static Fact.Member member(Append append, List<Answer> answers, boolean committedEarlier) {
        long[] events = append.events().stream().mapToLong(Facts::digest).toArray();
        List<Cap> caps = append.limits().stream()
                .map(limit -> new Cap(filter(limit.taken()), filter(limit.returned()), limit.atMost(), limit.sum()))
                .toList();
        boolean plain = caps.isEmpty()
                && answers.stream()
                        .allMatch(answer -> answer instanceof Answer.Committed
                                || answer instanceof Answer.BrokenGuard
                                || answer instanceof Answer.Refused);
        List<Labels> labels = plain
                ? List.of()
                : append.events().stream()
                        .map(event -> new Labels(event.type(), event.tags(), event.amounts()))
                        .toList();
        return new Fact.Member(
                append.key(),
                events,
                guards(append.condition()),
                caps,
                labels,
                committedEarlier,
                append.extras().notAfter() instanceof Instant deadline ? deadline.toEpochMilli() : null,
                null);
    }

    public static Fact.Logged logged(StoredEvent stored) {
        Event event = stored.event();
        return new Fact.Logged(
                stored.position().value(),
                stored.timestampMillis(),
                event.type(),
                event.tags(),
                digest(event),
                event.amounts());
    }

    static Seen seen(List<StoredEvent> events) {
        return Seen.of(events.stream().map(Facts::logged).toList());
    }

    static Fact.Reach reach(Consistency consistency) {
        return switch (consistency) {
            case Consistency.Fresh _ -> new Fact.Reach(true, 0);
            case Consistency.AtLeast(Position position) -> new Fact.Reach(false, position.value());
        };
    }

    static Fact.Selected selected(Selection asked, Matches found) {
        return new Fact.Selected(
                filter(asked.query()),
                asked.after().value(),
                asked.before().value(),
                Fact.Mode.valueOf(asked.mode().name()),
                asked.limit(),
                seen(found.events()),
                asked.mode() == Selection.Mode.SUM ? found.sum().longValueExact() : found.count(),
                found.truncated());
    }

    public static Answer answer(AppendResult result) {
        return switch (result) {
            case AppendResult.Committed done ->
                new Answer.Committed(done.first().value(), done.last().value(), done.duplicate());
            case AppendResult.Conflict conflict -> conflict(conflict);
            case AppendResult.Refused refused -> new Answer.Refused(refused.reason());
            case AppendResult.Declined declined -> new Answer.Declined(ground(declined), declined.duplicate());
            case AppendResult.Unknown unknown -> new Answer.Unknown(unknown.reason());
            case AppendResult.Invalid invalid ->
                new Answer.Invalid(reason(invalid.kind()), invalid.field() + ": " + invalid.message());
        };
    }

    static Answer.Ground ground(AppendResult.Declined declined) {
        long position = declined.position().value();
        return switch (declined.reason()) {
            case AppendResult.BrokenLimit(int limit, String tag, long balance, long atMost) ->
                new Answer.Ground(limit, null, tag, balance, atMost, position);
            case AppendResult.BrokenRule(String rule, String tag, long balance, long atMost) ->
                new Answer.Ground(null, rule, tag, balance, atMost, position);
            case AppendResult.MissingAmount(String rule, String tag) ->
                new Answer.Ground(null, rule, tag, 0, 0, position, true, null);
            case AppendResult.PastDeadline late ->
                new Answer.Ground(
                        null,
                        null,
                        null,
                        0,
                        0,
                        position,
                        false,
                        late.timestamp().toEpochMilli());
            case AppendResult.StaleReceipt _ -> Answer.Ground.STALE_RECEIPT;
            case AppendResult.Abandoned _ -> Answer.Ground.ABANDONED;
            case AppendResult.NoneFits _ -> Answer.Ground.noneFitsAt(position);
            // No rule explains it, and the run picks only from pools that can serve it.
            case AppendResult.UnusablePool unusable ->
                new Answer.Ground(null, null, unusable.toString(), 0, 0, position);
        };
    }

    private static Answer conflict(AppendResult.Conflict conflict) {
        AppendResult.Missed missed = conflict.missed();
        return switch (conflict.cause()) {
            case AppendResult.FailedMember(int member) -> new Answer.FailedMember(member);
            case AppendResult.BrokenClause(int clause, Position position) ->
                new Answer.BrokenGuard(
                        clause,
                        position.value(),
                        missed == null
                                ? null
                                : new Answer.Missed(
                                        seen(missed.events()), missed.head().value(), missed.truncated()));
        };
    }

    private static Answer.Reason reason(AppendResult.Invalid.Kind kind) {
        return switch (kind) {
            case KEY_REUSED -> Answer.Reason.KEY_REUSED;
            case BEYOND_HEAD -> Answer.Reason.BEYOND_HEAD;
            case MALFORMED, TOO_LARGE, OTHER_HISTORY, UNAUTHENTICATED, FORBIDDEN -> Answer.Reason.OTHER;
        };
    }

    /** Tags and metadata are summed, since their order means nothing. */
    public static long digest(Event event) {
        long unordered = 0;
        for (String tag : event.tags()) unordered += Digests.of(tag);
        for (var entry : event.metadata().entrySet())
            unordered += Digests.mix(Digests.of(entry.getKey()), Digests.of(entry.getValue()));
        for (var amount : event.amounts().entrySet())
            unordered += Digests.mix(Digests.of(amount.getKey()), amount.getValue());
        long digest =
                Digests.mix(Digests.of(event.type()), Digests.of(event.data().sharedArray()));
        digest = Digests.mix(digest, unordered);
        return event.id() == null
                ? digest
                : Digests.mix(digest, Digests.of(event.id().toString()));
    }
}
