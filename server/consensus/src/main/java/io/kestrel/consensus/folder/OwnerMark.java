package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.MalformedException;
import java.util.Arrays;

/** What follows the identity in the file that names a log's owner. Without a mark, that file would pass for the identity's. */
enum OwnerMark {
    /** At first the file had none. */
    NONE(""),
    CLAIMED("owns this log"),
    /** An earlier release takes this for damage and writes the file again, so it never runs on a log that counts as adopted. */
    ADOPTED("has adopted this log");

    final String text;

    OwnerMark(String text) {
        this.text = text;
    }

    static OwnerMark readFrom(Decoder in) {
        String found = in.hasMore() ? in.text() : "";
        return Arrays.stream(values())
                .filter(mark -> mark.text.equals(found) && !in.hasMore())
                .findFirst()
                .orElseThrow(() -> new MalformedException("these are another file's bytes"));
    }
}
