package io.kestrel.gateway.http;

import io.kestrel.gateway.call.SizeEstimator;
import io.kestrel.gateway.call.SizeEstimator.Part;
import io.netty.buffer.ByteBuf;

/**
 * Puts the events of a JSON body on a {@link SizeEstimator} as its bytes pass, and keeps none of them. A parser would hold each
 * string whole. What this makes of a body that is not JSON does not matter, since that is Invalid anyway.
 */
final class JsonSizeEstimator {
    private static final int LONGEST_FIELD = "dataBase64".length();
    private static final int OUTSIDE = Integer.MAX_VALUE;

    private final SizeEstimator estimator = new SizeEstimator();
    private int depth;
    /** The depth inside an event, while a list of events is open. */
    private int eventDepth = OUTSIDE;

    private String field = "";
    private int metadataStrings;

    // The latest string.
    private final StringBuilder start = new StringBuilder();
    private boolean inString;
    private boolean escaped;
    private int hexDigitsLeft;
    private int unit;
    private long bytes;
    private int padding;
    private int asciiHash;
    private boolean unweighed;

    void add(ByteBuf content) {
        content.forEachByte(next -> {
            if (inString) readString(next & 0xFF);
            else readStructure(next);
            return true;
        });
    }

    RuntimeException verdict() {
        return estimator.verdict();
    }

    private void readStructure(byte next) {
        switch (next) {
            case '"' -> beginString();
            case ':' -> {
                // Deeper names are those of metadata.
                if (depth <= eventDepth) field = start.toString();
                else weighString();
                unweighed = false;
            }
            case ',' -> weighString();
            case '{', '[' -> {
                depth++;
                if (next == '[' && eventDepth == OUTSIDE && field.equals("events")) eventDepth = depth + 1;
            }
            case '}', ']' -> {
                weighString();
                if (depth == eventDepth) estimator.endEvent();
                if (depth-- < eventDepth) eventDepth = OUTSIDE;
            }
            default -> {}
        }
    }

    private void beginString() {
        inString = true;
        unweighed = true;
        start.setLength(0);
        bytes = 0;
        padding = 0;
        asciiHash = 0;
    }

    private void readString(int next) {
        if (hexDigitsLeft > 0) {
            unit = unit << 4 | Character.digit(next, 16);
            if (--hexDigitsLeft == 0) take(unit, unit < 0x80 ? 1 : unit < 0x800 || isSurrogate(unit) ? 2 : 3);
        } else if (escaped) {
            escaped = false;
            unit = 0;
            if (next == 'u') hexDigitsLeft = 4;
            else take("bfnrt".indexOf(next) < 0 ? next : "\b\f\n\r\t".charAt("bfnrt".indexOf(next)), 1);
        } else if (next == '\\') {
            escaped = true;
        } else if (next == '"') {
            inString = false;
        } else {
            take(next, 1);
        }
    }

    private void take(int character, int utf8Bytes) {
        bytes += utf8Bytes;
        if (character == '=') padding++;
        // Only these come the same way whether escaped or not, and two spellings of one tag must count once.
        if (character < 0x80) asciiHash = 31 * asciiHash + character;
        if (start.length() <= LONGEST_FIELD) start.append((char) character);
    }

    private void weighString() {
        if (!unweighed) return;
        unweighed = false;
        if (depth < eventDepth) return;
        switch (field) {
            case "type" -> estimator.add(Part.TYPE, 0, bytes);
            case "data" -> estimator.add(Part.DATA, 0, bytes);
            case "dataBase64" -> estimator.add(Part.DATA, 0, (bytes - padding) * 3 / 4);
            case "tags" -> estimator.add(Part.TAG, asciiHash, bytes);
            case "metadata" -> estimator.add(Part.METADATA, metadataStrings++, bytes);
            default -> {}
        }
    }

    private static boolean isSurrogate(int unit) {
        return Character.isSurrogate((char) unit);
    }
}
