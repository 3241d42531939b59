package io.kestrel.node.importing;

import static io.kestrel.model.InvalidRequestException.malformed;
import static io.kestrel.model.InvalidRequestException.tooLarge;

import io.kestrel.log.batch.EncodedEvent;
import io.kestrel.log.batch.FollowUpMessage;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.Picked;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.StoredEvent;
import org.jspecify.annotations.Nullable;

/**
 * An event of the source, valid in itself and encoded.
 *
 * @param position the one that it had, or 0 if the source does not say
 * @param key only the first event of an append has it
 * @param appendSize how many events that append has; 1 if there is no key
 * @param limitBytes what it counts towards {@link Limits#APPEND_BYTES}
 * @param recordsBefore how many lie between the previous event and this one, or 0 if the source does not say
 * @param joined whether the next line committed together with it
 */
public record SourceEvent(
        long position,
        long timestampMillis,
        @Nullable String key,
        int appendSize,
        int limitBytes,
        EncodedEvent encoded,
        long recordsBefore,
        Next next,
        boolean joined)
        implements SourceLine {

    /** @throws InvalidRequestException if a node would not take it from a client */
    public static SourceEvent of(
            long position, long timestampMillis, @Nullable String key, long appendSize, Event event) {
        if (timestampMillis < 0) throw malformed("timestamp", "is before 1970");
        // The store's own keys are as valid as others here, but for the zero that they begin with.
        if (key != null) Limits.validateKey(FollowUp.isKeyOfOne(key) ? key.substring(1) : key);
        if (key == null && appendSize != 1)
            throw malformed("appendSize", "belongs with a key, on the first event of an append");
        if (appendSize < 1) throw malformed("appendSize", "must be 1 or more");
        if (appendSize > Limits.EVENTS_PER_APPEND)
            throw tooLarge(
                    "appendSize", "an append may hold " + Limits.EVENTS_PER_APPEND + " events; leave its key out");
        int size = (int) appendSize;
        return new SourceEvent(
                position,
                timestampMillis,
                key,
                size,
                Limits.sizeOf(event),
                EncodedEvent.of(event, key, size),
                0,
                Next.UNSAID,
                false);
    }

    public SourceEvent writtenBy(String writer) {
        if (!StoredEvent.WRITER.matcher(writer).matches())
            throw malformed(
                    "writer", "must be a token's name: up to 63 letters, digits, dots, dashes, underscores and @");
        return new SourceEvent(
                position,
                timestampMillis,
                key,
                appendSize,
                limitBytes,
                encoded.writtenBy(writer),
                recordsBefore,
                next,
                joined);
    }

    public SourceEvent withMarks(long recordsBefore, Next next, boolean joined) {
        return new SourceEvent(
                position, timestampMillis, key, appendSize, limitBytes, encoded, recordsBefore, next, joined);
    }

    /** For the last event of an append. */
    public SourceEvent withPicked(Picked picked) {
        PoolLimits.validate(picked);
        return new SourceEvent(
                position,
                timestampMillis,
                key,
                appendSize,
                limitBytes,
                encoded.withPicked(picked),
                recordsBefore,
                next,
                joined);
    }

    /** Likewise. */
    public SourceEvent followedBy(FollowUp followUp) {
        Limits.validate(followUp);
        int bytes =
                limitBytes + followUp.events().stream().mapToInt(Limits::sizeOf).sum();
        return new SourceEvent(
                position,
                timestampMillis,
                key,
                appendSize,
                bytes,
                encoded.followedBy(FollowUpMessage.encode(followUp)),
                recordsBefore,
                next,
                joined);
    }
}
