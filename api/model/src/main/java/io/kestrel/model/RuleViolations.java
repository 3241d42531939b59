package io.kestrel.model;

import java.util.List;

/**
 * One page of a check of a rule against history: the tags whose balance at {@code head} lies outside the rule's range. That
 * can only come from events that were committed while the rule was not in force.
 *
 * @param checked how many tags this page looked at
 * @param resumeAfter the tag after which the next page begins, or empty if this is the last
 */
public record RuleViolations(Position head, List<Violation> violations, long checked, String resumeAfter) {
    public record Violation(String tag, long balance) {}

    public RuleViolations {
        violations = List.copyOf(violations);
    }
}
