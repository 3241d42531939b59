package io.kestrel.model;

import static io.kestrel.model.InvalidRequestException.malformed;

import java.util.List;
import java.util.Map;

/** What an event's amounts may be, and which queries can sum them. */
public final class Amounts {
    /** The largest whole number that every JSON parser reads exactly. */
    public static final long MOST = (1L << 53) - 1;

    private Amounts() {}

    /** The tag whose amounts the query sums. */
    public static String tagOf(Query query) {
        return tagOf("query", query);
    }

    static String tagOf(String field, Query query) {
        List<String> tags =
                query.items().isEmpty() ? List.of() : query.items().get(0).tags();
        boolean isOne = tags.size() == 1;
        for (Query.Item item : query.items()) isOne &= item.tags().equals(tags);
        if (!isOne) throw malformed(field, "must name exactly one tag, the same in every item, to sum its amounts");
        return tags.get(0);
    }

    /** The types that a query on one tag matches. Empty if it matches every type. */
    public static List<String> typesOf(Query query) {
        if (query.items().size() == 1) return query.items().get(0).types();
        if (query.items().stream().anyMatch(item -> item.types().isEmpty())) return List.of();
        return query.items().stream()
                .flatMap(item -> item.types().stream())
                .distinct()
                .toList();
    }

    /** What valid amounts count towards the size of their append. */
    static int sizeOf(Event event) {
        int bytes = 0;
        for (Map.Entry<String, Long> amount : event.amounts().entrySet()) {
            String tag = amount.getKey();
            if (!event.tags().contains(tag))
                throw malformed(
                        "amounts",
                        "has one for '%.100s', which is not among the event's tags; add it to them".formatted(tag));
            if (amount.getValue() < 0 || amount.getValue() > MOST)
                throw malformed("amounts", "must give '%.100s' a whole number from 0 to %d".formatted(tag, MOST));
            bytes += (int) Limits.utf8Bytes("amounts", tag) + Long.BYTES;
        }
        return bytes;
    }

    static void validate(Limit summing, List<Event> appended) {
        String tag = tagOf("taken", summing.taken());
        if (!summing.returned().items().isEmpty()
                && !tagOf("returned", summing.returned()).equals(tag))
            throw malformed("returned", "must name the same tag as taken, to sum its amounts");
        for (int i = 0; i < appended.size(); i++) {
            Event event = appended.get(i);
            if ((summing.takes(event) || summing.returns(event))
                    && !event.amounts().containsKey(tag))
                throw malformed("sum", "needs an amount for '%.100s' on event %d; give it one".formatted(tag, i));
        }
    }
}
