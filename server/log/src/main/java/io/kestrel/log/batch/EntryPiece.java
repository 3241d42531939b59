package io.kestrel.log.batch;

import java.nio.ByteBuffer;

/**
 * A part of the payload of an entry that holds a batch, for those who have no room for all of it.
 *
 * @param payloadBytes the size of the whole
 */
public record EntryPiece(long index, long term, int payloadBytes, int offset, ByteBuffer bytes) {
    /** Shorter if the payload ends first. */
    public static EntryPiece of(LogEntry entry, int offset, int mostBytes) {
        byte[] payload = entry.payload();
        int from = Math.min(offset, payload.length);
        var bytes = ByteBuffer.wrap(payload, from, Math.min(mostBytes, payload.length - from));
        return new EntryPiece(entry.index(), entry.term(), payload.length, from, bytes.slice());
    }

    public byte[] toArray() {
        byte[] copy = new byte[bytes.remaining()];
        bytes.get(0, copy);
        return copy;
    }
}
