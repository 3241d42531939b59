package io.kestrel.model;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;

import io.kestrel.model.AppendResult.Invalid;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a request may hold. Each {@code validate} throws an {@link InvalidRequestException} that names the field and the
 * fix. Text is measured in bytes of UTF-8. A whole group is bounded like one append.
 */
public final class Limits {
    public static final int DATA_BYTES = 1 << 20;
    public static final int TAGS_PER_EVENT = 64;
    /** For a tag, a type, a key or the name of a metadata entry. */
    public static final int NAME_BYTES = 1024;

    public static final int METADATA_ENTRIES = 64;
    public static final int METADATA_BYTES = 64 << 10;
    public static final int EVENTS_PER_APPEND = 10_000;
    /** Counts the data, types, tags and metadata of the events, and the names in a follow-up's {@code unless}. */
    public static final int APPEND_BYTES = 8 << 20;
    /** A group's keys count towards {@link #APPEND_BYTES} beyond this, which is enough for 10,000 UUIDs. */
    public static final int FREE_KEY_BYTES = 512 << 10;
    /** In all the queries of a request together. A query with no items counts as one. */
    public static final int QUERY_ITEMS = 1000;
    /** Types and tags in all the queries of a request together, since each costs a look-up in the index. */
    public static final int QUERY_NAMES = 16_000;

    /** Each name in a limit is compared with each event of its append, which must not take long. */
    public static final int LIMIT_COMPARISONS = 1_000_000;

    public static final int RULE_NAME_BYTES = 128;
    /** In a rule's two lists together. */
    public static final int RULE_TYPES = 64;
    /** In a cluster. Every node holds them in memory. */
    public static final int RULES = 100_000;

    /** The names, tags and types of all rules together. Every node holds them in memory. */
    public static final int ALL_RULES_BYTES = 32 << 20;

    /** A name is sought among all of an event's tags, so an event with many counts as several. */
    private static final int TAGS_PER_COMPARISON = 4;

