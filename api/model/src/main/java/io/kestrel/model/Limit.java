package io.kestrel.model;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;

/**
 * Keeps a balance between zero and {@code atMost}. The balance is the number of events that match {@code taken}, less those
 * that match {@code returned}, over all history. The store works it out at the commit, so a limit needs no read and causes
 * no conflict.
 *
 * @param returned unlike other queries, it matches nothing if it has no items
 * @param sum whether it sums the events' amounts in place of counting them. Both queries then name one and the same tag.
 */
public record Limit(Query taken, Query returned, long atMost, boolean sum) {
    /** As an {@code atMost}, it allows a sum of any size. */
    public static final long UNBOUNDED = Long.MAX_VALUE;

    private static final Query NOTHING = new Query(List.of());

    public Limit {
        Objects.requireNonNull(taken, "taken");
        Objects.requireNonNull(returned, "returned");
        if (atMost < 0) throw InvalidRequestException.malformed("atMost", "must be 0 or more, but is " + atMost);
    }

    public Limit(Query taken, Query returned, long atMost) {
        this(taken, returned, atMost, false);
    }

    /** A limit on something that never comes back. */
    public static Limit atMost(long atMost, Query taken) {
        return new Limit(taken, NOTHING, atMost);
    }

    /** The same limit, with each event that matches {@code more} giving one unit back, beside any that did already. */
    public Limit less(Query more) {
        return new Limit(taken, new Query(Lists.concat(returned.items(), more.items())), atMost, sum);
    }

    /** The same limit, on the sum of the amounts that its events give its tag. */
    public Limit summing() {
        return new Limit(taken, returned, atMost, true);
    }

    public boolean takes(Event event) {
        return taken.matches(event);
    }

    public boolean returns(Event event) {
        return !returned.items().isEmpty() && returned.matches(event);
    }

    /** What appending these events would add to the balance. */
    public int change(List<Event> events) {
        int change = 0;
        for (int i = 0; i < events.size(); i++) {
            if (takes(events.get(i))) change++;
            if (returns(events.get(i))) change--;
        }
        return change;
    }

    /** The first tag that every item of {@code taken} has, which is what a Declined names. Empty if there is none. */
    public String tag() {
        if (taken.items().isEmpty()) return "";
        List<String> common = taken.items().get(0).tags();
        // Hashed, since this runs in the store's serial step and an item may have thousands of tags.
        for (Query.Item item : taken.items().subList(1, taken.items().size()))
            common =
                    common.stream().filter(new HashSet<>(item.tags())::contains).toList();
        return common.isEmpty() ? "" : common.get(0);
    }

    /** A change that leaves a balance as it is, or moves it towards its range, passes even if it ends outside. */
    public static boolean allows(long balance, int change, long atMost) {
        return change > 0 ? balance + change <= atMost : change == 0 || balance + change >= 0;
    }
}
