package io.kestrel.gateway.http;

import io.kestrel.model.Limits;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import io.netty.util.ByteProcessor;

/** Counts the values of a JSON text as it arrives, since each of them may become an object. */
final class ValueCounter implements ByteProcessor {
    /** A member has at least one event, and the text does not yet show which is which. */
    private static final int OBJECT_BYTES = (RequestSize.MEMBER_BYTES + RequestSize.EVENT_BYTES) / 2;
    /** More are within an event's data, which stays text. */
    private static final int MOST_OBJECTS = 2 * Limits.EVENTS_PER_APPEND;

    private long values;
    private long objects;
    private long names;
    private long wideLetters;
    private int letters;
    private int hexDigitsLeft;
    private boolean inString;
    private boolean wide;
    private boolean escaped;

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
        else if (next == '"') inString = true;
        else if (next == ':') names++;
        else if (next == ',' || next == '[' || next == '{') values++;
        if (next == '{' && !inString) objects++;
        return true;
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
        // An escape of six bytes is one letter, and so is a sequence of UTF-8.
        if (hexDigitsLeft > 0) hexDigitsLeft--;
        else if (escaped && next == 'u') hexDigitsLeft = 4;
        else if (!escaped && (next & 0xC0) != 0x80) letters++;
        wide |= RequestSize.isWide(next) || (escaped && next == 'u');
        escaped = !escaped && next == '\\';
    }
}
