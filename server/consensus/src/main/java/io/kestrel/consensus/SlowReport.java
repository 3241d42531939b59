package io.kestrel.consensus;

import io.kestrel.consensus.slow.Diagnosis;
import io.kestrel.consensus.slow.SlowPart;
import io.kestrel.consensus.slow.VoterComparison;
import io.kestrel.consensus.slow.WaitRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How the voters compare, for a voter's status. */
record SlowReport(VoterComparison comparison, Diagnosis diagnosis, boolean turnsBalancersAway) {
    static final SlowReport NONE =
            new SlowReport(new VoterComparison(0, Map.of(), (_, _) -> false), Diagnosis.NONE, false);

    /** A node warns only of its own trouble. The text has no figures, since each change of it is logged. */
    Stream<String> warnings(String self) {
        return Stream.ofNullable(diagnosis.slow().get(self))
                .map(slowness -> "its %s is slow, so it sends its clients to other voters. %s."
                        .formatted(slowness.part().label(), slowness.part().remedy));
    }

    List<Map<String, Object>> slowVoters() {
        return diagnosis.slow().entrySet().stream()
                .map(slow -> {
                    Map<String, Object> one = new LinkedHashMap<>();
                    one.put("id", slow.getKey());
                    one.put("part", slow.getValue().part().label());
                    one.put("waitMicros", slow.getValue().waitMicros());
                    one.put("othersMicros", slow.getValue().othersMicros());
                    return one;
                })
                .toList();
    }

    /** By voter and part. Those of links include distance. */
    Map<String, Object> waits() {
        Map<String, Object> byVoter = new LinkedHashMap<>();
        comparison.vitals().forEach((voter, vitals) -> {
            Map<String, Object> parts = new LinkedHashMap<>();
            for (SlowPart part : SlowPart.values()) {
                if (comparison.withDistance().waitOf(voter, part) instanceof WaitRange wait)
                    parts.put(part.label(), Map.of("bestMicros", wait.bestMicros(), "worstMicros", wait.worstMicros()));
            }
            parts.put("busy", vitals.busy());
            byVoter.put(voter, parts);
        });
        return byVoter;
    }
}
