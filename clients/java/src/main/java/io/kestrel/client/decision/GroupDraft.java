package io.kestrel.client.decision;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides for several callers in sequence from one set of readings. Each sees the events of those before it, which is
 * sound because the store commits no member of a group unless all earlier ones committed just before it.
 */
final class GroupDraft implements Facts {
    private final Readings readings;
    private final boolean wantsMissed;
    private final List<Append> members = new ArrayList<>(1);
    private long dataBytes;

    // The decision that is being made.
    private @Nullable Decision<?> current;
    private boolean sawEarlierMembers;

    /** The members' tags, gathered only when a second decision comes, since nearly every group has just one. */
    private @Nullable Set<String> tags;

    /** The clauses that earlier members would break. They are checked once, before them all. */
    private @Nullable Set<Clause> shared;

    GroupDraft(Readings readings, boolean wantsMissed) {
        this.wantsMissed = wantsMissed;
        this.readings = readings;
    }

    /** False if it would have to see the position of an earlier member's event, which is not known before the commit. */
    boolean canTake(Decision<?> decision) {
        if (members.isEmpty()) return true;
        for (int i = 0; i < decision.facts.size(); i++) {
            Fact<?> fact = decision.facts.get(i);
            if (fact.seesPositions() && changes(fact.selection().query())) return false;
        }
        return true;
    }

    <R> Verdict<R> verdictOf(Decision<R> decision) {
        if (!members.isEmpty()) {
            if (tags == null) tags = new HashSet<>();
            for (Event event : members.get(members.size() - 1).events()) tags.addAll(event.tags());
        }
        current = decision;
        sawEarlierMembers = false;
        return Objects.requireNonNull(
                decision.logic.apply(this), "a decision's logic must return a verdict: Verdict.append or Verdict.no");
    }

    @Override
    public <T> T get(Fact<T> fact) {
        if (!Objects.requireNonNull(current).facts.contains(fact))
            throw new IllegalArgumentException("this fact is not guarded: pass it to Decision.given");
        Selection selection = fact.selection();
        Reading read = readings.get(selection);
        List<Event> later = mayMatch(selection.query()) ? matching(selection.query()) : List.of();
        sawEarlierMembers |= !later.isEmpty();
        return fact.from(later.isEmpty() ? read : read.followedByUncommitted(later, selection));
    }

    /** Whether the last verdict rests on events that are not committed yet. */
    boolean sawEarlierMembers() {
        return sawEarlierMembers;
    }

    /** Makes the last verdict a member, on the condition that its facts stay true. */
    void add(List<Event> events, String key, boolean keyIsNew, UnaryOperator<Append> tracing) {
        Decision<?> decision = Objects.requireNonNull(current);
        List<Limit> limits = decision.limits(this);
        Clause[] clauses = new Clause[decision.facts.size()];
        for (int i = 0; i < clauses.length; i++) {
            Selection selection = decision.facts.get(i).selection();
            clauses[i] =
                    Clause.noneAfter(selection.query(), readings.get(selection).asOf());
            if (!mayMatch(selection.query()) || !changes(selection.query())) continue;
            if (shared == null) shared = new LinkedHashSet<>();
            shared.add(clauses[i]);
        }
        boolean isFirst = members.isEmpty();
        members.add(tracing.apply(new Append(
                events,
                Condition.of(clauses),
                limits,
                key,
                isFirst && wantsMissed,
                isFirst && keyIsNew,
                decision.extras.apply(this))));
        addDataOf(events);
        FollowUp followUp = members.get(members.size() - 1).extras().followUp();
        if (followUp != null) addDataOf(followUp.events());
    }

    private void addDataOf(List<Event> events) {
        for (int i = 0; i < events.size(); i++)
            dataBytes += events.get(i).data().size();
    }

    Append first() {
        return members.get(0);
    }

    long dataBytes() {
        return dataBytes;
    }

    Group build() {
        // Only a lone append may say that its key is new.
        if (members.size() > 1) members.set(0, members.get(0).withNeverSent(false));
        if (shared == null) return new Group(Condition.NONE, members);
        List<Append> trimmed = new ArrayList<>(members.size());
        for (Append member : members) {
            List<Clause> own = new ArrayList<>(member.condition().clauses());
            own.removeAll(shared);
            trimmed.add(new Append(
                    member.events(),
                    new Condition(own),
                    member.limits(),
                    member.key(),
                    member.wantsMissed(),
                    false,
                    member.extras()));
        }
        return new Group(new Condition(List.copyOf(shared)), trimmed);
    }

    boolean changes(Query query) {
        for (int i = 0; i < members.size(); i++) {
            List<Event> events = members.get(i).events();
            for (int j = 0; j < events.size(); j++) {
                if (query.matches(events.get(j))) return true;
            }
        }
        return false;
    }

    private boolean mayMatch(Query query) {
        if (tags == null) return false;
        for (Query.Item item : query.items()) {
            if (tags.containsAll(item.tags())) return true;
        }
        return query.items().isEmpty();
    }

    private List<Event> matching(Query query) {
        List<Event> matches = new ArrayList<>();
        for (Append member : members) {
            for (Event event : member.events()) {
                if (query.matches(event)) matches.add(event);
            }
        }
        return matches;
    }
}
