package io.kestrel.gateway.http;

import io.kestrel.gateway.call.Numbering;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How far a read over HTTP must reach. Unlike {@link Consistency}, it can ask to be fresh and at a position too. */
record Reach(boolean fresh, Position atLeast) {
    /** A position alone is enough, on any node. With neither given, the read is fresh. */
    static Reach of(@Nullable Boolean fresh, @Nullable Position atLeast) {
        return new Reach(fresh == null ? atLeast == null : fresh, atLeast == null ? Position.START : atLeast);
    }

    /** From the parameters of a GET. */
    static Reach of(Request request) {
        String consistency = request.parameter("consistency");
        return of(consistency == null ? null : isFresh(consistency), request.position("atLeast"));
    }

    static boolean isFresh(String consistency) {
        return switch (consistency) {
            case "fresh" -> true;
            case "any" -> false;
            default -> throw InvalidRequestException.malformed("consistency", "must be \"fresh\" or \"any\"");
        };
    }

    /** With the position for the number that was sent. */
    Reach in(Numbering numbering) {
        return new Reach(fresh, numbering.position("atLeast", atLeast));
    }

    /** Null if it asks for both. */
    @Nullable
    Consistency single() {
        return !fresh ? Consistency.atLeast(atLeast) : atLeast.equals(Position.START) ? Consistency.FRESH : null;
    }

    <T> T satisfy(Function<Consistency, T> ask, Function<T, Position> headOf) {
        if (fresh) {
            T answer = ask.apply(Consistency.FRESH);
            if (!atLeast.isAfter(headOf.apply(answer))) return answer;
        }
        // A position beyond a fresh head is fresh too.
        return ask.apply(Consistency.atLeast(atLeast));
    }
}
