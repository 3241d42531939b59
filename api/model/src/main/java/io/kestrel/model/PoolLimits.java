package io.kestrel.model;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a pool and a pick may hold. It throws as {@link Limits} does. */
public final class PoolLimits {
    public static final int TAGS = 200_000;

    /** Of all its tags together. A pool is committed in one batch, as an append is. */
    public static final int BYTES = Limits.APPEND_BYTES;

    public static final int POOLS_PER_PICK = 100;

    private PoolLimits() {}

    public static void validate(PoolChange change) {
        Limits.validateKey(change.key());
        validateName(change.name());
        Pool pool = change.pool();
        if (pool == null) return;

        Limits.validateLabel("rule", pool.rule());
        if (pool.rows().isEmpty()) throw malformed("rows", "is empty; list the rows of tags, best first");
        if (pool.tagCount() > TAGS) throw tooLarge("rows", "may hold " + TAGS + " tags in all; split the pool");

        Set<String> seen = new HashSet<>();
        long bytes = 0;
        for (int row = 0; row < pool.rows().size(); row++) {
            try {
                bytes += bytesOf(pool.rows().get(row), seen);
            } catch (InvalidRequestException e) {
                throw e.within("rows", row);
            }
        }
        if (bytes > BYTES)
            throw tooLarge("rows", "hold %d bytes, over the limit of %d; split the pool".formatted(bytes, BYTES));
    }

    public static void validateName(String name) {
        Limits.validateLabel("name", name);
    }

    private static long bytesOf(List<String> row, Set<String> seen) {
        if (row.isEmpty()) throw malformed("", "is empty; give a row at least one tag");
        long bytes = 0;
        for (String tag : row) {
            bytes += Limits.nameBytes("", tag);
            if (!seen.add(tag)) throw malformed("", "has " + tag + " a second time; a tag has one place in a pool");
        }
        return bytes;
    }

    public static void validate(Pick pick) {
        if (pick.pools().isEmpty()) throw malformed("pick.pools", "is empty; name the pools to pick from, best first");
        if (pick.pools().size() > POOLS_PER_PICK)
            throw tooLarge("pick.pools", "may name " + POOLS_PER_PICK + " pools; use fewer");
        for (String pool : pick.pools()) Limits.validateLabel("pick.pools", pool);
        if (pick.pools().size() > 1
                && new HashSet<>(pick.pools()).size() < pick.pools().size())
            throw malformed("pick.pools", "names a pool twice; name each once");

        if (pick.count() < 1) throw malformed("pick.count", "must be 1 or more; say how many neighbours to pick");
        if (pick.count() > Limits.EVENTS_PER_APPEND)
            throw tooLarge("pick.count", "may be " + Limits.EVENTS_PER_APPEND + " at most, as an append's events may");
    }

    public static void validate(Picked picked) {
        try {
            validate(picked.pick());
            if (bytesOf(picked.tags(), new HashSet<>()) > BYTES) throw tooLarge("tags", "may hold " + BYTES + " bytes");
        } catch (InvalidRequestException e) {
            throw e.within("picked");
        }
    }

    /** For one that is per picked. */
    static void validate(Event event, @Nullable Pick pick) {
        if (pick == null) throw malformed("perPicked", "is for an append with a pick; add one, or leave this out");
        if (event.tags().size() >= Limits.TAGS_PER_EVENT)
            throw tooLarge("tags", "leave no room for the picked tag; use at most " + (Limits.TAGS_PER_EVENT - 1));
        if (event.id() != null && pick.count() > 1)
            throw malformed("id", "would be the same in each of the repeated events; leave it out");
    }
}
