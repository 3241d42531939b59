package io.kestrel.lab.bench.audit;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that one {@link Ledger} holds, in a form that can travel from an application server's process to the audit. */
public record LedgerExtract(
        Map<Long, Integer> acknowledged,
        List<byte[]> doubts,
        List<Claim> claims,
        List<SubscriberDigest.Summary> subscriberDigests,
        List<String> violations) {
    public static LedgerExtract of(Ledger ledger) {
        Map<Long, Integer> acknowledged = new TreeMap<>();
        for (long position = ledger.start().value() + 1; position <= ledger.highestAcknowledged(); position++) {
            if (ledger.fingerprintAt(position) != Ledger.NOTHING)
                acknowledged.put(position, ledger.fingerprintAt(position));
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
        acknowledged.forEach(ledger::enter);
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
