package io.kestrel.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sets the pool of this name, in place of any earlier one, or removes it.
 *
 * @param pool null to remove
 * @param key makes the change safe to send again, as a {@link RuleChange}'s does
 */
public record PoolChange(String name, @Nullable Pool pool, String key) {
    /** No client's key begins so. */
    public static final String LOG_KEY_PREFIX = "\0pool:";

    public PoolChange {
        Objects.requireNonNull(key, "key");
        if (pool != null && !pool.name().equals(name)) throw new IllegalArgumentException("the pool has another name");
    }

    public static PoolChange set(Pool pool) {
        return new PoolChange(pool.name(), pool, Keys.next());
    }

    public static PoolChange remove(String name) {
        return new PoolChange(name, null, Keys.next());
    }
}
