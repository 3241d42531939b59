package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.TypeSet;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.protocol.FromWire;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a request that names a type outside its token's scope. Nothing is ever narrowed: that would take a held seat for free. */
final class ScopeCheck {
    private static final int LONGEST_LIST = 300;

    private ScopeCheck() {}

    static void require(Permit permit, String field, Query query) {
        TypeSet readable = permit.scope().reads();
        if (readable.confines(query)) return;
        String what = query.items().stream()
                .flatMap(item -> item.types().stream())
                .filter(type -> !readable.contains(type))
                .findFirst()
                .map(type -> "names the type " + type)
                .orElse("could match any type, unless each of its items lists types");
        throw permit.forbid(field, what + ", and this token reads " + describe(readable));
    }

    static void require(Permit permit, Read read) {
        if (permit.readsEverything()) return;
        for (Selection selection : read.selections()) require(permit, "query", selection.query());
    }

    static void require(Permit permit, Limit limit) {
        require(permit, "limits.taken", limit.taken());
        if (!limit.returned().items().isEmpty()) require(permit, "limits.returned", limit.returned());
    }

    static void require(Permit permit, Rule rule) {
        List<String> types =
                Stream.concat(rule.taken().stream(), rule.returned().stream()).toList();
        require(permit, "rule", Query.of(new Query.Item(types, List.of())));
    }

    /** It decodes only follow-ups, and what it refuses. */
    static void require(Permit permit, FlatGroup group) {
        TypeSet appendable = permit.scope().appends();
        for (int member = 0; member < group.members(); member++) {
            if (group.isAbandon(member) && appendable.equals(TypeSet.NONE))
                throw permit.forbid("key", "cannot be abandoned by a token that appends no type");
            for (int event = group.firstEvent(member); event < group.endOfEvents(member); event = group.next(event)) {
                if (!hasOnly(appendable, group, event))
                    throw notAppendable(permit, "events", group.text(group.type(event, 0)));
            }
            if (!(followUp(group, member) instanceof FollowUp later)) continue;
            for (Event event : later.events()) {
                if (!appendable.contains(event.type())) throw notAppendable(permit, "followUp.events", event.type());
            }
        }
        requireQueries(permit, group);
    }

    /** All that an explanation needs, since it appends nothing. */
    static void requireQueries(Permit permit, FlatGroup group) {
        if (permit.readsEverything()) return;
        TypeSet readable = permit.scope().reads();
        for (int member = FlatGroup.SHARED; member < group.members(); member++) {
            for (int clause = group.firstClause(member);
                    clause < group.endOfClauses(member);
                    clause = group.end(clause)) {
                int query = group.query(clause);
                if (!group.hasItems(query) || !itemsHaveOnly(readable, group, query))
                    require(permit, "condition", Decoded.clause(group, clause).query());
            }
            if (member == FlatGroup.SHARED) continue;
            for (int limit = group.firstLimit(member); limit < group.endOfLimits(member); limit = group.end(limit)) {
                if (!itemsHaveOnly(readable, group, group.taken(limit))
                        || !itemsHaveOnly(readable, group, group.returned(limit)))
                    require(permit, Decoded.limit(group, limit));
            }
            if (followUp(group, member) instanceof FollowUp later && later.unless() instanceof Query unless)
                require(permit, "followUp.unless", unless);
        }
    }

    private static @Nullable FollowUp followUp(FlatGroup group, int member) {
        int length = group.followUpLength(member);
        return length == 0 ? null : FromWire.followUp(group.bytes(), group.followUpAt(member), length);
    }

    private static boolean itemsHaveOnly(TypeSet types, FlatGroup group, int query) {
        for (int item = group.firstItem(query); item < group.end(query); item = group.next(item)) {
            if (!hasOnly(types, group, item)) return false;
        }
        return true;
    }

    private static boolean hasOnly(TypeSet types, FlatGroup group, int item) {
        for (int number = 0; number < group.types(item); number++) {
            int type = group.type(item, number);
            if (!types.contains(group.bytes(), group.offset(type), group.length(type))) return false;
        }
        return group.types(item) > 0;
    }

    static InvalidRequestException notAppendable(Permit permit, String field, String type) {
        return permit.forbid(
                field,
                "include a " + type + ", and this token appends "
                        + describe(permit.scope().appends()));
    }

    /** A gRPC status must fit in a header. */
    private static String describe(TypeSet types) {
        String all = types.toString();
        if (all.isEmpty()) return "no type";
        return all.length() > LONGEST_LIST ? "only the types that 'kestrel token list' shows" : "only " + all;
    }
}
