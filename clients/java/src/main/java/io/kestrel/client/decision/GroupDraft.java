package io.kestrel.client.decision;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides for several callers in sequence from one set of readings. Each sees the events of those before it, which is
 * sound because the store commits no member of a group unless all earlier ones committed just before it.
 */
final class GroupDraft {
    /** @param assumesEarlierMembers the "no" rests on events that are not committed yet, so it may not hold */
    record Refusal<R>(R reason, boolean assumesEarlierMembers) {}

    private final Readings readings;
    private final List<Append> members = new ArrayList<>();
    private final Set<Clause> shared = new LinkedHashSet<>();
    private final List<Event> earlierEvents = new ArrayList<>();
    private final Set<String> earlierTags = new HashSet<>();
    private int membersIndexed;
    private long dataBytes;
    private boolean sawEarlierEvents;

    GroupDraft(Readings readings) {
        this.readings = readings;
    }

    /** Adds the decision's append to the group and returns null, or returns why it says no. */
    <R> @Nullable Refusal<R> decide(Decision<R> decision, String key) {
        indexEarlierMembers();
        sawEarlierEvents = false;
        Verdict<R> verdict = decision.rule.apply(factsOf(decision));
        if (verdict instanceof Verdict.No<R> no) return new Refusal<>(no.reason(), sawEarlierEvents);
        List<Event> events = ((Verdict.Yes<R>) verdict).events();

        List<Clause> clauses = new ArrayList<>();
        boolean missedAreFew = true;
        for (Decision.Bound<R> bound : decision.bounds) {
            long wanted = 0;
            for (int i = 0; i < events.size(); i++)
                wanted += bound.limit().taken().matches(events.get(i)) ? 1 : 0;
            if (wanted == 0) continue;
            long taken = current(bound.taken()).count();
            long givenBack =
                    bound.givenBack() == null ? 0 : current(bound.givenBack()).count();
            long room = bound.limit().most() - (taken - givenBack) - wanted;
            if (room < 0) return new Refusal<>(bound.reason(), sawEarlierEvents);
            if (bound.limit().plain()) continue;

            // The store counts earlier members' uses among those after the reading, and room has allowed for them.
            Reading read = readings.get(bound.taken());
            clauses.add(new Clause(bound.limit().taken(), read.asOf(), room + (taken - read.count())));
            missedAreFew &= !bound.isLarge();
        }
        for (Fact<?> fact : decision.facts) guard(fact.selection(), clauses);
        for (Decision.Bound<R> bound : decision.bounds) {
            if (bound.limit().plain()) guard(bound.taken(), clauses);
        }
        members.add(new Append(events, new Condition(clauses), key, missedAreFew && members.isEmpty()));
        for (Event event : events) dataBytes += event.data().size();
        return null;
    }

    long dataBytes() {
        return dataBytes;
    }

    Group build() {
        if (shared.isEmpty()) return new Group(Condition.NONE, members);
        List<Append> trimmed = new ArrayList<>(members.size());
        for (Append member : members) {
            List<Clause> own = new ArrayList<>(member.condition().clauses());
            own.removeAll(shared);
            trimmed.add(member.onlyIf(new Condition(own)));
        }
        return new Group(new Condition(List.copyOf(shared)), trimmed);
    }

    /** A clause that earlier members would break is checked once, before them all. */
    private void guard(Selection selection, List<Clause> own) {
        Clause unchanged =
                Clause.noneAfter(selection.query(), readings.get(selection).asOf());
        if (!shared.isEmpty() && shared.contains(unchanged)) return;
        if (earlierMatches(selection.query()).isEmpty()) own.add(unchanged);
        else shared.add(unchanged);
    }

    private Facts factsOf(Decision<?> decision) {
        return new Facts() {
            @Override
            public <T> T get(Fact<T> fact) {
                if (!decision.facts.contains(fact)) {
                    throw new IllegalArgumentException("this fact is not guarded: pass it to Decision.given");
                }
                return fact.from(current(fact.selection()));
            }
        };
    }

    private Reading current(Selection selection) {
        Reading read = readings.get(selection);
        List<Event> later = earlierMatches(selection.query());
        if (later.isEmpty()) return read;
        sawEarlierEvents = true;
        return read.followedBy(later, selection, read.asOf());
    }

    private List<Event> earlierMatches(Query query) {
        if (earlierEvents.isEmpty()) return List.of();
        boolean possible = query.items().isEmpty();
        for (Query.Item item : query.items()) possible |= earlierTags.containsAll(item.tags());
        return possible ? matching(query, earlierEvents) : List.of();
    }

    /** Done only when a further member comes, since nearly every group has just one. */
    private void indexEarlierMembers() {
        for (; membersIndexed < members.size(); membersIndexed++) {
            for (Event event : members.get(membersIndexed).events()) {
                earlierEvents.add(event);
                earlierTags.addAll(event.tags());
            }
        }
    }

    private static List<Event> matching(Query query, List<Event> events) {
        List<Event> matches = new ArrayList<>();
        for (Event event : events) {
            if (query.matches(event)) matches.add(event);
        }
        return matches;
    }
}
