package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.lab.tools.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What can be said of the chart without running it. {@link HelmPodsTest} runs it. */
class HelmChartTest extends RealProcessTest {
    @BeforeAll
    static void needsTools() {
        Chart.skipUnlessThereAreTools();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                Chart.SECURE,
                "image=kestrel:1,insecure=true,zones=0,voters.count=1,voters.oneToAMachine=false,idle=true",
                Chart.SECURE
                        + ",replicas.count=2,tls.replicasSecretName=r,replicas.extraArgs={--fan-out=4},leaderZone=a,seal.hostPath=/run/kestrel"
                        + ",archive.url=s3://a/b?region=c,archive.secretName=keys,voters.storage.className=fast,podAnnotations.a=b"
                        + ",serviceAccount.annotations.role=r,extraEnv[0].name=A,extraEnv[0].value=b,imagePullSecrets[0].name=c"
                        + ",voters.nodeSelector.disk=nvme,voters.tolerations[0].operator=Exists"
            })
    void itPassesTheLinterAndTheSchemasOfTheOldestAndNewestKubernetes(String values) throws IOException {
        Programs.run(Guide.ROOT, "helm", "lint", "--strict", Chart.PATH, "--set", values);

        Chart chart = Chart.with(values);
        for (String version : List.of("1.30", "1.37"))
            assertThat(validate(chart.yaml(), version).lines())
                    .hasSameSizeAs(chart.resources())
                    .allMatch(line -> line.contains(" passed "));
    }

    @Test
    void theSchemasNoticeAMisspeltField() throws IOException {
        String misspelt = Chart.with(Chart.SECURE).yaml().replace("readinessProbe", "readynessProbe");

        assertThatThrownBy(() -> validate(misspelt, "1.37")).hasMessageContaining("readynessProbe");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "image= | Set image",
                "tls.secretName= | or insecure=true",
                "tokens.secretName= | or insecure=true",
                "replicas.count=1 | the voters' key",
                "replicas.count=1,tls.replicasSecretName=tickets-tls | the voters' key",
                "insecure=true | unused",
                "voters.count=2 | count",
                "voters.count=3,spares.count=1 | one zone",
                "voters.count=1,spares.count=1 | keeps its voter",
                "spares.newIds.other-voter-1=n6 | no pod",
                "spares.newIds.tickets-voter-1=a b | newIds",
                "voter.count=3 | voter",
                "archive.url=/backups | url"
            })
    void valuesThatWouldBeUnsafeOrIgnoredAreRefused(String value, String message) {
        assertThatThrownBy(() -> Chart.with(Chart.SECURE + "," + value))
                .hasMessageFindingMatch("(?s)Error: .*" + message);
    }

    @Test
    void votersAreSpreadAndEvictedOneAtATimeWithoutCountingReplicas() throws IOException {
        Chart chart = Chart.with(Chart.SECURE + ",replicas.count=2,tls.replicasSecretName=r");
        JsonNode voter = chart.spec("StatefulSet", "tickets-voter").path("template");
        JsonNode budget = chart.spec("PodDisruptionBudget", "tickets-voters");
        JsonNode spread = voter.at("/spec/topologySpreadConstraints/0");

        assertThat(List.of(
                        budget.at("/selector/matchLabels"),
                        spread.at("/labelSelector/matchLabels"),
                        voter.at("/spec/affinity").findValue("matchLabels"),
                        chart.spec("Service", "tickets-voters").path("selector")))
                .containsOnly(voter.at("/metadata/labels"))
                .doesNotContain(chart.spec("StatefulSet", "tickets-replica").at("/template/metadata/labels"));
        assertThat(chart.spec("StatefulSet", "tickets-voter").path("replicas").asInt())
                .as("five voters and a spare")
                .isEqualTo(6);
        assertThat(budget.path("maxUnavailable").asInt()).isOne();
        assertThat(spread.path("minDomains").asInt()).isEqualTo(3);
        assertThat(spread.path("whenUnsatisfiable").asText()).isEqualTo("DoNotSchedule");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "{} | idle=false | 5",
                "{} | spares=null | 5",
                "{} | spares.count=1 | 6",
                "{'kestrel/spares':'1'} | idle=false | 6"
            })
    void anUpgradeNeitherAddsNorDropsASpareUnasked(String annotations, String value, int pods) throws IOException {
        try (var kubernetes = new StandInKubernetes(annotations)) {
            Chart chart = Chart.with(Chart.SECURE + "," + value, kubernetes.upgradeOptions(dir));

            assertThat(chart.spec("StatefulSet", "tickets-voter")
                            .path("replicas")
                            .asInt())
                    .isEqualTo(pods);
            assertThat(chart.yaml()).contains("{kestrel/spares: \"%d\"}".formatted(pods - 5));
        }
    }

    private String validate(String yaml, String version) throws IOException {
        Files.writeString(dir.resolve("all.yaml"), yaml);
        return Programs.run(dir, "kubernetes-validate", "--strict", "-k", version, "all.yaml");
    }
}
