package io.kestrel.node.commit;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.MachineBoot;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries a {@link SteadyClock} from one process to the next, which would otherwise believe any step.  Thread-safe. */
final class ClockFile {
    private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
    private static final int FILE_VERSION = 1;

    /** The file is written again once it is off by this much, so never while the clock is sound. */
    private static final long TOLERANCE_MILLIS = SteadyClock.LARGE_STEP_MILLIS / 6;

    /**
     * @param reading what it holds back is negative after a step back
     * @param agreed whether most voters' clocks last showed this one's time
     */
    private record Note(MachineBoot boot, SteadyClock.Reading reading, boolean agreed) {
        /** What the steady clock would say at a later moment of the same boot. */
        long millisAt(MachineBoot now) {
            return reading.millis() + now.uptimeMillis() - boot.uptimeMillis();
        }

        byte[] toBytes() {
            return new Encoder()
                    .text(boot.id())
                    .number(boot.uptimeMillis())
                    .number(reading.millis())
                    .number(reading.heldBackMillis())
                    .flag(agreed)
                    .toBytes();
        }

        static @Nullable Note parse(byte[] bytes) {
            try {
                var in = new Decoder(bytes);
                var note = new Note(
                        new MachineBoot(in.text(), in.number()),
                        new SteadyClock.Reading(in.number(), in.number()),
                        in.hasMore() && in.flag());
                return in.hasMore() ? null : note;
            } catch (MalformedException _) {
                return null;
            }
        }
    }

    private final CheckedFile file;
    private final SteadyClock clock;
    private final Supplier<MachineBoot> machine;
    private @Nullable Note saved;
    private volatile boolean agreed;

    ClockFile(Path dataFolder, SteadyClock clock, Supplier<MachineBoot> machine) {
        this.file = new CheckedFile(dataFolder.resolve("clock"), FILE_VERSION);
        this.clock = clock;
        this.machine = machine;
    }

    /**
     * Holds back a step that the last process held back, or that has come since it ended.
     *
     * @return whether the machine has rebooted since, so that nothing here has measured the outage
     */
    synchronized boolean restore() {
        try {
            saved = file.readIfShaped(bytes -> Note.parse(bytes) != null)
                    .map(Note::parse)
                    .orElse(null);
        } catch (DamagedFileException _) {
            LOG.warn("{} is damaged, so only the other voters can tell this one of a step of the clocks.", file);
            file.discardDamaged();
        }
        if (!(saved instanceof Note note)) return false;
        MachineBoot now = machine.get();
        if (now.continues(note.boot)) {
            agreed = note.agreed;
            clock.resumeAt(note.millisAt(now) - Math.min(0, note.reading.heldBackMillis()));
            return false;
        }
        // Unless that would take time back, the clock may be as wrong as it was.
        long withoutTheStep = clock.read().millis() - note.reading.heldBackMillis();
        if (withoutTheStep >= note.reading.millis()) clock.holdBackTo(withoutTheStep);
        return true;
    }

    /** Blocks. It writes if there is news, or the file has been damaged. False if a full disk puts that off until the next call. */
    synchronized boolean save() {
        SteadyClock.Reading read = clock.read();
        var now = new Note(
                machine.get(),
                new SteadyClock.Reading(read.millis(), read.heldBackMillis() - clock.setBackMillis()),
                agreed);
        try {
            if (saved instanceof Note last && stillHolds(last, now)) {
                file.mend().ifPresent(LOG::warn);
                return true;
            }
            file.write(now.toBytes());
            saved = now;
            return true;
        } catch (UncheckedIOException failure) {
            if (Disk.hasFailed(failure)) throw failure;
            LOG.debug("Cannot write {} yet", file, failure);
            return false;
        }
    }

    /** Whether most voters' clocks last showed this one's time. That is remembered until the machine reboots. */
    void setAgreed(boolean does) {
        agreed = does;
    }

    boolean hasAgreed() {
        return agreed;
    }

    private static boolean stillHolds(Note last, Note now) {
        if (now.agreed != last.agreed) return false;
        if (Math.abs(now.reading.heldBackMillis() - last.reading.heldBackMillis()) > TOLERANCE_MILLIS) return false;
        // Only against a recent note can the next boot tell that the clock has been corrected.
        if (now.reading.heldBackMillis() > 0 && now.reading.millis() - last.reading.millis() > TOLERANCE_MILLIS)
            return false;
        return now.boot.equals(MachineBoot.UNKNOWN)
                || (now.boot.continues(last.boot)
                        && Math.abs(now.reading.millis() - last.millisAt(now.boot)) <= TOLERANCE_MILLIS);
    }
}
