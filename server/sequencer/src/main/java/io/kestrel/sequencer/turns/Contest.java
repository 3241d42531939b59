package io.kestrel.sequencer.turns;

import io.kestrel.model.Query;
import java.util.List;
import java.util.StringJoiner;

/**
 * What rivals compete for: some tags, whatever the type, or else some types, or else the whole log. It outlives the request that
 * lost, and that request's charge, so it keeps none of the query. Two that were taken for one would only share a line.
 *
 * @param id a hash of what is competed for
 * @param name for operators; it is cut short
 */
public record Contest(long id, String name, boolean isOverTags) implements Comparable<Contest> {
    public static final Contest EVERYTHING = over(new Query.Item(List.of(), List.of()));

    static final int LONGEST_NAME = 256;

    public static Contest over(Query.Item item) {
        List<String> tags = sorted(item.tags());
        List<String> types = tags.isEmpty() ? sorted(item.types()) : List.of();
        long id = Sender.hash(Sender.hash(0, types) + 1, tags);
        if (!tags.isEmpty()) return new Contest(id, startOf(tags, " & "), true);
        return new Contest(id, types.isEmpty() ? "(everything)" : "type " + startOf(types, " | "), false);
    }

    private static String startOf(List<String> names, String separator) {
        if (names.size() == 1 && names.getFirst().length() <= LONGEST_NAME) return names.getFirst();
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
        if (isOverTags != other.isOverTags) return Boolean.compare(isOverTags, other.isOverTags);
        int byName = name.compareTo(other.name);
        return byName != 0 ? byName : Long.compare(id, other.id);
    }

    private static List<String> sorted(List<String> names) {
        return names.size() < 2 ? names : names.stream().sorted().toList();
    }
}
