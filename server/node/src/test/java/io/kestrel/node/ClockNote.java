package io.kestrel.node;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.io.CheckedFile;
import java.nio.file.Path;

/** The start of a voter's file {@code clock}. */
record ClockNote(String boot, long uptimeMillis, long millis, long heldBackMillis, boolean agreed) {
    /** As if the machine had gone down at this time. */
    static void ofAnEarlierBoot(Path folder, long millis) {
        new CheckedFile(folder.resolve("clock"), 1)
                .write(new Encoder()
                        .text("an earlier boot")
                        .number(0)
                        .number(millis)
                        .number(0)
                        .toBytes());
    }

    static ClockNote in(Path folder) {
        var in = new Decoder(new CheckedFile(folder.resolve("clock"), 1).read().orElseThrow());
        return new ClockNote(in.text(), in.number(), in.number(), in.number(), in.flag());
    }
}
