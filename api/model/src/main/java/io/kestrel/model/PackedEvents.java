package io.kestrel.model;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.UUID;

/**
 * An immutable list of events that are still the bytes which the log keeps. Each is decoded whenever it is asked for, so
 * an encoder that has it {@linkplain #copyTo copied} instead makes no objects at all.
 */
public abstract class PackedEvents extends AbstractList<StoredEvent> implements RandomAccess {
    /** One event's parts, in this order. Text is UTF-8. */
    public interface Fields {
        void begin(long position, long timestampMillis);

        void type(byte[] bytes, int offset, int length);

        void tag(byte[] bytes, int offset, int length);

        void data(byte[] bytes, int offset, int length);

        void id(UUID id);

        void metadata(String name, String value);

        default void amount(String tag, long amount) {}

        /** Called unless the event is the {@linkplain StoredEvent#lastOfAppend last of its append} to match. */
        default void appendContinues() {}

        /** Called if the event has a {@linkplain StoredEvent#writer writer}. */
        default void writer(String name) {}

        void end();
    }

    /** Is lent the stored bytes, in order. One list calls only one of the two methods. */
    public interface Sink {
        /** The bytes are a {@code kestrel.v1.Event}. */
        void event(
                long position,
                long timestampMillis,
                boolean lastOfAppend,
                String writer,
                byte[] bytes,
                int offset,
                int length);

        /** Only for a reader that has asked for blocks. The bytes are the content of a {@code kestrel.v1.EventBlock}. */
        void block(Block block, byte[] bytes, int offset, int length);
    }

    /** The other fields of a {@code kestrel.v1.EventBlock}. */
    public record Block(long firstPosition, int count, int skipped, long timestampMillis, int plainBytes) {}

    /** What the events take as they are stored. */
    public abstract int sizeBytes();

    public abstract int sizeBytes(int index);

    public abstract void copyTo(Sink sink);

    @Override
    public abstract PackedEvents subList(int from, int to);

    /** Like {@link List#copyOf}, but leaves packed events packed. */
    static List<StoredEvent> orCopyOf(List<StoredEvent> events) {
        return events instanceof PackedEvents ? events : List.copyOf(events);
    }
}
