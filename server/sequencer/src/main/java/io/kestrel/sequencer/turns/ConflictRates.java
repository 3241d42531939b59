package io.kestrel.sequencer.turns;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Conflicts a second on the most contested tags, over the last few seconds, in bounded memory. */
public final class ConflictRates {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MOST_CONTESTS = 1024;

    private Map<Contest, Long> current = new HashMap<>();
    private Map<Contest, Long> previous = Map.of();
    private long periodBeganNanos;

    public ConflictRates(long nowNanos) {
        this.periodBeganNanos = nowNanos;
    }

    public void record(Contest contest, long nowNanos) {
        roll(nowNanos);
        if (current.size() >= MOST_CONTESTS && !current.containsKey(contest)) {
            // Misra and Gries: everyone pays one, so the rare make room and the hot keep nearly their true count.
            current.replaceAll((_, count) -> count - 1);
            current.values().removeIf(count -> count == 0);
        } else {
            current.merge(contest, 1L, Long::sum);
        }
    }

    public Map<Contest, Double> perSecond(long nowNanos) {
        roll(nowNanos);
        double seconds = Math.max(1, (nowNanos - periodBeganNanos + (previous.isEmpty() ? 0 : PERIOD_NANOS)) / 1e9);
        Map<Contest, Double> rates = new HashMap<>();
        for (Map<Contest, Long> period : List.of(previous, current))
            period.forEach((contest, count) -> rates.merge(contest, count / seconds, Double::sum));
        return rates;
    }

    private void roll(long nowNanos) {
        long periods = (nowNanos - periodBeganNanos) / PERIOD_NANOS;
        if (periods == 0) return;
        previous = periods == 1 ? current : Map.of();
        current = new HashMap<>();
        periodBeganNanos += periods * PERIOD_NANOS;
    }
}
