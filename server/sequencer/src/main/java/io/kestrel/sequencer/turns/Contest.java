package io.kestrel.sequencer.turns;

import io.kestrel.model.Query;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;

/** What rivals compete for: some tags, whatever the type, or else some types, or else the whole log. */
public record Contest(Query.Item item) implements Comparable<Contest> {
    public static final Contest EVERYTHING = new Contest(new Query.Item(List.of(), List.of()));

    private static final int LONGEST_NAME = 256;

    public static Contest over(Query.Item item) {
        return item.tags().isEmpty()
                ? new Contest(new Query.Item(sorted(item.types()), List.of()))
                : new Contest(new Query.Item(List.of(), sorted(item.tags())));
    }

    /** A hash that is the same on every node. */
    public long id() {
        return Sender.hash(Sender.hash(0, item.types()) + 1, item.tags());
    }

    /** For operators. It is cut short, since every answer to a status carries it. */
    public String name() {
        if (item.matchesEverything()) return "(everything)";
        return item.tags().isEmpty() ? "type " + startOf(item.types(), " | ") : startOf(item.tags(), " & ");
    }

    private static String startOf(List<String> names, String separator) {
        var joined = new StringJoiner(separator);
        for (int i = 0; i < names.size() && joined.length() <= LONGEST_NAME; i++) joined.add(names.get(i));
        String text = joined.toString();
        if (text.length() <= LONGEST_NAME) return text;
        boolean splitsPair = Character.isLowSurrogate(text.charAt(LONGEST_NAME));
        return text.substring(0, splitsPair ? LONGEST_NAME - 1 : LONGEST_NAME) + "...";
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
