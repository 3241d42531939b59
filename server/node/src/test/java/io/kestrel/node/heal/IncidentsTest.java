package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IncidentsTest {
    @Test
    void aSecondRepairIsReportedButARetryIsNot() {
        var incidents = new Incidents();

        for (int i = 0; i < 2; i++) {
            incidents.report("No copy yet.");
            incidents.reportEachTime("Repaired.");
        }

        assertThat(incidents.reports()).containsExactly("No copy yet.", "Repaired.", "Repaired.");
    }
}
