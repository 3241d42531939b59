package io.kestrel.model;

import java.util.ArrayList;
import java.util.List;

/** Matches an event if any item does. With no items it matches everything. */
public record Query(List<Item> items) {
    public static final Query ALL = new Query(List.of());

    /** Matches an event of any of these types, if some are listed, that carries all of these tags. */
    public record Item(List<String> types, List<String> tags) {
        public Item {
            types = Names.distinct(types);
            tags = Names.distinct(tags);
        }

        public boolean matches(String type, List<String> eventTags) {
            if (!types.isEmpty() && !types.contains(type)) return false;
            for (int i = 0; i < tags.size(); i++) {
                if (!eventTags.contains(tags.get(i))) return false;
            }
            return true;
        }

        public boolean matchesEverything() {
            return types.isEmpty() && tags.isEmpty();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Item item && same(tags, item.tags) && same(types, item.types);
        }

        @Override
        public int hashCode() {
            int hash = types.size();
            for (int i = 0; i < types.size(); i++)
                hash = 31 * hash + types.get(i).hashCode();
            for (int i = 0; i < tags.size(); i++) hash = 31 * hash + tags.get(i).hashCode();
            return hash;
        }
    }

    public Query {
        items = List.copyOf(items);
    }

    public static Query of(Item... items) {
        return new Query(List.of(items));
    }

    /** Events that carry all of these tags. */
    public static Query tagged(String... tags) {
        return of(new Item(List.of(), List.of(tags)));
    }

    /** Events of any of these types. */
    public static Query ofTypes(String... types) {
        return of(new Item(List.of(types), List.of()));
    }

    /** Events of this type that carry all of these tags. */
    public static Query typeAndTags(String type, String... tags) {
        return of(new Item(List.of(type), List.of(tags)));
    }

    public Query or(Query other) {
        if (matchesEverything() || other.matchesEverything()) return ALL;
        List<Item> both = new ArrayList<>(items);
        both.addAll(other.items);
        return new Query(both);
    }

    public boolean matches(Event event) {
        for (int i = 0; i < items.size(); i++) {
            if (items.get(i).matches(event.type(), event.tags())) return true;
        }
        return items.isEmpty();
    }

    public boolean matchesEverything() {
        for (Item item : items) {
            if (item.matchesEverything()) return true;
        }
        return items.isEmpty();
    }

    /** Written out, since a record's own are slow until they are optimised, and a crowd is the first to compare queries. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Query query && same(items, query.items);
    }

    @Override
    public int hashCode() {
        int hash = 0;
        for (int i = 0; i < items.size(); i++) hash = 31 * hash + items.get(i).hashCode();
        return hash;
    }

    /** Lists of types are mostly an application's constants. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean same(List<?> one, List<?> other) {
        if (one == other) return true;
        if (one.size() != other.size()) return false;
        for (int i = 0; i < one.size(); i++) {
            if (!one.get(i).equals(other.get(i))) return false;
        }
        return true;
    }
}
