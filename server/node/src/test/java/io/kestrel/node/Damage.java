package io.kestrel.node;

import io.kestrel.log.segment.RecordHeader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** One way to damage one file. */
sealed interface Damage {
    /** Which record of a plain segment. In any other file, the offset counts from its start, or back from its end. */
    enum Which {
        FIRST,
        LAST_SHARED,
        LAST
    }

    record None() implements Damage {}

    record FlippedBit(Which in, String field, int offset) implements Damage {}

    record CutInHalf() implements Damage {}

    record Emptied() implements Damage {}

    record Deleted() implements Damage {}

    record Unreadable() implements Damage {}

    /** With their right checksum, as a misdirected write leaves them. */
    record BytesOf(FileKind other) implements Damage {}

    /** Another cluster's segments, under their own names. They begin so many entries after the last one here. */
    record Strays(int ahead) implements Damage {}

    /** Its checksum and its link cover these, and not the payload. */
    static boolean isInARecordsHeader(FlippedBit flip) {
        return flip.offset < RecordHeader.LINKED_BATCH_BYTES;
    }

    /** Every way to damage that kind, in a folder that holds these. */
    static List<Damage> all(FileKind kind, Collection<FileKind> beside) {
        List<Damage> ways = new ArrayList<>(flips(kind));
        ways.addAll(List.of(new CutInHalf(), new Emptied(), new Deleted(), new Unreadable()));
        // The two votes, or the two checkpoints, can stand in for each other.
        for (FileKind other : beside) {
            if (other != kind && other != FileKind.DRAFT && other != FileKind.STAGED) ways.add(new BytesOf(other));
        }
        if (kind == FileKind.LAST_SEGMENT) ways.addAll(List.of(new Strays(0), new Strays(1), new Strays(50)));
        return ways;
    }

    /**
     * Whether it is one of the few that stand for the rest. All fields of a header lie under one checksum, and a small file can
     * only be taken for another by its version, of which there are two, or by its shape.
     */
    default boolean isTypicalFor(FileKind kind) {
        boolean matters = kind.worth != FileKind.Worth.NONE;
        return switch (this) {
            case FlippedBit flip ->
                matters && Set.of("version", "link", "payload", "first byte").contains(flip.field);
            case BytesOf(FileKind other) ->
                other == FileKind.CHECKPOINT
                        || (other == FileKind.SEALS && matters)
                        || (other == FileKind.OWNER && kind == FileKind.IDENTITY)
                        || (other == FileKind.FORMAT && kind == FileKind.SYNCED)
                        || (other.isSegment() && kind.isSegment());
            case Emptied _ -> kind.isSegment();
            case CutInHalf _ -> matters;
            case None _, Deleted _, Unreadable _, Strays _ -> true;
        };
    }

    private static List<Damage> flips(FileKind kind) {
        String record = "checksum:4 magic:1 version:1 kind:1 chained:1 payloadBytes:4 payloadChecksum:4 syncedThrough:8"
                + " index:8 term:8 position:8 hash:16 timestamp:8 link:16 previousLink:16 payload:1";
        List<Damage> flips = new ArrayList<>();
        switch (kind) {
            case LAST_SEGMENT -> {
                for (Which in : Which.values()) flips.addAll(fields(in, record));
            }
            case PLAIN_SEGMENT -> {
                for (Which in : List.of(Which.FIRST, Which.LAST)) flips.addAll(fields(in, record));
            }
            case COMPRESSED_SEGMENT ->
                flips.addAll(fields(
                        Which.FIRST,
                        "checksum:4 magic:2 version:2 blockBytes:4 contentChecksum:4 contentBytes:8 storedBytes:8"
                                + " blockOffset:8 blockChecksum:4"));
            case INDEX_MANIFEST -> flips.addAll(fields(Which.FIRST, "checksum:4 length:2 kind:1 payload:1"));
            case SYNCED -> flips.addAll(fields(Which.FIRST, "checksum:4 index:8"));
            case OFFSETS, INDEX_TABLE, INDEX_CURRENT, ARCHIVE_SEEN ->
                flips.add(new FlippedBit(Which.FIRST, "first byte", 0));
            default -> flips.addAll(fields(Which.FIRST, "checksum:4 version:4 content:1"));
        }
        if (kind != FileKind.LAST_SEGMENT && kind != FileKind.PLAIN_SEGMENT)
            flips.add(new FlippedBit(Which.LAST, kind == FileKind.COMPRESSED_SEGMENT ? "payload" : "last byte", -1));
        return flips;
    }

    /** The lowest bit of each, which makes the change that is likeliest to be believed. */
    private static List<Damage> fields(Which in, String layout) {
        List<Damage> flips = new ArrayList<>();
        int end = 0;
        for (String field : layout.split(" ", -1)) {
            String[] nameAndBytes = field.split(":", -1);
            end += Integer.parseInt(nameAndBytes[1]);
            flips.add(new FlippedBit(in, nameAndBytes[0], end - 1));
        }
        return flips;
    }
}
