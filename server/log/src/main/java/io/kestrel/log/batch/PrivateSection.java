package io.kestrel.log.batch;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.field.FieldWriter;

/**
 * What a batch holds that is not for its events' readers.
 *
 * <pre>
 * [salt:16] appendsBytes append* {@link ControlRecord}*
 * append = flags [skippedEvents] eventCount keyLength key (partLength part)*
 * </pre>
 *
 * The lowest flag announces a count of the imported events before this append that are in none. Each other one announces an
 * {@link AppendPart}. The flags take one byte.
 *
 * <p>A batch has a salt if its header says format 6. It is random, and is given to no reader of events. So nobody can test guesses at
 * an event's data against the batch's hash, once the data and the salt are gone.
 */
public final class PrivateSection {
    static final int SALT_BYTES = 16;

    private static final int SKIPS_EVENTS = 1;

    public interface KeyVisitor {
        void key(long firstPosition, long lastPosition, byte[] bytes, int offset, int length);
    }

    private PrivateSection() {}

    static final class Writer {
        private final FieldWriter appends = new FieldWriter(0);
        private final FieldWriter records = new FieldWriter(0);
        private int eventsCovered;
        private int lastFlagsAt;

        /** @param firstEvent how many events of the batch come before this append's */
        void addKey(int firstEvent, int eventCount, byte[] source, int keyAt, int keyLength) {
            int skipped = firstEvent - eventsCovered;
            lastFlagsAt = appends.size();
            appends.varint(skipped == 0 ? 0 : SKIPS_EVENTS);
            if (skipped != 0) appends.varint(skipped);
            appends.varint(eventCount);
            appends.varint(keyLength);
            appends.raw(source, keyAt, keyLength);
            eventsCovered = firstEvent + eventCount;
        }

        void addPart(AppendPart part, byte[] source, int at, int length) {
            check(appends.size() > 0 && appends.array()[lastFlagsAt] < part.flag(), "parts follow their key, in order");
            appends.array()[lastFlagsAt] |= (byte) part.flag();
            appends.sized(source, at, length);
        }

        void add(ControlRecord record) {
            ControlCodec.write(records, record);
        }

        int sizeBytes() {
            return FieldWriter.sizeOfVarint(appends.size()) + appends.size() + records.size();
        }

        boolean isEmpty() {
            return appends.size() + records.size() == 0;
        }

        /** Leaves it empty. */
        byte[] take(byte[] salt) {
            var out = new FieldWriter(salt.length + sizeBytes());
            out.raw(salt);
            out.varint(appends.size());
            out.raw(appends.array(), 0, appends.size());
            out.raw(records.array(), 0, records.size());
            appends.clear();
            records.clear();
            eventsCovered = 0;
            return out.array();
        }
    }

    /** Walks the appends beside a walk of the events. */
    static final class Keys {
        private final byte[] section;
        private final FieldReader in;
        /** Of the append whose key is next to be read. */
        private long firstPosition;

        private long lastPosition;
        private int flags;

        Keys(ByteRange section, long firstOfBatch) {
            this.section = section.array();
            in = section.reader();
            in.moveTo(in.take(in.varint()), in.take(0));
            lastPosition = firstOfBatch - 1;
            advance();
        }

        /** Shows the key of the append that begins there, if one does. Positions must rise. */
        void visitAt(long position, KeyVisitor visitor) {
            for (; firstPosition <= position; advance()) {
                int length = in.varint();
                int at = in.take(length);
                if (firstPosition == position) visitor.key(position, lastPosition, section, at, length);
                skipParts(AppendPart.ALL_FLAGS);
            }
        }

        /** Instead of any other walk. */
        void visitAll(AppendPart part, AppendPart.Visitor visitor) {
            int earlier = AppendPart.ALL_FLAGS & (part.flag() - 1);
            for (; firstPosition != Long.MAX_VALUE; advance()) {
                in.take(in.varint());
                skipParts(earlier);
                if ((flags & part.flag()) != 0) {
                    int length = in.varint();
                    visitor.part(firstPosition, lastPosition, section, in.take(length), length);
                }
                skipParts(AppendPart.ALL_FLAGS - earlier - part.flag());
            }
        }

        private void skipParts(int among) {
            for (int left = Integer.bitCount(flags & among); left > 0; left--) in.take(in.varint());
        }

        private void advance() {
            if (!in.hasMore()) {
                firstPosition = Long.MAX_VALUE;
                return;
            }
            flags = in.varint();
            if ((flags & ~(SKIPS_EVENTS | AppendPart.ALL_FLAGS)) != 0)
                throw new MalformedBatchException("an append has an unknown part");
            firstPosition = lastPosition + 1 + ((flags & SKIPS_EVENTS) == 0 ? 0 : in.varint());
            lastPosition = firstPosition + in.varint() - 1;
        }
    }

    /** What the other methods take. */
    static ByteRange afterSalt(ByteRange section) {
        var in = section.reader();
        in.take(SALT_BYTES);
        return new ByteRange(section.array(), in.take(0), section.to());
    }

    static ByteRange controlRecords(ByteRange section) {
        var in = section.reader();
        in.take(in.varint());
        return new ByteRange(section.array(), in.take(0), section.to());
    }
}