    private static final Pattern RULE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]*");

    private int events;
    private long eventBytes;
    private long keyBytes;
    private int queryItems;
    private int queryNames;
    private long limitComparisons;

    /** An instance holds the running totals of one request. */
    private Limits() {}

    public static void validate(Append append) {
        new Limits().add(append);
    }

    public static void validate(Group group) {
        List<Append> members = group.members();
        if (members.isEmpty()) throw malformed("members", "is empty; a group needs at least one append");
        Limits totals = new Limits();
        totals.add("shared", group.shared());
        Set<String> keys = new HashSet<>();
        for (int i = 0; i < members.size(); i++) {
            try {
                totals.add(members.get(i));
                if (members.get(i).neverSent()) throw malformed("neverSent", "is for a lone append; leave it out");
                if (members.size() > 1 && members.get(i).extras().pick() != null)
                    throw malformed("pick", "is for a lone append; send it by itself");
                if (!keys.add(members.get(i).key())) {
                    throw malformed("key", "repeats an earlier member's key; give each member its own");
                }
            } catch (InvalidRequestException e) {
                throw e.within("members", i);
            }
        }
    }

    public static void validate(Read read) {
        Limits totals = new Limits();
        for (int i = 0; i < read.selections().size(); i++) {
            try {
                totals.add(read.selections().get(i).query());
            } catch (InvalidRequestException e) {
                throw e.within("selections", i);
            }
        }
    }

    public static void validate(FollowUp followUp) {
        new Limits().add(followUp, null);
    }

    public static void validate(Query query) {
        new Limits().add(query);
    }

    public static void validate(RuleChange change) {
        validateKey(change.key());
        validateRuleName(change.name());
        Rule rule = change.rule();
        if (rule == null) return;
        nameBytes(rule.isPrefix() ? "tagPrefix" : "tag", rule.tag());
        if (rule.taken().isEmpty()) throw malformed("taken", "is empty; list the event types that take a unit");
        if (rule.taken().size() + rule.returned().size() > RULE_TYPES) {
            throw tooLarge("taken", "a rule may name " + RULE_TYPES + " types in all; use fewer");
        }
        namesBytes("taken", rule.taken());
        namesBytes("returned", rule.returned());
        for (String type : rule.returned()) {
            if (rule.taken().contains(type))
                throw malformed("returned", "has " + type + ", which is also in taken; keep it in one of them");
        }
    }

    public static void validateRuleName(String name) {
        validateLabel("name", name);
    }

    /** The name of a rule or a pool is part of a URL, and is typed into shells. */
    static void validateLabel(String field, String name) {
        if (nameBytes(field, name) > RULE_NAME_BYTES)
            throw tooLarge(field, "may have " + RULE_NAME_BYTES + " characters");
        if (!RULE_NAME.matcher(name).matches()) {
            throw malformed(field, "must begin with a letter or digit, and go on with those or . _ : -");
        }
    }

    public static void validateKey(String key) {
        nameBytes("key", key);
        if (key.startsWith(RuleChange.LOG_KEY_PREFIX)
                || key.startsWith(PoolChange.LOG_KEY_PREFIX)
                || FollowUp.isKeyOfOne(key))
            throw malformed("key", "begins as the store's own keys do; choose another");
    }

    /** Decoders ask this before they build the map, which would be slow for a huge one. */
    public static void validateMetadataCount(int entries) {
        if (entries > METADATA_ENTRIES) {
            throw tooLarge("metadata", "has more than " + METADATA_ENTRIES + " entries; move some into the data");
        }
    }

    /** The same for amounts. */
    public static void validateAmountCount(int entries) {
        if (entries > TAGS_PER_EVENT)
            throw tooLarge("amounts", "has more than " + TAGS_PER_EVENT + " entries; give only the event's tags one");
    }

    /** What a valid event counts towards {@link #APPEND_BYTES}. */
    public static int sizeOf(Event event) {
        int dataBytes = event.data().size();
        if (dataBytes > DATA_BYTES) {
            throw tooLarge(
                    "data",
                    "is %d bytes, over the limit of %d; store it elsewhere and refer to it"
                            .formatted(dataBytes, DATA_BYTES));
        }
        if (event.tags().size() > TAGS_PER_EVENT) {
            throw tooLarge(
                    "tags", "has %d tags; use at most %d".formatted(event.tags().size(), TAGS_PER_EVENT));
        }
        return dataBytes
                + nameBytes("type", event.type())
                + namesBytes("tags", event.tags())
                + metadataBytes(event.metadata())
                + (event.amounts().isEmpty() ? 0 : Amounts.sizeOf(event));
    }

    private void add(Append append) {
        validateKey(append.key());
        keyBytes += utf8Bytes("key", append.key());
        Pick pick = append.extras().pick();
        if (pick != null) PoolLimits.validate(pick);
        addEvents(append.events(), "an append", pick);
        if (pick != null && append.events().stream().noneMatch(Event::perPicked))
            throw malformed("events", "has none that is perPicked; mark those that take a picked tag");
        add("condition", append.condition());
        for (int i = 0; i < append.limits().size(); i++) {
            try {
                add(append.limits().get(i), append.events(), pick);
            } catch (InvalidRequestException e) {
                throw e.within("limits", i);
            }
        }
        if (append.extras().followUp() != null) {
            add(append.extras().followUp(), pick);
            addStoredQuery(append.extras().followUp().unless());
        }
        if (append.extras().ack() != null)
            ConsumerLimits.validate(append.extras().ack());
    }

    private void add(FollowUp followUp, @Nullable Pick pick) {
        try {
            addEvents(followUp.events(), "a follow-up", pick);
            int tags = 0;
            for (int i = 0; i < followUp.events().size(); i++)
                tags += copiesOf(followUp.events().get(i), pick)
                        * tagsOf(followUp.events().get(i));
            if (tags > FollowUp.MOST_TAGS)
                throw tooLarge(
                        "events", "may have " + FollowUp.MOST_TAGS + " tags in all; spread them over several appends");
            if (followUp.unless() != null) add("unless", followUp.unless());
        } catch (InvalidRequestException e) {
            throw e.within("followUp");
        }
    }

    /**
     * Unlike other queries it goes into the log, where every node must have room for it. Earlier releases did not count it, so an
     * import does not either.
     */
    private void addStoredQuery(@Nullable Query unless) {
        if (unless == null) return;
        for (Query.Item item : unless.items())
            eventBytes += namesBytes("types", item.types()) + namesBytes("tags", item.tags());
        if (eventBytes > APPEND_BYTES)
            throw tooLarge(
                    "followUp.unless",
                    "and the events hold %d bytes, over the limit of %d a request; name fewer or shorter tags"
                            .formatted(eventBytes, APPEND_BYTES));
    }

    private static int copiesOf(Event event, @Nullable Pick pick) {
        return pick != null && event.perPicked() ? pick.count() : 1;
    }

    private static int tagsOf(Event event) {
        return event.tags().size() + (event.perPicked() ? 1 : 0);
    }

    /** A pick counts as what it becomes with the longest tags, so that whether it is valid depends on no pool. */
    private void addEvents(List<Event> list, String owner, @Nullable Pick pick) {
        if (list.isEmpty()) throw malformed("events", "is empty; " + owner + " needs at least one event");
        for (int i = 0; i < list.size() && events <= EVENTS_PER_APPEND; i++) events += copiesOf(list.get(i), pick);
        if (events > EVENTS_PER_APPEND) {
            throw tooLarge("events", "a request may hold " + EVENTS_PER_APPEND + " events; split it");
        }
        for (int i = 0; i < list.size(); i++) {
            try {
                Event event = list.get(i);
                if (event.perPicked()) PoolLimits.validate(event, pick);
                eventBytes += (long) copiesOf(event, pick) * (sizeOf(event) + (event.perPicked() ? NAME_BYTES : 0));
            } catch (InvalidRequestException e) {
                throw e.within("events", i);
            }
        }
        if (eventBytes > APPEND_BYTES) {
            throw tooLarge(
                    "events",
                    "hold %d bytes, over the limit of %d a request; split it".formatted(eventBytes, APPEND_BYTES));
        }
        if (eventBytes + keyBytes > APPEND_BYTES + FREE_KEY_BYTES) {
            throw tooLarge(
                    "key",
                    "the group's keys and events hold %d bytes, over the limit of %d a request; split it"
                            .formatted(eventBytes + keyBytes, APPEND_BYTES + FREE_KEY_BYTES));
        }
    }

    private void add(Limit limit, List<Event> appended, @Nullable Pick pick) {
        if (limit.taken().items().isEmpty()) throw malformed("taken", "is empty; say which events take a unit");
        int namesBefore = queryNames;
        add("taken", limit.taken());
        if (!limit.returned().items().isEmpty()) add("returned", limit.returned());
        long weight = 0;
        for (int i = 0; i < appended.size(); i++)
            weight +=
                    (long) copiesOf(appended.get(i), pick) * Math.max(1, tagsOf(appended.get(i)) / TAGS_PER_COMPARISON);
        limitComparisons += (queryNames - namesBefore + 1) * weight;
        if (limitComparisons > LIMIT_COMPARISONS) {
            throw tooLarge("", "the request's limits name too many types and tags for so many events; split it");
        }
        boolean affected = false;
        for (int i = 0; i < appended.size(); i++) {
            boolean takes = limit.takes(appended.get(i));
            boolean returns = limit.returns(appended.get(i));
            if (takes && returns)
                throw malformed("returned", "matches event " + i + ", as taken does; narrow one of them");
            affected |= takes || returns;
        }
        if (!affected)
            throw malformed(
                    "taken", "matches none of this append's events, nor does returned; check the types and tags");
        if (limit.sum()) Amounts.validate(limit, appended);
    }

    private void add(String field, Query query) {
        try {
            add(query);
        } catch (InvalidRequestException e) {
            Invalid fault = e.answer();
            throw new InvalidRequestException(
                    new Invalid(fault.kind(), field + fault.field().substring("query".length()), fault.message()));
        }
    }

    private void add(String field, Condition condition) {
        for (int i = 0; i < condition.clauses().size(); i++) {
            try {
                add(condition.clauses().get(i).query());
            } catch (InvalidRequestException e) {
                throw e.within(field, i);
            }
        }
    }

    private void add(Query query) {
        queryItems += Math.max(1, query.items().size());
        if (queryItems > QUERY_ITEMS) {
            throw tooLarge("query.items", "a request may hold " + QUERY_ITEMS + " query items in all; use fewer");
        }
        for (int i = 0; i < query.items().size(); i++) {
            Query.Item item = query.items().get(i);
            queryNames += item.types().size() + item.tags().size();
            if (queryNames > QUERY_NAMES) {
                throw tooLarge(
                        "query.items", "a request may name " + QUERY_NAMES + " types and tags in all; use fewer");
            }
            try {
                namesBytes("types", item.types());
                namesBytes("tags", item.tags());
            } catch (InvalidRequestException e) {
                throw e.within("query.items", i);
            }
        }
    }

    private static int metadataBytes(Map<String, String> metadata) {
        if (metadata.isEmpty()) return 0;
        validateMetadataCount(metadata.size());
        long bytes = 0;
        for (Map.Entry<String, String> entry : metadata.entrySet()) {
            bytes += nameBytes("metadata", entry.getKey()) + utf8Bytes("metadata", entry.getValue());
        }
        if (bytes > METADATA_BYTES) {
            throw tooLarge(
                    "metadata",
                    "is %d bytes, over the limit of %d; move some into the data".formatted(bytes, METADATA_BYTES));
        }
        return (int) bytes;
    }

    private static int namesBytes(String field, List<String> names) {
        int bytes = 0;
        for (int i = 0; i < names.size(); i++) {
            try {
                bytes += nameBytes("", names.get(i));
            } catch (InvalidRequestException e) {
                throw e.within(field, i);
            }
        }
        return bytes;
    }

    static int nameBytes(String field, String name) {
        if (name.isEmpty()) throw malformed(field, "is missing or empty; give it at least one character");
        long bytes = utf8Bytes(field, name);
        if (bytes > NAME_BYTES) throw tooLarge(field, "is %d bytes; shorten it to %d".formatted(bytes, NAME_BYTES));
        return (int) bytes;
    }

    /** Rejects a lone surrogate, which an encoder would turn into '?', so that two different tags became one. */
    public static long utf8Bytes(String field, String text) {
        int i = 0;
        while (i < text.length() && text.charAt(i) < 0x80) i++;
        long bytes = i;
        while (i < text.length()) {
            int c = text.codePointAt(i);
            if (c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE) {
                throw malformed(field, "holds half of a surrogate pair; send valid Unicode");
            }
            bytes += c < 0x80 ? 1 : c < 0x800 ? 2 : c < 0x10000 ? 3 : 4;
            i += Character.charCount(c);
        }
        return bytes;
    }
}
