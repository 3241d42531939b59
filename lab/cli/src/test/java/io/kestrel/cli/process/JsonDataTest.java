package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.model.Consistency;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An event's data stays text, so an append has the same limits however many JSON values that text holds. */
class JsonDataTest extends RealProcessTest {
    private static final int EVENTS = 8;

    @Test
    void eightMegabytesOfShortValuesCommitOnANodeWith512MiBOfHeap() {
        start(options(1).customise(spec -> spec.plusJvmFlags("-Xmx512m", "-XX:+ExitOnOutOfMemoryError")));
        LocalNode node = cluster.leader();
        Selection latest = Selection.events(Query.ALL).backwards().limit(1);

        for (String value : List.of("0", "{}", "{\"\":{\"\":{\"\":0}}}")) {
            String data = listOf(1_000_000 / (value.length() + 1), value);
            String events = listOf(EVENTS, "{\"type\":\"A\",\"data\":" + data + "}");

            String body = "{\"key\":\"of " + value.length() + "\",\"events\":" + events + "}";
            await("an append of " + value + " to commit", () -> commits(node, body));

            var stored =
                    at(node).read(latest, Consistency.FRESH).first().events().getFirst();
            assertThat(stored.event().data().asText().equals(data))
                    .as("it is stored as it was sent")
                    .isTrue();
        }
    }

    /** On busy cores it may run out of time, or find the last one's memory still in use. */
    private static boolean commits(LocalNode node, String body) {
        try {
            NodeHttp.Answer answer = node.http().post("/v1/append?timeoutMillis=50000", body);
            assertThat(answer.body()).doesNotContain("-Xmx", "invalid");
            return answer.code() == 200;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String listOf(int count, String value) {
        return "[" + String.join(",", Collections.nCopies(count, value)) + "]";
    }
}
