package io.kestrel.cli.process;

import static io.kestrel.cli.process.RulesTest.assertHas;
import static io.kestrel.cli.process.RulesTest.expect;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Amounts, deadlines and whole appends, through HTTP and the command line, and through a restore and an import. */
class AmountsTest extends RealProcessTest {
    private static final Rule CARDS = Rule.onPrefix("cards", "card:", Limit.UNBOUNDED, "Loaded")
            .less("Charged")
            .summing();
    private static final String OF_CARD = "{'items':[{'tags':['card:9']}]}";

    @Test
    void noNodeLetsACardBeOverdrawnAndExplainSaysWhy() {
        start(options(3).replicas(1));
        client().admin().setRule(CARDS);
        committed(client().append(Append.of(event("Loaded", 110))));

        long balance = 110;
        for (LocalNode node : cluster.nodes()) {
            expect(200, node, "POST /v1/append", charge("{'card:9':25}", ",'notAfter':'2999-01-01T01:00:00+01:00'"));
            balance -= 25;
            String tooMuch = charge("{'card:9':" + (balance + 1) + "}", "");
            JsonNode declined = expect(412, node, "POST /v1/append", tooMuch);
            assertHas(declined, "{'rule':'cards','tag':'card:9','balance':" + balance + "}");
            assertThat(declined.has("atMost")).isFalse();
            assertHas(
                    explain(node, tooMuch).at("/balances/0"),
                    "{'holds':false,'balance':%d,'change':%d}".formatted(balance, -balance - 1));

            assertHas(expect(412, node, "POST /v1/append", charge("{}", "")), "{'rule':'cards','missingAmount':true}");
            assertHas(explain(node, charge("{}", "")).at("/balances/0"), "{'holds':false,'missingAmount':true}");

            String late = charge("{'card:9':1}", ",'key':'late','notAfter':'1970-01-01T00:00:00Z'");
            assertHas(explain(node, late).get("deadline"), "{'holds':false}");
            assertHas(expect(412, node, "POST /v1/append", late), "{'notAfter':'1970-01-01T00:00:00.000Z'}");
            assertHas(
                    expect(412, node, "POST /v1/append", charge("{'card:9':1}", ",'key':'late'")),
                    "{'duplicate':true}");
            assertHas(
                    expect(200, node, "POST /v1/sum", "{'query':" + OF_CARD + ",'after':1}"),
                    "{'sum':" + (110 - balance) + "}");
        }
        assertThat(logOfEveryNode()).hasSize(5);
    }

    @Test
    void badInputNamesItsFieldAndChangesNothing() {
        start(1);
        LocalNode node = cluster.leader();
        String limit = ",'limits':[{'sum':true,'atMost':5,'taken':%s}]";
        Map.of(
                        charge("{'card:9':-1}", ""), "events[0].amounts",
                        charge("{'card:9':2.5}", ""), "events[0].amounts",
                        charge("{'card:9':'25'}", ""), "events[0].amounts",
                        charge("{'card:9':9007199254740992}", ""), "events[0].amounts",
                        charge("{'card:8':1}", ""), "events[0].amounts",
                        charge("{}", limit.formatted(OF_CARD)), "limits[0].sum",
                        charge("{'card:9':1}", limit.formatted("{'items':[{'types':['Charged']}]}")), "limits[0].taken",
                        charge("{}", ",'notAfter':'2027-01-04T18:00:00'"), "notAfter",
                        charge("{}", ",'notAfter':'1969-01-04T18:00:00Z'"), "notAfter",
                        charge("{}", ",'notAfter':1800000000"), "notAfter")
                .forEach((append, field) -> assertThat(expect(400, node, "POST /v1/append", append)
                                .get("field")
                                .asText())
                        .as(append)
                        .startsWith(field));
        assertThat(expect(400, node, "POST /v1/append", charge("{'card:9':2.5}", ""))
                        .get("message")
                        .asText())
                .contains("from 0 to " + Amounts.MOST, "cents");
        assertHas(expect(400, node, "POST /v1/sum", "{'query':{'items':[{'tags':['a','b']}]}}"), "{'field':'query'}");
        assertThat(logOfEveryNode()).isEmpty();

        expect(200, node, "POST /v1/append", charge("{'card:9':1}", ",'key':'once'"));
        assertHas(
                expect(
                        200,
                        node,
                        "POST /v1/append",
                        charge("{'card:9':1}", ",'key':'once','notAfter':'1970-01-01T00:00:00Z'")),
                "{'duplicate':true}");
        assertHas(
                expect(422, node, "POST /v1/append", charge("{'card:9':2}", ",'key':'once'")), "{'kind':'key_reused'}");
    }

    @Test
    void aBalanceBeyondSixtyFourBitsStaysExactThroughAFront() {
        start(3);
        KestrelClient client = client();
        client.admin().setRule(CARDS);
        LocalNode front = cluster.followers().getFirst();
        committed(at(front).settle(Append.of(Collections.nCopies(5000, event("Loaded", Amounts.MOST)))));

        BigInteger loaded = BigInteger.valueOf(Amounts.MOST).multiply(BigInteger.valueOf(5000));
        assertThat(client.sum(Query.tagged("card:9"))).isEqualTo(loaded);
        assertThat(expect(200, front, "POST /v1/sum", "{'query':" + OF_CARD + "}")
                        .get("sum")
                        .bigIntegerValue())
                .isEqualTo(loaded);
        for (int i = 0; i < 50; i++)
            committed(at(front).settle(Append.of(Collections.nCopies(100, event("Charged", Amounts.MOST)))));
        assertIsEmpty(client);
    }

