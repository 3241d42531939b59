package io.kestrel.lab.bench.measure;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * What one machine measured in a {@link Phase}, in a form that can travel. Histograms are added up before any percentile is
 * taken, and a pause in commits counts only for as long as no machine saw one.
 *
 * @param waits and {@code counts} are in the order in which the phase lists them
 * @param pauses on the first machine's clock; null for a machine with no load
 */
public record PhaseExtract(
        List<String> waits,
        List<WaitsOverTime.Count> bystandersOverTime,
        List<Long> counts,
        @Nullable List<Gaps.Pause> pauses,
        Map<String, Double> cores,
        Map<String, Double> allocatedBytes,
        NodeTimes nodeTimes,
        double busiestDriverThread) {

    /** @param toFirstNanos turns this machine's {@link System#nanoTime} into the first one's */
    public static PhaseExtract of(Phase phase, int machine, boolean hasLoad, long toFirstNanos) {
        return new PhaseExtract(
                phase.allWaits().stream().map(Waits::encode).toList(),
                phase.bystandersOverTime.counts(),
                phase.allCounts().stream().map(LongAdder::sum).toList(),
                hasLoad ? shift(phase.pauses, toFirstNanos) : null,
                withNumberedDriver(phase.cores(), machine),
                withNumberedDriver(phase.allocatedBytes, machine),
                phase.nodeTimes,
                phase.busiestDriverThread());
    }

    /** Makes this machine's phase that of them all. Its own extract is {@code all.get(own)}. */
    public static void merge(Phase phase, List<PhaseExtract> all, int own, long toFirstNanos) {
        Map<String, Double> cores = new TreeMap<>();
        Map<String, Double> allocatedBytes = new TreeMap<>();
        for (int machine = 0; machine < all.size(); machine++) {
            PhaseExtract extract = all.get(machine);
            cores.putAll(extract.cores);
            allocatedBytes.putAll(extract.allocatedBytes);
            if (machine != own) extract.addTo(phase);
        }
        phase.nodeTimes =
                NodeTimes.ofAll(all.stream().map(PhaseExtract::nodeTimes).toList());
        phase.cores = cores;
        phase.allocatedBytes = allocatedBytes;
        List<Gaps.Pause> ofAll = all.stream()
                .map(PhaseExtract::pauses)
                .filter(Objects::nonNull)
                .reduce(Gaps::inBoth)
                .orElseThrow();
        phase.adoptPauses(shift(ofAll, -toFirstNanos));
    }

    private void addTo(Phase phase) {
        for (int i = 0; i < waits.size(); i++) phase.allWaits().get(i).add(waits.get(i));
        for (int i = 0; i < counts.size(); i++) phase.allCounts().get(i).add(counts.get(i));
        phase.bystandersOverTime.add(bystandersOverTime);
        phase.busiestDriverThread = Math.max(phase.busiestDriverThread, busiestDriverThread);
    }

    private static List<Gaps.Pause> shift(List<Gaps.Pause> pauses, long nanos) {
        return pauses.stream()
                .map(pause -> new Gaps.Pause(pause.fromNanos() + nanos, pause.untilNanos() + nanos))
                .toList();
    }

    /** Every machine has a driver. */
    private static Map<String, Double> withNumberedDriver(Map<String, Double> byProcess, int machine) {
        Map<String, Double> renamed = new TreeMap<>(byProcess);
        if (renamed.remove(ProcessUse.DRIVER) instanceof Double value) renamed.put(ProcessUse.DRIVER + machine, value);
        return renamed;
    }
}
