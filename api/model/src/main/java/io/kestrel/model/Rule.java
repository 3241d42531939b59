package io.kestrel.model;

import java.util.List;
import java.util.Objects;

/**
 * A {@link Limit} that the store applies by itself, to every append from every client. Each tag that it covers has a
 * balance of its own: the events with that tag and a type in {@code taken}, less those with a type in {@code returned}.
 *
 * @param isPrefix whether it covers every tag that begins with {@code tag}, and not that one alone
 */
public record Rule(String name, String tag, boolean isPrefix, List<String> taken, List<String> returned, long atMost) {
    public Rule {
        Objects.requireNonNull(name, "name");
        Objects.requireNonNull(tag, "tag");
        taken = Names.distinct(taken);
        returned = Names.distinct(returned);
        if (atMost < 0) throw InvalidRequestException.malformed("atMost", "must be 0 or more, but is " + atMost);
    }

    public static Rule onTag(String name, String tag, long atMost, String... taken) {
        return new Rule(name, tag, false, List.of(taken), List.of(), atMost);
    }

    public static Rule onPrefix(String name, String tagPrefix, long atMost, String... taken) {
        return new Rule(name, tagPrefix, true, List.of(taken), List.of(), atMost);
    }

    /** The same rule, with each event of these types giving one unit back, beside any that did already. */
    public Rule less(String... more) {
        return new Rule(name, tag, isPrefix, taken, Lists.concat(returned, List.of(more)), atMost);
    }

    public boolean covers(String eventTag) {
        return isPrefix ? eventTag.startsWith(tag) : eventTag.equals(tag);
    }

    /** What an event of this type adds to the balance of each of its tags that the rule covers. */
    public int change(String type) {
        return taken.contains(type) ? 1 : returned.contains(type) ? -1 : 0;
    }
}
