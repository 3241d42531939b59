package io.kestrel.model;

import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parts that few appends have. All others share {@link #NONE}.
 *
 * @param notAfter the append is Declined if its timestamp would be later
 * @param followUp committed with the append
 * @param ack acknowledged with the append, which is Declined if this has ended
 * @param pick has the store choose tags for its events
 */
public record AppendExtras(
        @Nullable Instant notAfter,
        @Nullable FollowUp followUp,
        @Nullable Receipt ack,
        @Nullable Pick pick) {
    public static final AppendExtras NONE = new AppendExtras(null, null, null);

    private static final Instant LATEST_DEADLINE = Instant.parse("9999-12-31T23:59:59.999999999Z");

    public AppendExtras {
        if (notAfter != null && (notAfter.isBefore(Instant.EPOCH) || notAfter.isAfter(LATEST_DEADLINE)))
            throw InvalidRequestException.malformed(
                    "notAfter", "must lie in the years 1970 to 9999, but is " + notAfter);
    }

    public AppendExtras(@Nullable Instant notAfter, @Nullable FollowUp followUp, @Nullable Receipt ack) {
        this(notAfter, followUp, ack, null);
    }

    /** Whether so many milliseconds since 1970 can be a {@code notAfter}. */
    public static boolean isDeadline(long millis) {
        return millis >= 0 && millis <= LATEST_DEADLINE.toEpochMilli();
    }

    /** The earlier one holds, if there is one already. */
    public AppendExtras withNotAfter(Instant deadline) {
        Objects.requireNonNull(deadline, "notAfter");
        return notAfter != null && notAfter.isBefore(deadline) ? this : new AppendExtras(deadline, followUp, ack, pick);
    }

    /** @throws IllegalStateException if there is one already */
    public AppendExtras withFollowUp(FollowUp only) {
        if (followUp != null)
            throw new IllegalStateException("an append carries one follow-up, and this has one already."
                    + " Put the events that are due together into one, and give others an append of their own.");
        return new AppendExtras(notAfter, Objects.requireNonNull(only, "followUp"), ack, pick);
    }

    /** @throws IllegalStateException if there is another already */
    public AppendExtras withAck(Receipt receipt) {
        if (ack != null && !ack.equals(receipt))
            throw new IllegalStateException(
                    "an append acknowledges one message, and this has another receipt already. Make a new append.");
        return new AppendExtras(notAfter, followUp, receipt, pick);
    }

    /** @throws IllegalStateException if there is one already */
    public AppendExtras withPick(Pick only) {
        if (pick != null) throw new IllegalStateException("an append has one pick, and this has one already.");
        return new AppendExtras(notAfter, followUp, ack, Objects.requireNonNull(only, "pick"));
    }

    AppendExtras and(AppendExtras more) {
        AppendExtras all = more.notAfter == null ? this : withNotAfter(more.notAfter);
        if (more.followUp != null) all = all.withFollowUp(more.followUp);
        if (more.pick != null) all = all.withPick(more.pick);
        return more.ack == null ? all : all.withAck(more.ack);
    }
}
