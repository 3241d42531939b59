package io.kestrel.lab.bench.audit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * All that one {@link Ledger} holds, in a form that can travel from an application server's process to the audit.
 *
 * @param acknowledged pieces of: a position, then for each event its distance from that one and its fingerprint
 */
public record LedgerExtract(
        List<byte[]> acknowledged,
        List<byte[]> doubts,
        List<Claim> claims,
        List<SubscriberDigest.Summary> subscriberDigests,
        List<String> violations) {
    /** So many positions to a piece, so that a distance takes two bytes. */
    private static final int PIECE_POSITIONS = 1 << Character.SIZE;

    public static LedgerExtract of(Ledger ledger) {
        List<byte[]> acknowledged = new ArrayList<>();
        var piece = ByteBuffer.allocate(Long.BYTES + PIECE_POSITIONS * (Character.BYTES + Integer.BYTES));
        for (long first = ledger.start().value() + 1; first <= ledger.highestAcknowledged(); first += PIECE_POSITIONS) {
            piece.clear().putLong(first);
            for (int distance = 0; distance < PIECE_POSITIONS; distance++) {
                int fingerprint = ledger.fingerprintAt(first + distance);
                if (fingerprint != Ledger.NOTHING)
                    piece.putChar((char) distance).putInt(fingerprint);
            }
            acknowledged.add(Arrays.copyOf(piece.array(), piece.position()));
        }
        return new LedgerExtract(
                acknowledged,
                ledger.appendsInDoubt().stream()
                        .map(events -> ToWire.append(Append.of(events.toArray(Event[]::new)))
                                .toByteArray())
                        .toList(),
                List.copyOf(ledger.claims()),
                ledger.subscriberDigests().stream()
                        .map(SubscriberDigest::summary)
                        .toList(),
                ledger.violations().list());
    }

    public void addTo(Ledger ledger) {
        for (byte[] bytes : acknowledged) {
            var piece = ByteBuffer.wrap(bytes);
            for (long first = piece.getLong(); piece.hasRemaining(); )
                ledger.enter(first + piece.getChar(), piece.getInt());
        }
        claims.forEach(ledger::claim);
        subscriberDigests.forEach(
                summary -> ledger.subscriberDigest(summary.tag()).adopt(summary));
        violations.forEach(ledger::wrongAnswer);
        try {
            for (byte[] append : doubts)
                ledger.inDoubt(FromWire.append(Wire.Append.parseFrom(append)).events());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
