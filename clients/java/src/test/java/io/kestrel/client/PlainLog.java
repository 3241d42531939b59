package io.kestrel.client;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limit;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The store's model as a list and a scan. */
final class PlainLog {
    private final List<StoredEvent> events = new ArrayList<>();
    private final Map<String, Committed> keys = new HashMap<>();

    private final Map<String, Declined> closedKeys = new HashMap<>();
    volatile List<Rule> rules = List.of();
    volatile int mostMissed = 1000;

    synchronized long head() {
        return events.size();
    }

    synchronized List<Event> events() {
        return events.stream().map(StoredEvent::event).toList();
    }

    synchronized void add(Event... more) {
        append(Group.of(Append.of(more)));
    }

    synchronized List<AppendResult> append(Group group) {
        long start = head();
        List<AppendResult> answers = new ArrayList<>();
        int failed = -1;
        for (Append member : group.members()) {
            AppendResult answer = repeat(member);
            if (answer == null && failed >= 0) answer = new Conflict(new FailedMember(failed));
            if (answer == null) answer = conflict(group.shared().clauses(), start, member);
            if (answer == null) answer = decline(member);
            if (answer == null) answer = commit(member);
            else if (failed < 0) failed = answers.size();
            answers.add(answer);
        }
        return answers;
    }

    synchronized Matches select(Selection selection, long head, long pageEvents) {
        List<StoredEvent> found = new ArrayList<>(matching(
                selection.query(),
                selection.after(),
                Math.min(head, selection.before().value() - 1)));
        if (selection.mode() == Selection.Mode.COUNT) return Matches.counted(found.size());
        if (selection.mode() == Selection.Mode.NEWEST)
            return Matches.ofNewest(found.isEmpty() ? null : Newest.of(found.get(found.size() - 1)));
        if (selection.mode() == Selection.Mode.BACKWARDS) Collections.reverse(found);
        int taken = (int) Math.min(found.size(), Math.min(selection.limit(), pageEvents));
        return Matches.of(found.subList(0, taken), taken < found.size());
    }

    synchronized KeyLookup lookUp(String key, long head) {
        Committed committed = keys.get(key);
        return new KeyLookup(
                Position.of(head), committed != null && committed.last().value() <= head ? committed : null);
    }

    private @Nullable AppendResult repeat(Append append) {
        Committed earlier = keys.get(append.key());
        if (earlier == null) return closedKeys.get(append.key());
        List<Event> stored = events().subList(
                        (int) earlier.first().value() - 1, (int) earlier.last().value());
        if (append.isAbandon() || stored.equals(append.events()))
            return new Committed(earlier.first(), earlier.last(), true);
        return new Invalid(Invalid.Kind.KEY_REUSED, "key", "was used for other events");
    }

    private @Nullable Conflict conflict(List<Clause> shared, long groupStart, Append member) {
        List<Clause> clauses = Stream.concat(shared.stream(), member.condition().clauses().stream())
                .toList();
        for (int i = 0; i < clauses.size(); i++) {
            Clause clause = clauses.get(i);
            List<StoredEvent> rivals =
                    matching(clause.query(), clause.after(), i < shared.size() ? groupStart : head());
            if (rivals.size() <= clause.tolerate()) continue;
            var cause = new BrokenClause(i, rivals.get((int) clause.tolerate()).position());
            return new Conflict(cause, member.wantsMissed() ? missed(clauses) : null);
        }
        return null;
    }

    private Missed missed(List<Clause> clauses) {
        List<StoredEvent> all = events.stream()
                .filter(stored -> clauses.stream()
                        .anyMatch(clause -> stored.position().isAfter(clause.after())
                                && clause.query().matches(stored.event())))
                .toList();
        return new Missed(
                all.subList(0, Math.min(all.size(), mostMissed)), Position.of(head()), all.size() > mostMissed);
    }

    private @Nullable Declined decline(Append append) {
        AppendResult.Reason reason = append.isAbandon() ? new AppendResult.Abandoned() : brokenLimitOrRule(append);
        if (reason == null) return null;
        Declined declined = new Declined(reason, Position.of(head()), false);
        if (!append.neverSent()) closedKeys.put(append.key(), declined.asDuplicate());
        return declined;
    }

    /** Only rules on one tag, and with no returns. */
    private AppendResult.@Nullable Reason brokenLimitOrRule(Append append) {
        for (int i = 0; i < append.limits().size(); i++) {
            Limit limit = append.limits().get(i);
            if (breaks(append, limit))
                return new AppendResult.BrokenLimit(i, limit.tag(), limit.change(events()), limit.atMost());
        }
        for (Rule rule : rules) {
            Limit limit = Limit.atMost(rule.atMost(), Query.of(new Query.Item(rule.taken(), List.of(rule.tag()))));
            if (breaks(append, limit))
                return new AppendResult.BrokenRule(rule.name(), rule.tag(), limit.change(events()), rule.atMost());
        }
        return null;
    }

    private boolean breaks(Append append, Limit limit) {
        return !Limit.allows(limit.change(events()), limit.change(append.events()), limit.atMost());
    }

    private Committed commit(Append append) {
        Position first = Position.of(head() + 1);
        for (Event event : append.events()) events.add(new StoredEvent(Position.of(head() + 1), 0, event));
        Committed committed = new Committed(first, Position.of(head()), false);
        keys.put(append.key(), committed);
        return committed;
    }

    private List<StoredEvent> matching(Query query, Position after, long through) {
        if (after.value() >= through) return List.of();
        return events.subList((int) after.value(), (int) through).stream()
                .filter(stored -> query.matches(stored.event()))
                .toList();
    }
}
