package io.kestrel.sequencer.flat;

import io.kestrel.model.Append;
import io.kestrel.model.Clause;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Parts of a {@link FlatGroup} in the model, for the steps that few appends take. */
public final class Decoded {
    private Decoded() {}

    /** A member's clauses as its answers number them: the shared ones first, then its own. */
    public static List<Clause> clauses(FlatGroup group, int member) {
        List<Clause> clauses = new ArrayList<>(2);
        for (int owner : new int[] {FlatGroup.SHARED, member}) {
            for (int clause = group.firstClause(owner); clause < group.endOfClauses(owner); clause = group.end(clause))
                clauses.add(clause(group, clause));
        }
        return clauses;
    }

    public static Clause clause(FlatGroup group, int clause) {
        return new Clause(query(group, group.query(clause)), Position.of(group.after(clause)), group.tolerate(clause));
    }

    public static Limit limit(FlatGroup group, int limit) {
        return new Limit(
                query(group, group.taken(limit)),
                query(group, group.returned(limit)),
                group.atMost(limit),
                group.sums(limit));
    }

    /** Also gives an event's type and tags. */
    public static Query.Item item(FlatGroup group, int item) {
        return new Query.Item(
                names(group, group.type(item, 0), group.types(item)),
                names(group, group.tag(item, 0), group.tags(item)));
    }

    /** Whoever had the model may keep it until the answer comes, so its queries stand in for decoded ones. */
    static void shareQueries(FlatGroup group, Group model) {
        if (!(group.decodedQueries instanceof Map<Integer, Query> known)) return;

        for (int member = FlatGroup.SHARED; member < group.members(); member++) {
            Append append = member == FlatGroup.SHARED ? null : model.members().get(member);
            int at = group.firstClause(member);
            for (Clause clause : (append == null ? model.shared() : append.condition()).clauses()) {
                known.put(group.query(at), clause.query());
                at = group.end(at);
            }
            for (Limit limit : append == null ? List.<Limit>of() : append.limits()) {
                known.put(group.taken(at), limit.taken());
                known.put(group.returned(at), limit.returned());
                at = group.end(at);
            }
        }
    }

    private static Query query(FlatGroup group, int query) {
        return group.decodedQueries instanceof Map<Integer, Query> known
                ? known.computeIfAbsent(query, _ -> decodeQuery(group, query))
                : decodeQuery(group, query);
    }

    private static Query decodeQuery(FlatGroup group, int query) {
        List<Query.Item> items = new ArrayList<>(2);
        for (int item = group.firstItem(query); item < group.end(query); item = group.next(item))
            items.add(item(group, item));
        return new Query(items);
    }

    private static List<String> names(FlatGroup group, int first, int count) {
        String[] names = new String[count];
        for (int i = 0; i < count; i++) names[i] = group.text(first + FlatGroup.NAME * i);
        return List.of(names);
    }
}
