package io.kestrel.consensus.slow;

/** The mean wait in the best and in the worst of the last three seconds. */
public record WaitRange(long bestMicros, long worstMicros) {
    WaitRange max(WaitRange other) {
        return new WaitRange(Math.max(bestMicros, other.bestMicros), Math.max(worstMicros, other.worstMicros));
    }

    WaitRange minus(long micros) {
        return new WaitRange(Math.max(0, bestMicros - micros), Math.max(0, worstMicros - micros));
    }
}
