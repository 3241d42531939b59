package io.kestrel.node.bundle;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** @param notes one for each request, or null */
public record WitnessedBundle(Bundle bundle, List<@Nullable Note> notes) {

    public static WitnessedBundle withoutNotes(Bundle bundle) {
        return new WitnessedBundle(bundle, Note.none(bundle.requests().size()));
    }

    public boolean hasNotes() {
        return notes.stream().anyMatch(Objects::nonNull);
    }

    public byte[] encode() {
        return WitnessWire.WitnessedBundle.newBuilder()
                .addAllTestimonies(Note.toWire(notes))
                .setBundle(UnsafeByteOperations.unsafeWrap(bundle.encode()))
                .build()
                .toByteArray();
    }

    /** @throws RuntimeException if the bytes are no such bundle */
    public static WitnessedBundle decode(byte[] bytes) {
        try {
            var wire = WitnessWire.WitnessedBundle.parseFrom(bytes);
            Bundle bundle = Bundle.decode(wire.getBundle().toByteArray());
            return new WitnessedBundle(
                    bundle,
                    Note.fromWire(wire.getTestimoniesList(), bundle.requests().size()));
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
