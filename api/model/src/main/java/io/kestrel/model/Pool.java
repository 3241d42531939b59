package io.kestrel.model;

import java.util.List;
import java.util.Objects;

/**
 * The tags that an append may {@link Pick} from.
 *
 * @param rule the name of the rule that says when a tag is taken
 * @param rows best first. Tags that follow each other in a row are neighbours.
 */
public record Pool(String name, String rule, List<List<String>> rows) {
    public Pool {
        Objects.requireNonNull(name, "name");
        Objects.requireNonNull(rule, "rule");
        rows = rows.stream().map(List::copyOf).toList();
    }

    public int tagCount() {
        return rows.stream().mapToInt(List::size).sum();
    }
}
