package io.kestrel.lab.bench.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.lab.bench.report.Report;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CrowdsTest {
    @Test
    void theFirstCrowdIsOnNeitherSide() {
        var report = new Report("onsale", 1).audited(List.of());

        Crowds.reportRows(
                report,
                Stream.of(900.0, 10.0, 50.0, 30.0, 70.0, Double.POSITIVE_INFINITY)
                        .map(worst -> Map.of("worst", worst))
                        .toList());

        JsonNode json = report.toJson();
        assertThat(json.get("crowds").fieldNames()).toIterable().containsExactly("first", "2b", "3a", "4b", "5a", "6b");
        assertThat(json.at("/crowds/first/worst").asDouble()).isEqualTo(900);
        assertThat(json.at("/sides/a/worst").asDouble()).isEqualTo(60);
        assertThat(json.at("/sides/b/worst").asDouble()).isEqualTo(30);
    }
}
