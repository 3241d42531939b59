package io.kestrel.lab.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.Main;
import io.kestrel.postgres.PostgresServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each scenario at a tiny scale, on real processes. What it measures is not judged here, only that it does. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class BenchCommandTest {
    @TempDir
    Path folder;

    @Test
    void onSaleRunsTheFloorTheCrowdAndTheAudit() throws IOException {
        JsonNode result = bench("onsale --scale 0.002 --warm-up 3 --seconds 4");

        assertThat(result.get("p99Ms").fieldNames())
                .toIterable()
                .containsExactly("hotSale", "hotRefusal", "bystander", "bystanderInRush");
        assertThat(result.get("allocatedBytesPerAppend"))
                .hasSize(5)
                .allSatisfy(bytes -> assertThat(bytes.asDouble()).isPositive());
        assertThat(result.get("hotSold").asInt())
                .as("the code's uses at this scale")
                .isEqualTo(20);
        assertThat(List.of("committedPerSecond", "subscriberLagP99Ms", "floorP99Ms", "logBytesPerEvent"))
                .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
        assertThat(result.has("leaderRssMiB")).isTrue();
        try (Stream<Path> reports = Files.list(folder.resolve("reports"))) {
            assertThat(reports.findAny().orElseThrow().resolve("index.html"))
                    .content()
                    .contains("<svg")
                    .doesNotContain("NaN");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aProfileAccountsForAllOfAnAppendsTime() throws IOException {
        JsonNode result = bench("onsale --profile --no-floor --scale 0.005 --warm-up 2 --seconds 4");

        JsonNode micros = result.get("microsPerAppend");
        double total = result.get("cpuMicrosPerAppend").get("all").asDouble();
        assertThat(micros.get("Total").get("all").asDouble()).isCloseTo(total, withinPercentage(0.1));
        assertThat(micros.get("Unmatched").get("all").asDouble())
                .as("the table of activities must follow the code")
                .isLessThan(total / 4);
        assertThat(micros.get("Replication").get("eachFollower").asDouble()).isPositive();
        assertThat(result.get("costsPerAppend")
                        .get("Context switches")
                        .get("leader")
                        .asDouble())
                .isPositive();
        JsonNode sent = result.get("networkPerAppend");
        if (!sent.get("Total").get("bytes").isNull())
            assertThat(sent.path("From clients to the leader").path("bytes").asDouble()
                            + sent.path("From clients to all followers")
                                    .path("bytes")
                                    .asDouble())
                    .as("an append's data alone")
                    .isGreaterThan(300);
    }

    @Test
    void eachCodeOfAMovingStormIsSoldOutExactly() throws IOException {
        JsonNode result = bench("storm-plain --moving --scale 0.002 --nodes 1 --warm-up 1 --seconds 4");

        assertThat(result.get("crowds").asInt()).isEqualTo(2);
        assertThat(result.get("sold").asInt()).isEqualTo(2);
        assertThat(result.get("refusalOverBystander").asDouble()).isPositive();
    }

    @Test
    void theStoresRulesAloneKeepTheOnSaleRight() throws IOException {
        Path calls = folder.resolve("calls");
        JsonNode result = bench(
                "onsale --rules --no-floor --servers 40 --nodes 1 --scale 0.002 --warm-up 1 --seconds 3 --crowds 2",
                "--before-crowd",
                "kill -0 $NODE_PIDS && echo $CROWD $SIDE >>'" + calls + "'");

        assertThat(result.get("checks").asText()).isEqualTo("rules");
        assertThat(Files.readAllLines(calls)).containsExactly("1 a", "2 b");
        assertThat(result.at("/crowds/2b/hotSold").asInt()).as("a new code").isEqualTo(20);
        assertThat(result.at("/crowds/first/worst")).isEqualTo(result.get("worstP99Ms"));
        assertThat(result.get("hotSold").asInt()).isEqualTo(20);
    }

    @Test
    void followUpsReleaseEveryUnpaidHoldAndNoneEarly() throws IOException {
        JsonNode result = bench("onsale --expiry --nodes 1 --scale 0.002 --warm-up 1 --seconds 3");

        assertThat(result.get("expiriesPerSecond").asDouble()).isPositive();
        assertThat(result.get("burstHolds").asInt()).isEqualTo(1000);
    }

    @Test
    void viewsEqualTheLogAfterAnInstanceIsKilled() throws IOException {
        PostgresServer.reasonToSkip().ifPresent(Assumptions::abort);
        JsonNode result = bench("views --nodes 1 --scale 0.002 --warm-up 1 --seconds 3");

        assertThat(List.of("eventsPerSecond", "lagP99Ms", "shareOfPlainWrites"))
                .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
    }

    @Test
    void spreadTriesTheRateItIsGiven() throws IOException {
        JsonNode result = bench("spread --scale 0.002 --nodes 1 --rate 200 --warm-up 1 --seconds 1");

        assertThat(result.has("p99Ms") && result.has("peers")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"overload", "overload --bare", "overload --unary", "overload --http"})
    void overloadKillsTheLeaderInMidRush(String scenario) throws IOException {
        JsonNode result = bench(scenario + " --scale 0.002 --rate 20 --warm-up 1 --seconds 1");

        assertThat(result.get("electionsAfterKill").asInt()).isPositive();
        assertThat(result.get("lostNodes")).singleElement().satisfies(leader -> {
            assertThat(leader.get("exitCode").asInt()).isEqualTo(128 + 9);
            assertThat(leader.get("asked").asBoolean()).isTrue();
            assertThat(leader.get("lastLines")).isNotEmpty();
        });
        assertThat(result.has("shareOfPeak") && result.has("recoverySeconds")).isTrue();
    }

    @Test
    void aSecureRunPassesItsAudit() throws IOException {
        JsonNode result = bench("onsale --secure --no-floor --nodes 1 --scale 0.002 --warm-up 1 --seconds 2");

        assertThat(result.get("committedPerSecond").asDouble()).isPositive();
        assertThat(result.get("subscriberLagP99Ms").asDouble()).isPositive();
    }

    @Test
    void failoverMeasuresThePauseThatAFrozenLeaderCauses() throws IOException {
        JsonNode result = bench("failover --scale 0.002 --warm-up 1 --faults pause --times 1");

        assertThat(result.get("longestGapMs").get("pause").asDouble())
                .as("no election can begin sooner than this")
                .isGreaterThan(100);
        assertThat(result.get("slowSeconds").isNumber()).isTrue();
    }

    @Test
    void historySellsOnALogThatWasWrittenBeforehand() throws IOException {
        JsonNode result =
                bench("history --scale 0.002 --nodes 1 --events 20000 --memory-mib 512 --warm-up 1 --seconds 1");

        assertThat(result.get("events").asLong()).isBetween(20_000L, 21_000L);
        assertThat(List.of("slowdown", "restartSeconds", "indexBytesPerEvent"))
                .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
        assertThat(result.get("notes").toString()).contains("--cgroup");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theAgedModelIsReadFromTheDiskAndSurvivesAKill() throws IOException {
        JsonNode result =
                bench("history --aged --scale 0.002 --warm-up 1 --seconds 7 --history " + folder.resolve("history"));

        assertThat(result.get("events").asLong()).isEqualTo(1_000_000);
        assertThat(result.get("hotSold").asInt()).isEqualTo(20);
        assertThat(List.of("coldP99Ms", "worstP99Ms", "votesSeconds", "restartSeconds", "scanEventsPerSecond"))
                .allSatisfy(field ->
                        assertThat(result.get(field).asDouble()).as(field).isPositive());
        assertThat(result.get("firstSecond").get("p99Ms").asDouble()).isPositive();
        assertThat(result.get("diskReadBytesPerAppend")).hasSize(3);
        assertThat(result.get("fileReadsPerAppend")).hasSize(3);
        assertThat(result.has("diskReadsPerAppend") && result.has("slowdown")).isTrue();
    }

    @Test
    void recoveryTimesEachAuditAndARestore() throws IOException {
        JsonNode result = benchWithoutLoad("recovery --scale 0.0002");

        assertThat(result.get("events").asLong()).isGreaterThanOrEqualTo(20_000);
        assertThat(List.of("upgradeAuditSeconds", "disputedAuditSeconds", "resumedAuditSeconds", "restoreSeconds"))
                .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
    }

    @Test
    void catchUpReadsFromTheReturningVoterThroughout() throws IOException {
        JsonNode result = bench("catchup --scale 0.002 --warm-up 1 --seconds 1");

        assertThat(result.get("behind").asLong()).isGreaterThan(40_000);
        assertThat(result.get("readsOfReturningNode"))
                .allSatisfy(reads -> assertThat(reads.asLong()).isPositive());
        assertThat(List.of("catchUpEventsPerSecond", "slowdown", "longestGapMs"))
                .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
    }

    @ParameterizedTest
    @ValueSource(strings = {"storm", "storm --rules", "storm --stock", "storm-plain", "storm-plain --naive"})
    void aStormSellsExactlyTheCodesUses(String scenario) throws IOException {
        JsonNode result = bench(scenario + " --scale 0.002 --nodes 1 --warm-up 1");

        assertThat(result.get("sold").asInt()).isEqualTo(20);
        assertThat(List.of("allAnsweredSeconds", "attemptsPerSale"))
                .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
    }

    @Test
    void usesThatComeBackAreCounted() throws IOException {
        JsonNode result = bench("storm --returns 2000 --scale 0.002 --nodes 1 --warm-up 1");

        assertThat(result.get("returned").asInt()).isPositive();
        assertThat(result.get("sold").asInt())
                .isBetween(20, 20 + result.get("returned").asInt());
    }

    @Test
    void aFleetHealsToOneHashAfterItsFaults() throws IOException {
        JsonNode result = bench("fleet --nodes 12 --scale 0.05 --warm-up 1 --seconds 2");

        assertThat(List.of("slowdown", "replicaLagP99Ms", "killed", "cutOff"))
                .allSatisfy(field -> assertThat(result.get(field).asDouble()).isPositive());
        assertThat(result.has("leaderEgressRatio")).isTrue();
    }

    private JsonNode bench(String words, String... more) throws IOException {
        JsonNode result = benchWithoutLoad(words, more);
        assertThat(result.get("unanswered").asInt()).as("%s", result).isZero();
        return result;
    }

    private JsonNode benchWithoutLoad(String words, String... more) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(("bench " + words + " --json").split(" ")));
        arguments.addAll(List.of(more));
        arguments.addAll(List.of(
                "--dir",
                folder.resolve("data").toString(),
                "--reports",
                folder.resolve("reports").toString()));
        var out = new StringWriter();
        var err = new StringWriter();
        int exitCode = Main.run(new PrintWriter(out), new PrintWriter(err), arguments.toArray(String[]::new));

        assertThat(exitCode).as("%s%s", err, out).isZero();
        assertThat(folder.resolve("data")).isEmptyDirectory();
        JsonNode result = new ObjectMapper().readTree(out.toString());
        assertThat(result.get("scenario").asText()).isEqualTo(arguments.get(1));
        assertThat(result.get("audit").asText()).isEqualTo("ok");
        assertThat(result.get("seed").isIntegralNumber()).isTrue();
        return result;
    }
}
