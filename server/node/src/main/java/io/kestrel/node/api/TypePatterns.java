package io.kestrel.node.api;

import io.kestrel.model.Query;
import java.util.List;

/** Event types as a token's scope gives them: names, and prefixes that end in a star. */
public record TypePatterns(List<String> patterns) {
    public static final String STAR = "*";

    public TypePatterns {
        patterns = List.copyOf(patterns);
    }

    public boolean isAll() {
        return patterns.contains(STAR);
    }

    public boolean contains(String type) {
        for (int i = 0; i < patterns.size(); i++) {
            if (covers(patterns.get(i), type)) return true;
        }
        return false;
    }

    /** Whether the query can match no other type, whatever the log holds. */
    public boolean confines(Query query) {
        if (isAll()) return true;
        for (Query.Item item : query.items()) {
            if (item.types().isEmpty()) return false;
            for (String type : item.types()) {
                if (!contains(type)) return false;
            }
        }
        return !query.items().isEmpty();
    }

    private static boolean covers(String pattern, String type) {
        return pattern.endsWith(STAR) ? type.regionMatches(0, pattern, 0, pattern.length() - 1) : type.equals(pattern);
    }
}