    @Test
    void decisionsInOneGroupSeeEachOthersAmountsAndHaveDeadlines() {
        start(1);
        KestrelClient client = client();
        Fact<BigInteger> charged = Fact.sum(Query.typeAndTags("Charged", "card:9"));
        Decision<String> charge = Decision.given(charged)
                .then(facts -> facts.get(charged).longValue() < 70
                        ? Verdict.append(event("Charged", 7))
                        : Verdict.no("enough"));

        assertThat(client.decide(charge.notAfter(Instant.EPOCH).whenDeclined(Declined::explanation)))
                .isInstanceOfSatisfying(
                        Outcome.Declined.class,
                        late -> assertThat(late.reason().toString()).contains("deadline"));
        Stream.generate(() -> client.async().decide(charge)).limit(30).toList().forEach(CompletableFuture::join);

        assertThat(client.sum(Query.tagged("card:9"))).isEqualTo(70);
    }

    @Test
    void theCommandLineAppendsSumsAndNamesEventsWithoutAnAmount() {
        start(1);
        kestrel("append", "Loaded", "--tag", "card:9", "--amount", "card:9=50").succeeded();
        kestrel("append", "Charged", "--tag", "card:9").succeeded();
        kestrel("append", "Charged", "--tag", "card:9", "--amount", "card:9=0").succeeded();
        kestrel("append", "Charged", "--tag", "card:a=b", "--amount", "card:a=b=3")
                .succeeded();
        kestrel("rule set cards --tag-prefix card: --sum --taken Loaded --returned Charged".split(" "))
                .succeeded();

        assertThat(client().admin().rules()).containsExactly(CARDS);
        assertThat(kestrel("rule", "check").endedWith(ExitCode.FAILED).out().lines())
                .containsExactly(
                        "cards: card:9 has 50; no amount at position 2", "cards: card:a=b has -3, which is below 0");
        kestrel("append Charged --tag card:9 --amount card:9=51".split(" ")).endedWith(ExitCode.DECLINED);
        kestrel("append Charged --tag card:9 --amount card:9=2.5".split(" ")).endedWith(ExitCode.INVALID);
        kestrel("append Paid --not-after 2020-01-01T00:00:00Z".split(" ")).endedWith(ExitCode.DECLINED);
        kestrel("append Sold --tag floor --amount floor=3 --limit tag=floor --at-most 2 --sum".split(" "))
                .endedWith(ExitCode.DECLINED);
        assertThat(kestrel("read", "--sum", "--tag", "card:9").succeeded().out().strip())
                .isEqualTo("50");
        assertThat(kestrel("read", "--limit", "1").succeeded().out()).contains("[card:9=50]");
        assertHas(
                kestrel("read --newest --tag card:9 --json".split(" "))
                        .succeeded()
                        .json(),
                "{'position':3,'type':'Charged'}");
        assertThat(kestrel("read --newest --tag card:1".split(" ")).succeeded().out())
                .isEmpty();
        kestrel("read --newest --sum --tag card:9".split(" ")).endedWith(ExitCode.INVALID);
    }

    @Test
    void httpAndTheCommandLineMarkTheLastMatchOfAnAppendOnRequest() {
        start(1);
        committed(client().append(Append.of(event("Loaded", 2), event("Charged", 1), Event.of("Other"))));
        String read = "{'query':" + OF_CARD + ",'wholeAppends':%s}";

        assertThat(expect(200, cluster.leader(), "POST /v1/read", read.formatted(true))
                        .findValuesAsText("lastOfAppend"))
                .containsExactly("false", "true");
        assertThat(expect(200, cluster.leader(), "POST /v1/read", read.formatted(false))
                        .findValues("lastOfAppend"))
                .isEmpty();
        assertThat(kestrel("read", "--whole-appends", "--json").succeeded().jsonLines())
                .map(event -> event.get("lastOfAppend").asBoolean())
                .containsExactly(false, false, true);
    }

    @Test
    void aBackupAndAnExportCarryAmounts() throws IOException {
        start(1);
        client().admin().setRule(CARDS);
        committed(client().append(
                        Append.of(event("Loaded", Amounts.MOST), event("Charged", 0), event("Charged", Amounts.MOST))));
        List<StoredEvent> log = logOfEveryNode();
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        Path export = Files.writeString(
                dir.resolve("export"), kestrel("read", "--export").succeeded().out());

        startFrom("restore", backup);
        assertThat(logOfEveryNode()).isEqualTo(log);
        assertIsEmpty(client());

        startFrom("import", export.toString());
        assertThat(logOfEveryNode()).isEqualTo(log);
        assertThat(client().sum(Query.tagged("card:9"))).isEqualTo(2 * Amounts.MOST);
    }

    private void startFrom(String command, String source) {
        cluster.killAllAndLoseSeals();
        Path folder = dir.resolve(command);
        CommandRun.of(command, source, "--dir", folder.toString(), "--base-port", "0")
                .succeeded();
        start(ClusterOptions.in(folder).light());
    }

    private static void assertIsEmpty(KestrelClient client) {
        assertThat(client.append(Append.of(event("Charged", 1))))
                .isInstanceOfSatisfying(
                        Declined.class,
                        declined -> assertThat(declined.reason())
                                .isEqualTo(new BrokenRule("cards", "card:9", 0, Limit.UNBOUNDED)));
    }

    private static JsonNode explain(LocalNode node, String append) {
        JsonNode explanation = expect(200, node, "POST /v1/explain", append);
        assertHas(explanation, "{'wouldBe':'declined'}");
        return explanation;
    }

    private static String charge(String amounts, String more) {
        return "{'events':[{'type':'Charged','tags':['card:9'],'amounts':%s}]%s}".formatted(amounts, more);
    }

    private static Event event(String type, long amount) {
        return Event.of(type, "card:9").withAmount("card:9", amount);
    }
}
