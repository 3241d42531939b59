package io.kestrel.log.batch;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One Raft entry. Indexes start at 1. Only a batch's payload means anything to the log. */
public record LogEntry(long index, long term, Kind kind, byte[] payload) {
    /** Stored by ordinal: add new kinds at the end. */
    public enum Kind {
        BATCH,
        CONFIGURATION,
        BARRIER,
        NO_OP
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof LogEntry entry
                && index == entry.index
                && term == entry.term
                && kind == entry.kind
                && Arrays.equals(payload, entry.payload);
    }

    @Override
    public int hashCode() {
        return Objects.hash(index, term);
    }

    @Override
    public String toString() {
        return kind + " entry " + index + " of term " + term + ", " + payload.length + " bytes";
    }
}
