package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EnvironmentCheckTest {
    private final StringWriter said = new StringWriter();

    @Test
    void aMisspeltVariableStopsTheCommandAndNamesTheRightOne() {
        Map.of(
                        "KESTREL_CONECT", "KESTREL_CONNECT",
                        "KESTREL_VOTER", "KESTREL_VOTERS",
                        "KESTREL_SEALDIR", "KESTREL_SEAL_DIR",
                        "KESTREL_CLUSTRE", "KESTREL_CLUSTER")
                .forEach((wrong, right) -> {
                    assertThat(passes(wrong)).isFalse();
                    assertThat(said.toString()).contains(wrong + " is not a setting. Did you mean " + right + "?");
                });
    }

    @Test
    void anUnrelatedOneOnlyGetsAWarning() {
        assertThat(passes("KESTREL_BOX_OFFICE")).isTrue();
        assertThat(said.toString()).contains("warning: KESTREL_BOX_OFFICE");
    }

    @Test
    void settingsAndWhatKubernetesAddsPassInSilence() {
        assertThat(passes("PATH", "KESTREL_CA", "KESTREL_CONFIG", "KESTREL_ADVERTISE_PEER", "KESTREL_SEGMENT_MIB"))
                .isTrue();
        assertThat(passes("KESTREL_SERVICE_HOST", "KESTREL_PORT", "KESTREL_PEERS_PORT_50053_TCP_ADDR"))
                .isTrue();
        assertThat(said.toString()).isEmpty();
    }

    private boolean passes(String... variables) {
        return EnvironmentCheck.passes(List.of(variables), new PrintWriter(said));
    }
}
