package io.kestrel.model;

import java.util.List;

/**
 * One page of a check of a rule against history: the tags whose balance at {@code head} lies outside the rule's range. That
 * can only come from events that were committed while the rule was not in force.
 *
 * @param checked how many tags this page looked at
 * @param resumeAfter says where the next page begins, or is empty if this is the last
 * @param followUps pending ones that the rule would decline. They come after all the tags.
 */
public record RuleViolations(
        Position head, List<Violation> violations, long checked, String resumeAfter, List<AtRisk> followUps) {
    /** At most so many of a tag's events that lack an amount are named. */
    public static final int MOST_NAMED = 10;

    /**
     * Under a rule that sums, a tag is listed too if some of its events have no amount for it, whatever its balance.
     *
     * @param missingAmounts how many those are. They count as zero.
     * @param missingAt the first of them
     */
    public record Violation(String tag, long balance, long missingAmounts, List<Position> missingAt) {
        public Violation {
            missingAt = List.copyOf(missingAt);
        }

        public Violation(String tag, long balance) {
            this(tag, balance, 0, List.of());
        }
    }

    /** @param position the last of the append that carries the follow-up */
    public record AtRisk(Position position, String reason) {}

    public RuleViolations {
        violations = List.copyOf(violations);
        followUps = List.copyOf(followUps);
    }

    public RuleViolations(Position head, List<Violation> violations, long checked, String resumeAfter) {
        this(head, violations, checked, resumeAfter, List.of());
    }
}
