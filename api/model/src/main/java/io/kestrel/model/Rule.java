package io.kestrel.model;

import java.util.List;
import java.util.Objects;

/**
 * A {@link Limit} that the store applies by itself, to every append from every client. Each tag that it covers has a
 * balance of its own: the events with that tag and a type in {@code taken}, less those with a type in {@code returned}.
 *
 * @param isPrefix whether it covers every tag that begins with {@code tag}, and not that one alone
 * @param sum whether it sums the amounts that those events give the tag, in place of counting them
 */
public record Rule(
        String name,
        String tag,
        boolean isPrefix,
        List<String> taken,
        List<String> returned,
        long atMost,
        boolean sum) {
    public Rule {
        Objects.requireNonNull(name, "name");
        Objects.requireNonNull(tag, "tag");
        taken = Names.distinct(taken);
        returned = Names.distinct(returned);
        if (atMost < 0) throw InvalidRequestException.malformed("atMost", "must be 0 or more, but is " + atMost);
    }

    public Rule(String name, String tag, boolean isPrefix, List<String> taken, List<String> returned, long atMost) {
        this(name, tag, isPrefix, taken, returned, atMost, false);
    }

    public static Rule onTag(String name, String tag, long atMost, String... taken) {
        return new Rule(name, tag, false, List.of(taken), List.of(), atMost);
    }

    public static Rule onPrefix(String name, String tagPrefix, long atMost, String... taken) {
        return new Rule(name, tagPrefix, true, List.of(taken), List.of(), atMost);
    }

    /** The same rule, with each event of these types giving one unit back, beside any that did already. */
    public Rule less(String... more) {
        return new Rule(name, tag, isPrefix, taken, Lists.concat(returned, List.of(more)), atMost, sum);
    }

    /** The same rule, on sums of amounts. Its {@code atMost} may be {@link Limit#UNBOUNDED}. */
    public Rule summing() {
        return new Rule(name, tag, isPrefix, taken, returned, atMost, true);
    }

    /** False for a rule that sums and only keeps balances from falling below zero. */
    public boolean hasUpperBound() {
        return !sum || atMost != Limit.UNBOUNDED;
    }

    public boolean isInRange(long balance) {
        return balance >= 0 && balance <= atMost;
    }

    public boolean covers(String eventTag) {
        return isPrefix ? eventTag.startsWith(tag) : eventTag.equals(tag);
    }

    /** What an event of this type adds to the balance of each of its tags that the rule covers: for each unit, if it sums. */
    public int change(String type) {
        return taken.contains(type) ? 1 : returned.contains(type) ? -1 : 0;
    }
}
