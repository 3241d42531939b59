package io.kestrel.consensus.rejoin;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who votes. While the membership changes there are two groups, and every decision needs both.
 *
 * @param outgoing empty unless a change is under way
 */
public record Voters(List<String> current, List<String> outgoing) {
    public static final Voters NONE = of(List.of());

    public Voters {
        current = current.stream().distinct().sorted().toList();
        outgoing = outgoing.stream().distinct().sorted().toList();
    }

    public static Voters of(Collection<String> ids) {
        return new Voters(List.copyOf(ids), List.of());
    }

    public boolean isChanging() {
        return !outgoing.isEmpty();
    }

    public boolean contains(String id) {
        return current.contains(id) || outgoing.contains(id);
    }

    public List<String> all() {
        return isChanging()
                ? Stream.concat(current.stream(), outgoing.stream())
                        .distinct()
                        .sorted()
                        .toList()
                : current;
    }

    /** Whether no entry can have committed without one of these. */
    public boolean everyMajorityHasOneOf(Predicate<String> some) {
        return Stream.of(current, outgoing)
                .allMatch(group -> group.stream().filter(some.negate()).count() <= group.size() / 2);
    }

    public Encoder writeTo(Encoder out) {
        return out.texts(current).texts(outgoing);
    }

    public static Voters readFrom(Decoder in) {
        return new Voters(in.texts(), in.texts());
    }
}
