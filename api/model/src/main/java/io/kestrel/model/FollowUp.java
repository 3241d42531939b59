package io.kestrel.model;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Events that the store appends by itself, once {@code delay} has passed since the append that carries them.
 * Rules apply to them as to any others.
 *
 * @param delay rounded up to whole milliseconds
 * @param unless they are dropped if an event after that append matches this. Null matches nothing.
 */
public record FollowUp(
        Duration delay, List<Event> events, @Nullable Query unless) {
    public static final long LONGEST_DELAY_MILLIS = Duration.ofDays(36_525).toMillis();

    /** On all its events together. It must be fired even by the smallest node, which cannot refuse it. */
    public static final int MOST_TAGS = 10_000;

    /** No client's key begins so. */
    public static final String KEY_PREFIX = "\0follow-up:";

    public FollowUp {
        if (delay.isNegative() || delay.isZero() || delay.compareTo(Duration.ofMillis(LONGEST_DELAY_MILLIS)) > 0)
            throw InvalidRequestException.malformed(
                    "followUp.afterMillis",
                    "must be from 1 millisecond to 100 years; say how long after the append it is due");
        delay = Duration.ofMillis(delay.plusNanos(999_999).toMillis());
        events = List.copyOf(events);
    }

    public static FollowUp after(Duration delay, Event... events) {
        return after(delay, List.of(events));
    }

    public static FollowUp after(Duration delay, List<Event> events) {
        return new FollowUp(delay, events, null);
    }

    /** Adds to the query that it has already, so a match of either drops it. */
    public FollowUp unless(Query query) {
        Objects.requireNonNull(query, "unless");
        return new FollowUp(delay, events, unless == null ? query : unless.or(query));
    }

    /** As {@link Event#sameAs}, and whatever the order within its query. */
    public boolean sameAs(FollowUp other) {
        return delay.equals(other.delay)
                && events.size() == other.events.size()
                && IntStream.range(0, events.size()).allMatch(i -> events.get(i).sameAs(other.events.get(i)))
                && Objects.equals(unordered(unless), unordered(other.unless));
    }

    /** The key under which the store appends a follow-up's events. An import may number them anew, so a position would not do. */
    public static String keyOf(long dueMillis, long position) {
        return KEY_PREFIX + dueMillis + ':' + position;
    }

    public static boolean isKeyOfOne(String key) {
        return key.startsWith(KEY_PREFIX);
    }

    private static @Nullable Set<List<Set<String>>> unordered(@Nullable Query query) {
        return query == null
                ? null
                : query.items().stream()
                        .map(item -> List.<Set<String>>of(new HashSet<>(item.types()), new HashSet<>(item.tags())))
                        .collect(Collectors.toSet());
    }
}
