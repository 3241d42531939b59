package io.kestrel.index.query;

import io.kestrel.index.api.AmountSum;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.query.Cursor.Walk;
import io.kestrel.index.rocks.IndexStore.Seeker;
import io.kestrel.index.tags.TagSummaries;
import io.kestrel.model.Limits;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers one question about one range, which is not empty, by turning its query into counts or cursors. */
final class QueryEvaluation implements AutoCloseable {
    /** Each holds a few blocks of every run in native memory. */
    private static final int MOST_SEEKERS_KEPT = 16;

    /** Each holds a few decoded blocks on the heap. A union of more opens its members one at a time. */
    private static final int MOST_CURSORS_OF_A_UNION = 32;

    final TagSummaries summaries;

    private final Layers layers;
    private final IndexFiles files;
    private final TypeCodes typeCodes;
    private final Walk walk;
    private @Nullable List<Seeker> seekers;

    QueryEvaluation(Layers layers, IndexFiles files, TagSummaries summaries, TypeCodes typeCodes, Walk walk) {
        this.summaries = summaries;
        this.layers = layers;
        this.files = files;
        this.typeCodes = typeCodes;
        this.walk = walk;
    }

    long count(Query query) {
        if (query.matchesEverything()) return walk.through() - walk.after();
        List<Query.Item> items = oneItemPerTagSet(query.items());
        if (items.size() > 1 && !haveDisjointTypes(items)) return countByWalking(cursor(items));
        long count = 0;
        for (Query.Item item : items) count += count(item);
        return count;
    }

    long balance(String tag, List<String> taken, List<String> returned) {
        TypeFilter plus = filterFor(taken);
        TypeFilter minus = returned.isEmpty() ? TypeFilter.NONE : filterFor(returned);
        if (plus != null && minus != null)
            return history(Name.tag(tag)).balance(plus, minus, walk.after(), walk.through());
        long back = returned.isEmpty() ? 0 : count(new Query.Item(returned, List.of(tag)));
        return count(new Query.Item(taken, List.of(tag))) - back;
    }

    AmountSum sum(String tag, List<String> types) {
        TermHistory history = history(Name.tag(tag));
        if (filterFor(types) instanceof TypeFilter coded) return history.sum(coded, walk.after(), walk.through());
        Cursor cursor = cursor(new Query.Item(types, List.of(tag)));
        AmountSum sum = AmountSum.ZERO;
        for (long step = cursor.seek(walk.firstStep()); step != Cursor.END; step = cursor.seek(step + 1))
            sum = sum.plus(history.sum(TypeFilter.ANY, step - 1, step));
        return sum;
    }

    long[] find(Query query, int limit) {
        if (limit == 1 && query.items().size() > 1 && !query.matchesEverything()) return findOne(query.items());
        Cursor cursor = query.matchesEverything() ? Cursor.everything(walk) : cursor(oneItemPerTagSet(query.items()));
        long[] positions = new long[Math.min(limit, 8)];
        int size = 0;
        for (long step = walk.firstStep(); size < limit && (step = cursor.seek(step)) != Cursor.END; step++) {
            if (size == positions.length) positions = Arrays.copyOf(positions, (int) Math.min(limit, 2L * size));
            positions[size++] = Math.abs(step);
        }
        return size == positions.length ? positions : Arrays.copyOf(positions, size);
    }

    /** The walk must go backwards. */
    @Nullable
    Newest newest(Query query) {
        if (query.matchesEverything()) return new Newest(Position.of(walk.through()), "");
        Newest newest = null;
        long newestStep = Cursor.END;
        for (Query.Item item : query.items()) {
            Cursor cursor = cursor(item);
            long step = cursor.seek(walk.firstStep());
            if (step >= newestStep) continue;
            newestStep = step;
            newest = new Newest(Position.of(-step), typeAt(-step, item, cursor));
        }
        return newest;
    }

    /** @param cursor the item's, which stands at the position */
    private String typeAt(long position, Query.Item item, Cursor cursor) {
        if (item.types().size() == 1) return item.types().getFirst();
        if (!item.tags().isEmpty()) {
            TermCursor ofTag = cursor instanceof TermCursor own
                    ? own
                    : new TermCursor(history(Name.tag(item.tags().getFirst())), TypeFilter.ANY, walk);
            int code = ofTag.typeCodeAt(-position);
            if (code != TypeCodes.UNCODED) return typeCodes.typeOf(code);
        }
        for (String type : item.types()) {
            if (history(Name.type(type)).count(TypeFilter.ANY, position - 1, position) > 0) return type;
        }
        return "";
    }

    Seeker newSeeker() {
        if (seekers == null) seekers = new ArrayList<>();
        if (seekers.size() == MOST_SEEKERS_KEPT) return files.newSeeker(false);
        seekers.add(files.newSeeker(true));
        return seekers.getLast();
    }

    @Override
    public void close() {
        if (seekers != null) seekers.forEach(Seeker::close);
    }

    /** The question behind every plain clause. Nothing has to be merged for it. */
    private long[] findOne(List<Query.Item> items) {
        long first = Cursor.END;
        for (Query.Item item : items) first = Math.min(first, cursor(item).seek(walk.firstStep()));
        return first == Cursor.END ? new long[0] : new long[] {Math.abs(first)};
    }

