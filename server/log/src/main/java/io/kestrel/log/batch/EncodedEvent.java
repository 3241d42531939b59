package io.kestrel.log.batch;

import io.kestrel.log.field.FieldWriter;
import io.kestrel.model.Event;
import io.kestrel.model.Picked;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event of an existing history as log bytes, for a {@link BatchBuilder}. Any thread makes one. */
public final class EncodedEvent {
    /** As {@link EventMessage#encode} gives it. */
    private final byte[] bytes;

    private final byte @Nullable [] key;
    private final int appendSize;

    /** A {@link FollowUpMessage}, which only the last event of an append has. */
    private final byte @Nullable [] followUp;

    /** A {@link PickedPart}, likewise. */
    private final byte @Nullable [] picked;

    private final String writer;

    private EncodedEvent(
            byte[] bytes,
            byte @Nullable [] key,
            int appendSize,
            byte @Nullable [] followUp,
            byte @Nullable [] picked,
            String writer) {
        this.picked = picked;
        this.writer = writer;
        this.followUp = followUp;
        this.bytes = bytes;
        this.key = key;
        this.appendSize = key == null ? 0 : appendSize;
    }

    /** @param key only for the first of an append's {@code appendSize} events. An event that is in no append has none. */
    public static EncodedEvent of(Event event, @Nullable String key, int appendSize) {
        return new EncodedEvent(
                EventMessage.encode(List.of(event)),
                key == null ? null : key.getBytes(StandardCharsets.UTF_8),
                appendSize,
                null,
                null,
                "");
    }

    /** The events of a batch that a {@link BatchBuilder} made, as they were given to it. */
    public static List<EncodedEvent> allIn(Batch batch) {
        List<EncodedEvent> events = new ArrayList<>(batch.eventCount());
        for (long position = batch.firstPosition(); position <= batch.lastPosition(); position++) {
            EventBlock block = batch.blockAt(position);
            int length = block.length(position);
            var out = new FieldWriter(1 + FieldWriter.sizeOfVarint(length) + length);
            out.field(EventMessage.EVENT, block.array(), block.offset(position), length);
            events.add(new EncodedEvent(out.toArray(), null, 0, null, null, block.writer(position)));
        }
        for (AppendKey append : AppendKey.allIn(batch)) {
            int first = (int) (append.firstPosition() - batch.firstPosition());
            byte[] key = append.key().getBytes(StandardCharsets.UTF_8);
            EncodedEvent bare = events.get(first);
            events.set(first, new EncodedEvent(bare.bytes, key, append.eventCount(), null, null, bare.writer));
        }
        batch.forEachPart(AppendPart.FOLLOW_UP, (_, position, section, at, length) -> {
            int last = (int) (position - batch.firstPosition());
            events.set(last, events.get(last).followedBy(Arrays.copyOfRange(section, at, at + length)));
        });
        batch.forEachPart(AppendPart.PICKED, (_, position, section, at, length) -> {
            int last = (int) (position - batch.firstPosition());
            events.set(last, events.get(last).withPicked(PickedPart.decode(section, at, length)));
        });
        return events;
    }

    public EncodedEvent followedBy(byte[] message) {
        return new EncodedEvent(bytes, key, appendSize, message, picked, writer);
    }

    public EncodedEvent withPicked(Picked tags) {
        return new EncodedEvent(bytes, key, appendSize, followUp, PickedPart.encode(tags), writer);
    }

    public boolean hasPicked() {
        return picked != null;
    }

    public EncodedEvent writtenBy(String name) {
        return new EncodedEvent(bytes, key, appendSize, followUp, picked, name);
    }

    public byte @Nullable [] followUp() {
        return followUp;
    }

    /** Whether it is this very event, with the same key, writer, follow-up and pick. */
    public boolean isSameAs(EncodedEvent other) {
        return Arrays.equals(bytes, other.bytes)
                && Arrays.equals(key, other.key)
                && appendSize == other.appendSize
                && writer.equals(other.writer)
                && Arrays.equals(followUp, other.followUp)
                && Arrays.equals(picked, other.picked);
    }

    void addTo(BatchWriter batch, long timestampMillis) {
        batch.setWriter(writer);
        if (key != null) batch.beginAppend(key, 0, key.length, appendSize);
        batch.stampNextEvent(timestampMillis);
        batch.addEvents(bytes, 0, bytes.length, 1);
        if (followUp != null) batch.addPart(AppendPart.FOLLOW_UP, followUp, 0, followUp.length);
        if (picked != null) batch.addPart(AppendPart.PICKED, picked, 0, picked.length);
    }
}
