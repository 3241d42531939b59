package io.kestrel.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The parts that few appends have. All others share {@link #NONE}.
 *
 * @param notAfter the append is Declined if its timestamp would be later
 * @param followUp committed with the append
 * @param ack acknowledged with the append, which is Declined if this has ended
 */
public record AppendExtras(
        @Nullable Instant notAfter,
        @Nullable FollowUp followUp,
        @Nullable Receipt ack) {
    public static final AppendExtras NONE = new AppendExtras(null, null, null);

    private static final Instant LATEST_DEADLINE = Instant.parse("9999-12-31T23:59:59.999999999Z");

    public AppendExtras {
        if (notAfter != null && (notAfter.isBefore(Instant.EPOCH) || notAfter.isAfter(LATEST_DEADLINE)))
            throw InvalidRequestException.malformed(
                    "notAfter", "must lie in the years 1970 to 9999, but is " + notAfter);
    }

    /** Whether so many milliseconds since 1970 can be a {@code notAfter}. */
    public static boolean isDeadline(long millis) {
        return millis >= 0 && millis <= LATEST_DEADLINE.toEpochMilli();
    }

    public AppendExtras withNotAfter(Instant deadline) {
        return new AppendExtras(deadline, followUp, ack);
    }

    public AppendExtras withFollowUp(FollowUp newFollowUp) {
        return new AppendExtras(notAfter, newFollowUp, ack);
    }

    public AppendExtras withAck(Receipt receipt) {
        return new AppendExtras(notAfter, followUp, receipt);
    }
}