    private long count(Query.Item item) {
        if (item.tags().isEmpty()) {
            long count = 0;
            for (String type : thoseInUse(item.types()))
                count += history(Name.type(type)).count(TypeFilter.ANY, walk.after(), walk.through());
            return count;
        }
        TypeFilter types = filterFor(item.types());
        if (item.tags().size() > 1 || types == null) return countByWalking(cursor(item));
        return history(Name.tag(item.tags().getFirst())).count(types, walk.after(), walk.through());
    }

    private long countByWalking(Cursor cursor) {
        long count = 0;
        for (long step = cursor.seek(walk.firstStep()); step != Cursor.END; step = cursor.seek(step + 1)) count++;
        return count;
    }

    private Cursor cursor(List<Query.Item> items) {
        int cursors = 0;
        for (Query.Item item : items) cursors += cursorsOf(item);
        return anyOf(items, cursors, this::cursor);
    }

    private int cursorsOf(Query.Item item) {
        boolean walksTypes = item.tags().isEmpty() || typeCodes.isFull();
        return item.tags().size() + (walksTypes ? item.types().size() : 0);
    }

    private static <T> Cursor anyOf(List<T> parts, int cursors, Function<T, Cursor> open) {
        if (parts.size() > 1 && cursors > MOST_CURSORS_OF_A_UNION)
            return new WideUnionCursor(parts.size(), part -> open.apply(parts.get(part)));
        List<Cursor> alternatives = new ArrayList<>(parts.size());
        for (T part : parts) alternatives.add(open.apply(part));
        return Cursor.anyOf(alternatives);
    }

    private Cursor cursor(Query.Item item) {
        // No event has so many, and an intersection holds all of its cursors open.
        if (item.tags().size() > Limits.TAGS_PER_EVENT) return _ -> Cursor.END;
        TypeFilter types = item.tags().isEmpty() ? null : filterFor(item.types());
        List<Cursor> required = new ArrayList<>(item.tags().size() + 1);
        for (String tag : item.tags()) {
            var history = new TermHistory(
                    Name.tag(tag), layers, files, this, item.tags().size() > 1);
            required.add(new TermCursor(history, types == null ? TypeFilter.ANY : types, walk));
        }
        if (types == null) {
            List<String> inUse = thoseInUse(item.types());
            if (inUse.isEmpty()) return _ -> Cursor.END;
            required.add(
                    anyOf(inUse, inUse.size(), type -> new TermCursor(history(Name.type(type)), TypeFilter.ANY, walk)));
        }
        return Cursor.allOf(required);
    }

    /** While codes are left, a type without one has no events, and needs no look-up. */
    private List<String> thoseInUse(List<String> types) {
        return types.stream()
                .filter(type -> typeCodes.codeOf(type) != TypeCodes.UNCODED || typeCodes.isFull())
                .toList();
    }

    /** Null if one of the types may have events but has no code, so that the types' own lists are needed. */
    private @Nullable TypeFilter filterFor(List<String> types) {
        if (types.isEmpty()) return TypeFilter.ANY;
        int[] codes = new int[types.size()];
        int size = 0;
        for (String type : types) {
            int code = typeCodes.codeOf(type);
            if (code != TypeCodes.UNCODED) codes[size++] = code;
            else if (typeCodes.isFull()) return null;
        }
        return TypeFilter.of(size == codes.length ? codes : Arrays.copyOf(codes, size));
    }

    private TermHistory history(Name term) {
        return new TermHistory(term, layers, files, this, false);
    }

    /** "Held on this fan, or sold on this fan" is "held or sold on this fan", which is a single list. */
    private static List<Query.Item> oneItemPerTagSet(List<Query.Item> items) {
        if (items.size() == 1) return items;
        // Sorted, and not hashed: a client can choose tags that share a hash.
        Map<String[], List<Query.Item>> byTags = new TreeMap<>(Arrays::compare);
        for (Query.Item item : items) {
            String[] tags = item.tags().toArray(String[]::new);
            Arrays.sort(tags);
            byTags.computeIfAbsent(tags, _ -> new ArrayList<>(2)).add(item);
        }
        if (byTags.size() == items.size()) return items;
        List<Query.Item> merged = new ArrayList<>(byTags.size());
        for (List<Query.Item> alike : byTags.values()) merged.add(withTypesOfAll(alike));
        return merged;
    }

    private static Query.Item withTypesOfAll(List<Query.Item> alike) {
        List<String> types = new ArrayList<>();
        for (Query.Item item : alike) {
            if (item.types().isEmpty()) return item;
            types.addAll(item.types());
        }
        return new Query.Item(types, alike.getFirst().tags());
    }

    /** An event has one type, so it cannot match two such items, and their counts add up. */
    private static boolean haveDisjointTypes(List<Query.Item> items) {
        Set<String> seen = new HashSet<>();
        for (Query.Item item : items) {
            if (item.types().isEmpty()) return false;
            for (String type : item.types()) {
                if (!seen.add(type)) return false;
            }
        }
        return true;
    }
}
