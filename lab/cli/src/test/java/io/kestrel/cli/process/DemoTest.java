package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;

class DemoTest extends RealProcessTest {
    @Test
    void theDemoKillsTheLeaderAndPassesItsAudit() {
        CommandRun demo = CommandRun.of("demo", "--rate", "200", "--seconds", "4", "--json")
                .succeeded();

        assertThat(demo.err())
                .contains("Killing the leader", "has caught up", "bo: declined, because rule 'one-holder-a-seat'");
        JsonNode result = demo.json();
        assertThat(result.path("audit").asText()).isEqualTo("ok");
        assertThat(result.path("events").asLong()).isPositive();
    }
}
