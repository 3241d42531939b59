package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.tools.Programs;
import org.junit.jupiter.api.Test;

class AlertsTest {
    @Test
    void noStaleNodeSilencesOne() {
        try {
            Programs.run(Guide.ROOT, "sh", "-c", "command -v promtool");
        } catch (Programs.Failure _) {
            Skips.HERE.because("The alerts were not tested, which needs Prometheus's 'promtool' on the PATH.");
        }

        assertThat(Programs.run(Guide.ROOT, "promtool", "test", "rules", "deploy/alerts-test.yml"))
                .contains("SUCCESS");
    }
}
