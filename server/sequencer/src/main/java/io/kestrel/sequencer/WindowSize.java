package io.kestrel.sequencer;

/**
 * How much the window holds, counted in names: an event's type and tags and an append's key are one each, and a long
 * one counts for more. A name takes about 50 bytes.
 *
 * @param slice the window forgets this many at a time
 * @param keep how many it keeps although the index has them, so that the findings of a front that lags still reach it
 * @param most with this many that the index lacks, the next batch waits
 */
public record WindowSize(int slice, int keep, int most) {
    public static final WindowSize SMALLEST = new WindowSize(1, 0, 1);

    public WindowSize {
        if (slice < 1 || keep < 0 || most < 1) throw new IllegalArgumentException("a window needs room for one name");
    }

    /** A look-up visits each slice since its findings, so they stay few. Otherwise a queue would slow the step that drains it. */
    public WindowSize keeping(int names) {
        return new WindowSize(Math.max(slice, names / 8), names, most);
    }

    /** A window of at most {@code names}, in the proportions that suit a busy leader. */
    public static WindowSize of(int names) {
        return new WindowSize(Math.clamp(names / 16, 1, 16_384), Math.min(names / 4, 65_536), names);
    }
}
