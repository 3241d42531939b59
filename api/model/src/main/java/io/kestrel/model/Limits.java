package io.kestrel.model;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
    /** Counts the data, types, tags and metadata of the events. */
    public static final int APPEND_BYTES = 8 << 20;
    /** In all the queries of a request together. A query with no items counts as one. */
    public static final int QUERY_ITEMS = 1000;
    /** Types and tags in all the queries of a request together, since each costs a look-up in the index. */
    public static final int QUERY_NAMES = 16_000;

    private int events;
    private long eventBytes;
    private int queryItems;
    private int queryNames;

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

    public static void validate(Query query) {
        new Limits().add(query);
    }

    public static void validateKey(String key) {
        nameBytes("key", key);
    }

    /** Decoders ask this before they build the map, which would be slow for a huge one. */
    public static void validateMetadataCount(int entries) {
        if (entries > METADATA_ENTRIES) {
            throw tooLarge("metadata", "has more than " + METADATA_ENTRIES + " entries; move some into the data");
        }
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
                + metadataBytes(event.metadata());
    }

    private void add(Append append) {
        validateKey(append.key());
        List<Event> list = append.events();
        if (list.isEmpty()) throw malformed("events", "is empty; an append needs at least one event");
        events += list.size();
        if (events > EVENTS_PER_APPEND) {
            throw tooLarge("events", "a request may hold " + EVENTS_PER_APPEND + " events; split it");
        }
        for (int i = 0; i < list.size(); i++) {
            try {
                eventBytes += sizeOf(list.get(i));
            } catch (InvalidRequestException e) {
                throw e.within("events", i);
            }
        }
        if (eventBytes > APPEND_BYTES) {
            throw tooLarge(
                    "events",
                    "hold %d bytes, over the limit of %d a request; split it".formatted(eventBytes, APPEND_BYTES));
        }
        add("condition", append.condition());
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

    private static int nameBytes(String field, String name) {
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
