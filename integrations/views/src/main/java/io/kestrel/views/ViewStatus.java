package io.kestrel.views;

import io.kestrel.model.Position;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a view, over all its instances, as this instance last saw it.
 *
 * @param position every matching event up to here has been applied or parked
 * @param head the end of the log
 * @param lagTime the age of the first event after {@code position}, or zero if there is none
 * @param instances how many hold a lease
 * @param problem why the view is not moving, or not going live; null if all is well
 */
public record ViewStatus(
        String name,
        int version,
        State state,
        Position position,
        Position head,
        Duration lagTime,
        int instances,
        long parked,
        List<Partition> partitions,
        @Nullable String problem) {
    public enum State {
        /** Readers see this version, but the cluster has yet to answer, and may have been restored to before its position. */
        STARTING,
        /** It is catching up, while readers still see an earlier version. */
        BUILDING,
        /** Readers see this version. */
        LIVE,
        /** It needs a person: a partition is held at an event that keeps failing, or the log has another history. */
        STOPPED,
        /** A later version has replaced it. */
        RETIRED
    }

    /**
     * @param owner the {@linkplain RunningView#instance() instance} that last claimed it
     * @param failure why it has stopped, if it has
     */
    public record Partition(
            int number,
            Position position,
            @Nullable String owner,
            @Nullable String failure) {}

    public ViewStatus {
        partitions = List.copyOf(partitions);
    }

    /** How many events of the log, matching or not, lie after {@code position}. */
    public long lagEvents() {
        return Math.max(0, head.value() - position.value());
    }
}
