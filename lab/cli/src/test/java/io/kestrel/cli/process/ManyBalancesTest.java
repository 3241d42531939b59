package io.kestrel.cli.process;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.NodeHttp;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each tag of an append has a balance for each rule that covers it. */
class ManyBalancesTest extends RealProcessTest {
    @BeforeEach
    void startANodeWith512MiBOfHeap() {
        start(options(1).customise(spec -> spec.plusJvmFlags("-Xmx512m", "-XX:+ExitOnOutOfMemoryError")));
    }

    @Test
    void theMostTagsUnderThreeRulesAreSoldOnce() {
        setRules(3);

        assertThat(settle("first", Limits.EVENTS_PER_APPEND).code()).isEqualTo(200);
        assertThat(settle("second", Limits.EVENTS_PER_APPEND).body()).contains("declined");
    }

    @Test
    void aResendGetsItsAnswerThoughItsBalancesWouldNoLongerFit() {
        assertThat(settle("once", 1_000).code()).isEqualTo(200);

        setRules(50);

        assertThat(settle("once", 1_000).body()).contains("\"duplicate\":true");
    }

    private void setRules(int count) {
        var admin = client().admin();
        for (int i = 0; i < count; i++) admin.setRule(Rule.onPrefix("rule" + i, "s", 1, "Sold"));
    }

    /** On busy cores it may run out of time, or find the last one's memory still in use. */
    private NodeHttp.Answer settle(String key, int events) {
        String body = IntStream.range(0, events)
                .mapToObj(event -> IntStream.range(0, Limits.TAGS_PER_EVENT)
                        .mapToObj(tag -> "\"s" + (event * Limits.TAGS_PER_EVENT + tag) + "\"")
                        .collect(joining(",", "{\"type\":\"Sold\",\"tags\":[", "]}")))
                .collect(joining(",", "{\"key\":\"" + key + "\",\"events\":[", "]}"));
        var last = new AtomicReference<NodeHttp.Answer>();
        await("a final answer", () -> {
            try {
                last.set(cluster.leader().http().post("/v1/append?timeoutMillis=50000", body));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            assertThat(Objects.requireNonNull(last.get()).body()).doesNotContain("-Xmx");
            return last.get().code() < 429;
        });
        return Objects.requireNonNull(last.get());
    }
}
