package io.kestrel.sequencer.turns;

import io.kestrel.model.Query;
import java.util.Arrays;
import java.util.List;

/** What rivals compete for: some tags, whatever the type, or else some types, or else the whole log. */
public record Contest(Query.Item item) implements Comparable<Contest> {
    public static final Contest EVERYTHING = new Contest(new Query.Item(List.of(), List.of()));

    public static Contest over(Query.Item item) {
        return item.tags().isEmpty()
                ? new Contest(new Query.Item(sorted(item.types()), List.of()))
                : new Contest(new Query.Item(List.of(), sorted(item.tags())));
    }

    /** A hash that is the same on every node. */
    public long id() {
        return Sender.hash(Sender.hash(0, item.types()) + 1, item.tags());
    }

    /** For operators. */
    public String name() {
        if (item.matchesEverything()) return "(everything)";
        return item.tags().isEmpty() ? "type " + String.join(" | ", item.types()) : String.join(" & ", item.tags());
    }

    /** Keeps a hash map of them quick when a client has chosen tags that share a hash. */
    @Override
    public int compareTo(Contest other) {
        int byTags = compare(item.tags(), other.item.tags());
        return byTags != 0 ? byTags : compare(item.types(), other.item.types());
    }

    private static int compare(List<String> one, List<String> other) {
        return Arrays.compare(one.toArray(String[]::new), other.toArray(String[]::new));
    }

    private static List<String> sorted(List<String> names) {
        return names.size() < 2 ? names : names.stream().sorted().toList();
    }
}
