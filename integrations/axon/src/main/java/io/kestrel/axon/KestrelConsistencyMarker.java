package io.kestrel.axon;

import java.beans.ConstructorProperties;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.axonframework.eventsourcing.eventstore.ConsistencyMarker;
import org.axonframework.eventsourcing.eventstore.GlobalIndexConsistencyMarker;
import org.jspecify.annotations.Nullable;

/** The cursor of the last event seen, with its position and history. A later history may have other events up to there. */
public final class KestrelConsistencyMarker extends GlobalIndexConsistencyMarker {
    /** @param term of an entry that was committed at or after the position, or 0. It proves that a vouch has kept that position. */
    public record Seen(UUID history, long position, long term) {}

    /** At one position, one that has a term can prove more. */
    private static final BinaryOperator<Seen> FURTHER =
            BinaryOperator.maxBy(Comparator.comparingLong(Seen::position).thenComparing(each -> each.term() != 0));

    private final List<Seen> seen;

    @ConstructorProperties({"globalIndex", "seen"})
    public KestrelConsistencyMarker(long globalIndex, List<Seen> seen) {
        super(globalIndex);
        this.seen = List.copyOf(seen);
    }

    public long getGlobalIndex() {
        return position(this);
    }

    /** The furthest that it rests on in each history. A bound of two markers can have several, and beyond its own position. */
    public List<Seen> getSeen() {
        return seen;
    }

    @Override
    protected ConsistencyMarker doLowerBound(GlobalIndexConsistencyMarker other) {
        return bound(other, position(other) < getGlobalIndex());
    }

    @Override
    protected ConsistencyMarker doUpperBound(GlobalIndexConsistencyMarker other) {
        return bound(other, position(other) > getGlobalIndex());
    }

    /** Positions of two histories cannot be compared, so the bound holds only if both still do. */
    private ConsistencyMarker bound(GlobalIndexConsistencyMarker other, boolean isTheOther) {
        if (!(other instanceof KestrelConsistencyMarker marker)) return isTheOther ? other : this;
        return isTheOther ? marker.alsoRestingOn(this) : alsoRestingOn(marker);
    }

    private KestrelConsistencyMarker alsoRestingOn(KestrelConsistencyMarker other) {
        Map<UUID, Seen> furthest = new LinkedHashMap<>();
        Stream.concat(seen.stream(), other.seen.stream())
                .forEach(each -> furthest.merge(each.history(), each, FURTHER));
        return new KestrelConsistencyMarker(getGlobalIndex(), List.copyOf(furthest.values()));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KestrelConsistencyMarker marker
                && marker.getGlobalIndex() == getGlobalIndex()
                && marker.histories().equals(histories());
    }

    private List<UUID> histories() {
        return seen.stream().map(Seen::history).toList();
    }

    @Override
    public int hashCode() {
        return Objects.hash(getGlobalIndex(), histories());
    }

    @Override
    public String toString() {
        return "cursor " + getGlobalIndex() + " of history " + histories();
    }
}
