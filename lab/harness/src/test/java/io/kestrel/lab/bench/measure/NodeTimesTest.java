package io.kestrel.lab.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeTimesTest {
    private static final String METRICS = """
            # HELP kestrel_append_stage_seconds Time in each stage
            kestrel_append_stage_seconds_bucket{stage="queue",le="0.001"} %d
            kestrel_append_stage_seconds_bucket{stage="queue",le="0.5"} %d
            kestrel_append_stage_seconds_bucket{stage="queue",le="+Inf"} %2$d
            kestrel_append_stage_seconds_count{stage="queue"} %2$d
            kestrel_append_stage_seconds_sum{stage="queue"} %d.0
            kestrel_log_sync_seconds_count 7
            kestrel_thread_seconds_total{state="waiting",thread="commit"} %3$d.0
            kestrel_thread_seconds_total{state="waiting",thread="idle"} 50.0
            """;

    @Test
    void onlyWhatHappenedBetweenTheScrapesCounts() {
        NodeTimes times = NodeTimes.between(
                Map.of("n1", NodeTimes.parse(METRICS.formatted(10_000, 10_000, 3))),
                Map.of("n1", NodeTimes.parse(METRICS.formatted(10_090, 10_100, 5))));

        assertThat(times.stages())
                .isEqualTo(Map.of("n1 queue", Map.of("count", 100.0, "meanMs", 20.0, "p99Ms", 500.0)));
        assertThat(times.waitingThreads(10))
                .containsExactly(
                        Map.entry("n1 commit", Map.of("waiting", 20.0)), Map.entry("n1 idle", Map.of("waiting", 0.0)));
    }
}
