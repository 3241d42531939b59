package io.kestrel.model;

import java.util.List;

/**
 * The rules in force at {@code head}, in the order of their names.
 *
 * @param truncated more follow; ask again for those after the last name
 */
public record RuleList(Position head, List<Rule> rules, boolean truncated) {
    public RuleList {
        rules = List.copyOf(rules);
    }
}
