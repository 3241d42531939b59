package io.kestrel.node.watch;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Tells a node that is catching up how long the appends of this voter's clients wait, and how long they usually do: the median of
 * the last few samples during which nobody asked. Thread-safe.
 */
public final class AppendWaits {
    public static final long UNKNOWN = 0;
    public static final Duration SAMPLE_EVERY = Duration.ofSeconds(2);

    private static final int SAMPLES = 7;

    /** After so long with nobody asking, it goes only by that time. */
    public static final Duration MEMORY = SAMPLE_EVERY.multipliedBy(SAMPLES);

    /** @param micros that all those appends have waited together */
    public record Report(long appends, long micros, long usualMicros) {
        public byte[] encode() {
            return new Encoder()
                    .number(appends)
                    .number(micros)
                    .number(usualMicros)
                    .toBytes();
        }

        public static Report decode(byte[] bytes) {
            var in = new Decoder(bytes);
            return new Report(in.number(), in.number(), in.number());
        }
    }

    private final LongSupplier appends;
    private final LongSupplier micros;
    private final Queue<Long> meanMicros = new ArrayDeque<>();
    private Report sampled = new Report(0, 0, UNKNOWN);
    private boolean wasAsked;

    public AppendWaits(LongSupplier appends, LongSupplier micros) {
        this.appends = appends;
        this.micros = micros;
    }

    public synchronized void sample() {
        Report now = current();
        if (!wasAsked && now.appends > sampled.appends) {
            meanMicros.add((now.micros - sampled.micros) / (now.appends - sampled.appends));
            if (meanMicros.size() > SAMPLES) meanMicros.remove();
        }
        sampled = now;
        wasAsked = false;
    }

    public synchronized Report report() {
        wasAsked = true;
        return current();
    }

    private Report current() {
        long usual = meanMicros.stream()
                .sorted()
                .skip(meanMicros.size() / 2)
                .findFirst()
                .orElse(UNKNOWN);
        return new Report(appends.getAsLong(), micros.getAsLong(), usual);
    }
}
