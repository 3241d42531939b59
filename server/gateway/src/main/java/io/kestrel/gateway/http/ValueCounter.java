package io.kestrel.gateway.http;

import io.kestrel.model.Limits;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import io.netty.util.ByteProcessor;

/**
 * Counts the values of a JSON text as it arrives, since each of them may become an object. Those within an event's data stay text.
 * A list or an object under the name {@code data} is always that, since {@link JsonIn} reads no further if it finds one elsewhere.
 */
final class ValueCounter implements ByteProcessor {
    /** A member has at least one event, and the text does not yet show which is which. */
    private static final int OBJECT_BYTES = (RequestSize.MEMBER_BYTES + RequestSize.EVENT_BYTES) / 2;
    /** More are parts of queries, or more than an append may hold. */
    private static final int MOST_OBJECTS = 2 * Limits.EVENTS_PER_APPEND;

    private static final long DATA = 'd' << 24 | 'a' << 16 | 't' << 8 | 'a';

    private long values;
    private long objects;
    private long names;
    private long wideLetters;
    private int letters;
    private int hexDigitsLeft;
    private boolean inString;
    private boolean wide;
    private boolean escaped;
    /** The last eight bytes of the latest string. */
    private long spelling;

    private int depthInData;

    /** What the decoded request holds besides the copies of its bytes. */
    long heldBytes() {
        return Charge.ofFields(values)
                + OBJECT_BYTES * Math.min(objects, MOST_OBJECTS)
                + RequestSize.ENTRY_BYTES * names
                + RequestSize.ofWideText(wideLetters);
    }

    @Override
    public boolean process(byte next) {
        if (inString) inString(next);
        else if (next == '"') beginString();
        else if (depthInData > 0) inData(next);
        else inStructure(next);
        return true;
    }

    private void beginString() {
        inString = true;
        spelling = 0;
    }

    private void inStructure(byte next) {
        boolean opens = next == '[' || next == '{';
        if (opens || next == ',') values++;
        if (opens && spelling == DATA) depthInData = 1;
        else if (next == '{') objects++;
        if (next == ':') names++;
        else if (next > ' ') spelling = 0;
    }

    private void inData(byte next) {
        if (next == '[' || next == '{') depthInData++;
        if (next == ']' || next == '}') depthInData--;
        if (next == ':') {
            // The parser keeps each name, to find one that is given twice.
            names++;
            values++;
        }
        spelling = 0;
    }

    private void inString(byte next) {
        if (next == '"' && !escaped) {
            if (wide) wideLetters += letters;
            inString = false;
            wide = false;
            letters = 0;
            hexDigitsLeft = 0;
            return;
        }
        spelling = spelling << Byte.SIZE | Byte.toUnsignedInt(next);
        // An escape of six bytes is one letter, and so is a sequence of UTF-8.
        if (hexDigitsLeft > 0) hexDigitsLeft--;
        else if (escaped && next == 'u') hexDigitsLeft = 4;
        else if (!escaped && (next & 0xC0) != 0x80) letters++;
        wide |= RequestSize.isWide(next) || (escaped && next == 'u');
        escaped = !escaped && next == '\\';
    }
}
