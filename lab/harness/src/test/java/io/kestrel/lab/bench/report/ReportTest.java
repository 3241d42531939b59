package io.kestrel.lab.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportTest {
    private final Report report = new Report("onsale", 7)
            .figure("committedPerSecond", 59_000.5)
            .figure("p99Ms", Map.of("hotSale", Double.POSITIVE_INFINITY))
            .target(Target.atLeast("rate", 59_000.5, 120_000));

    @Test
    void aMissedTargetIsShownButFailsNothing() {
        report.audited(List.of());

        assertThat(report.auditPassed()).isTrue();
        assertThat(report.toText()).contains("MISSED");
        assertThat(report.toJson().toString())
                .isEqualTo(
                        "{'scenario':'onsale','seed':7,'audit':'ok','committedPerSecond':59000.5,'p99Ms':{'hotSale':1.0E308},'missed':['rate'],'notes':[]}"
                                .replace('\'', '"'));
    }

    @Test
    void aFailedAuditLeavesNoFigures() {
        report.audited(List.of("a seat was sold twice")).audited(List.of());

        assertThat(report.auditPassed()).isFalse();
        assertThat(List.of(report.toText(), report.toJson().toString(), HtmlReport.render(report, Map.of())))
                .allSatisfy(shown -> assertThat(shown)
                        .contains("a seat was sold twice")
                        .doesNotContain("committedPerSecond", "MISSED"));
    }

    @Test
    void aNodeThatEndedByItselfComesFirstAndFailsTheRun() {
        report.audited(List.of()).lost(new LostNode("n1", 137, true, List.of("leading")));
        assertThat(report.auditPassed()).isTrue();

        report.lost(new LostNode("n2", 3, false, List.of("<out of memory>")));

        assertThat(report.auditPassed()).isFalse();
        assertThat(report.toText().strip())
                .startsWith("LOST: n2 ended by itself, with exit code 3")
                .contains("<out of memory>", "n1 was ended on purpose, with exit code 137");
        assertThat(report.toJson().toString()).startsWith("{\"lostUnasked\":[\"n2\"]");
        assertThat(report.toJson().at("/lostNodes/0/lastLines/0").asText()).isEqualTo("leading");
        assertThat(HtmlReport.render(report, Map.of())).containsSubsequence("&lt;out of memory&gt;", "<h1>", "leading");
    }

    @Test
    void aRunWithNoAuditDoesNotPass() {
        assertThat(report.auditPassed()).isFalse();
    }
}
