package io.kestrel.node.clock;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.MachineBoot;
import io.kestrel.node.delay.previous.OutageWatch;
import io.kestrel.node.delay.previous.Outages;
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

    /** For {@link #measuredUntil}: this machine has been up since the cluster last ran. */
    static final long NOW = Long.MAX_VALUE;

    /** For {@link #measuredUntil}: this folder has no log, and no note from a running cluster. */
    static final long NEVER = 0;

    /** So an outage is taken for at most this much longer than it was. */
    private static final long RENEWED_AFTER_MILLIS = SteadyClock.LARGE_STEP_MILLIS / 2;

    /** The file is written sooner once it is off by this much. */
    private static final long TOLERANCE_MILLIS = SteadyClock.LARGE_STEP_MILLIS / 6;

    /**
     * @param reading what it holds back is negative after a step back
     * @param agreed whether most voters' clocks last showed this one's time
     * @param holdsStepsBack false while nothing has borne its time out
     */
    private record Note(
            MachineBoot boot,
            SteadyClock.Reading reading,
            boolean agreed,
            boolean holdsStepsBack,
            long measuredUntil,
            Outages outages) {
        /** What the steady clock would say at a later moment of the same boot. */
        long millisAt(MachineBoot now) {
            return reading.millis() + now.uptimeMillis() - boot.uptimeMillis();
        }

        byte[] toBytes() {
            Encoder out = new Encoder()
                    .text(boot.id())
                    .number(boot.uptimeMillis())
                    .number(reading.millis())
                    .number(reading.heldBackMillis())
                    .flag(agreed)
                    .flag(holdsStepsBack)
                    .number(measuredUntil);
            return outages.writeTo(out).toBytes();
        }

        static @Nullable Note parse(byte[] bytes) {
            try {
                var in = new Decoder(bytes);
                var note = new Note(
                        new MachineBoot(in.text(), in.number()),
                        new SteadyClock.Reading(in.number(), in.number()),
                        in.hasMore() && in.flag(),
                        !in.hasMore() || in.flag(),
                        in.hasMore() ? in.number() : NOW,
                        in.hasMore() ? Outages.readFrom(in) : Outages.NONE);
                return in.hasMore() ? null : note;
            } catch (MalformedException _) {
                return null;
            }
        }
    }

    private final CheckedFile file;
    private final SteadyClock clock;
    private final Supplier<MachineBoot> machine;
    private final OutageWatch outages;
    private @Nullable Note saved;
    private volatile boolean agreed;
    private volatile boolean farOff;
    private volatile boolean followsAStepBack;
    private volatile long measuredUntil = NEVER;

    ClockFile(Path dataFolder, SteadyClock clock, Supplier<MachineBoot> machine, OutageWatch outages) {
        this.file = new CheckedFile(dataFolder.resolve("clock"), FILE_VERSION);
        this.clock = clock;
        this.machine = machine;
        this.outages = outages;
    }

    /**
     * Holds back a step that the last process held back, or that has come since it ended.
     *
     * @param loggedMillis the log's newest timestamp. With no note, as after a restore or an import, nothing since has been measured.
     */
    synchronized void restore(long loggedMillis) {
        measuredUntil = loggedMillis;
        try {
            saved = file.readIfShaped(bytes -> Note.parse(bytes) != null)
                    .map(Note::parse)
                    .orElse(null);
        } catch (DamagedFileException _) {
            LOG.warn("{} is damaged, so only the other voters can tell this one of a step of the clocks.", file);
            file.discardDamaged();
        }
        if (!(saved instanceof Note note)) return;
        outages.add(note.outages);
        MachineBoot now = machine.get();
        if (now.continues(note.boot)) {
            agreed = note.agreed;
            measuredUntil = note.measuredUntil;
            if (note.holdsStepsBack) clock.resumeAt(note.millisAt(now) - Math.min(0, note.reading.heldBackMillis()));
            followsAStepBack = agreed && note.reading.heldBackMillis() < -SteadyClock.LARGE_STEP_MILLIS;
            if (followsAStepBack && clock.read().millis() > note.millisAt(now) + TOLERANCE_MILLIS)
                outages.add(Outages.of(note.millisAt(now), clock.read().millis()));
            return;
        }
        measuredUntil = note.measuredUntil == NOW ? note.reading.millis() : note.measuredUntil;
        // Unless that would take time back, the clock may be as wrong as it was.
        long withoutTheStep = clock.read().millis() - note.reading.heldBackMillis();
        if (withoutTheStep >= note.reading.millis()) clock.holdBackTo(withoutTheStep);
    }

    /** Blocks. It writes if there is news, or the file has been damaged. False if a full disk puts that off until the next call. */
    synchronized boolean save() {
        SteadyClock.Reading read = clock.read();
        var now = new Note(
                machine.get(),
                new SteadyClock.Reading(read.millis(), read.heldBackMillis() - clock.setBackMillis()),
                agreed,
                clock.holdsStepsBack() && !farOff,
                measuredUntil,
                outages.noted());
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

    /** Whether the others have outvoted its time. Then no other process is to hold a step back to that. */
    void setFarOff(boolean is) {
        farOff = is;
    }

    boolean isFarOff() {
        return farOff;
    }

    /** Whether the voters' clocks had stepped back when the last process ended. That may be undone at any moment. */
    boolean followsAStepBack() {
        return followsAStepBack;
    }

    boolean hasAgreed() {
        return agreed;
    }

    /** Up to when this machine has measured the cluster's time: {@link #NOW}, {@link #NEVER}, or when it went down. */
    long measuredUntil() {
        return measuredUntil;
    }

    void onMeasuring() {
        measuredUntil = NOW;
    }

    private static boolean stillHolds(Note last, Note now) {
        if (now.agreed != last.agreed || now.holdsStepsBack != last.holdsStepsBack) return false;
        if (now.measuredUntil != last.measuredUntil || !now.outages.equals(last.outages)) return false;
        if (now.reading.millis() - last.reading.millis() > RENEWED_AFTER_MILLIS) return false;
        if (Math.abs(now.reading.heldBackMillis() - last.reading.heldBackMillis()) > TOLERANCE_MILLIS) return false;
        // Only against a recent note can the next boot tell that the clock has been corrected.
        if (now.reading.heldBackMillis() > 0 && now.reading.millis() - last.reading.millis() > TOLERANCE_MILLIS)
            return false;
        return now.boot.equals(MachineBoot.UNKNOWN)
                || (now.boot.continues(last.boot)
                        && Math.abs(now.reading.millis() - last.millisAt(now.boot)) <= TOLERANCE_MILLIS);
    }
}
