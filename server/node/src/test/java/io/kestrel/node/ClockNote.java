package io.kestrel.node;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.log.io.CheckedFile;
import java.nio.file.Path;

/** The start of a voter's file {@code clock}. */
record ClockNote(String boot, long uptimeMillis, long millis, long heldBackMillis, boolean agreed) {
    static ClockNote in(Path folder) {
        var in = new Decoder(new CheckedFile(folder.resolve("clock"), 1).read().orElseThrow());
        return new ClockNote(in.text(), in.number(), in.number(), in.number(), in.flag());
    }
}
