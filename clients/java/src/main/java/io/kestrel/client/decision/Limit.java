package io.kestrel.client.decision;

import io.kestrel.model.Query;
import org.jspecify.annotations.Nullable;

/**
 * At most {@code most} of these, less those given back. Each event that matches {@code taken} uses one unit, and each
 * that matches {@code givenBack} returns one, so whoever appends a return must guard it to happen once.
 *
 * <p>Rivals do not conflict while there is room for all of them: the append tolerates as many further uses as would
 * still leave room for its own.
 *
 * @param plain tolerate no rival at all, as a store with only plain DCB conditions would
 */
public record Limit(long most, Query taken, @Nullable Query givenBack, boolean plain) {
    public Limit {
        if (most < 0) throw new IllegalArgumentException("a limit must be 0 or more, but is " + most);
    }

    public static Limit atMost(long most, Query taken) {
        return new Limit(most, taken, null, false);
    }

    public Limit less(Query returns) {
        return new Limit(most, taken, returns, plain);
    }

    public Limit withPlainCondition() {
        return new Limit(most, taken, givenBack, true);
    }
}
