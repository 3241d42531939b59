package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp.Answer;
import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Limits, rules and {@code abandon}, through every protocol and the command line. */
class RulesTest extends RealProcessTest {
    private static final String SALE = "{'type':'SeatSold','tags':['seat:A1']}";

    @Test
    void aRuleBindsEveryProtocolOnEveryNode() {
        start(options(3).replicas(1));
        LocalNode replica = cluster.replicas().getFirst();
        expect(200, replica, "PUT /v1/rules/one-a-seat", "{'tagPrefix':'seat:','taken':['SeatSold'],'atMost':1}");
        committed(client().append(Append.of(Event.of("SeatSold", "seat:A1"))));

        for (LocalNode node : cluster.nodes()) {
            assertThat(at(node).settle(Append.of(Event.of("SeatSold", "seat:A1"))))
                    .isInstanceOfSatisfying(
                            Declined.class,
                            declined -> assertThat(declined.reason())
                                    .isEqualTo(new BrokenRule("one-a-seat", "seat:A1", 1, 1)));
            for (String route : List.of("POST /v1/append", "POST /dcb/append"))
                assertHas(
                        expect(412, node, route, "{'events':[" + SALE + "]}"),
                        "{'error':'declined','rule':'one-a-seat','tag':'seat:A1','balance':1,'atMost':1,'position':1}");
            JsonNode group = expect(
                    412,
                    node,
                    "POST /v1/group",
                    "{'members':[{'events':[" + SALE + "]},{'events':[{'type':'Next'}]}]}");
            assertHas(group.at("/results/0"), "{'rule':'one-a-seat'}");
            assertHas(group.at("/results/1"), "{'error':'conflict','member':0}");

            Status inUmaDb = sellInUmaDbsProtocol(node);
            assertThat(inUmaDb.getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
            assertThat(inUmaDb.getDescription()).contains("declined", "one-a-seat");
            assertHas(
                    expect(200, node, "GET /v1/rules", "").at("/rules/0"),
                    "{'name':'one-a-seat','tagPrefix':'seat:','taken':['SeatSold'],'returned':[],'atMost':1}");
        }
        assertThat(logOfEveryNode()).hasSize(1);

        expect(200, replica, "DELETE /v1/rules/one-a-seat", "");
        expect(404, cluster.followers().getFirst(), "GET /v1/rules/one-a-seat", "");
        assertThat(sellInUmaDbsProtocol(replica).isOk()).isTrue();
    }

    @Test
    void overHttpALimitDeclinesAndClosesTheKeyAndAbandonSettlesOne() {
        start(1);
        LocalNode node = cluster.leader();
        String limit =
                "'limits':[{'taken':{'items':[{'types':['SeatSold'],'tags':['seat:A1']}]},'returned':{'items':[{'types':['SeatRefunded'],'tags':['seat:A1']}]},'atMost':1}]";
        String order = "{'key':'%s','events':[" + SALE + "]," + limit + "}";
        expect(200, node, "POST /v1/append", order.formatted("ada"));
        assertHas(
                expect(412, node, "POST /v1/append", order.formatted("bo")),
                "{'error':'declined','limit':0,'tag':'seat:A1','balance':1,'atMost':1,'position':1}");
        expect(
                200,
                node,
                "POST /v1/append",
                "{'key':'refund','events':[{'type':'SeatRefunded','tags':['seat:A1']}]," + limit + "}");

        assertHas(
                expect(412, node, "POST /v1/append", order.formatted("bo")),
                "{'limit':0,'position':1,'duplicate':true}");
        assertHas(expect(200, node, "GET /v1/lookup?key=bo", "").get("declined"), "{'limit':0,'position':1}");
        assertHas(expect(412, node, "POST /v1/abandon", "{'key':'cy'}"), "{'error':'declined','abandoned':true}");
        assertHas(expect(412, node, "POST /v1/append", order.formatted("cy")), "{'abandoned':true,'duplicate':true}");
        assertHas(expect(200, node, "POST /v1/abandon", "{'key':'ada'}"), "{'first':1,'last':1}");
        assertHas(
                expect(422, node, "POST /v1/append", "{'key':'ada','events':[{'type':'Other'}]}"),
                "{'kind':'key_reused','earlier':{'first':1,'last':1,'cursor':1}}");

        JsonNode group = expect(
                412,
                node,
                "POST /v1/group",
                "{'members':[" + order.formatted("di") + "," + order.formatted("ed") + "]}");
        assertHas(group.at("/results/0"), "{'first':3}");
        assertHas(group.at("/results/1"), "{'error':'declined','limit':0}");
        assertThat(client().count(Query.ALL)).isEqualTo(3);
    }

    @Test
    void theGuidesRulesAreSetCheckedAndRemovedFromTheCommandLine() {
        start(1);
        var guide = new Guide("docs/modelling.md");
        committed(client().append(Append.of(IntStream.range(0, 7)
                .mapToObj(i -> Event.of("SeatSold", "fan:tout", "seat:B" + i))
                .toList())));
        committed(client().append(Append.of(Event.of("SeatRefunded", "fan:nobody"))));

        for (String rule : List.of("one-a-seat", "six-a-fan", "vip", "cards"))
            type(guide.take("kestrel rule set " + rule)).succeeded();
        assertThat(kestrel("rule", "list").succeeded().out()).containsPattern("six-a-fan +fan:\\* +6 ");
        assertThat(type(guide.take("kestrel rule check"))
                        .endedWith(ExitCode.FAILED)
                        .out()
                        .lines())
                .containsExactlyInAnyOrder(
                        "six-a-fan: fan:nobody has -1, which is below 0",
                        "six-a-fan: fan:tout has 7, which is above 6");
        kestrel("rule", "check", "one-a-seat").succeeded();
        kestrel("rule", "check", "misspelt").endedWith(ExitCode.INVALID);
        kestrel("rule", "check", "--tag", "fan:tout", "--taken", "SeatSold", "--at-most", "7")
                .succeeded();
        assertThat(guide.notTaken()).isEmpty();

        assertHas(
                kestrel("append", "SeatSold", "--tag", "fan:tout", "--json")
                        .endedWith(ExitCode.DECLINED)
                        .json(),
                "{'answer':'declined','rule':'six-a-fan','balance':7}");
        kestrel("rule", "remove", "six-a-fan").succeeded();
        assertThat(kestrel("rule", "remove", "six-a-fan").succeeded().out()).contains("no rule named");
        String within =
                "kestrel append SeatSold --tag fan:tout --json --limit type=SeatSold --at-most 100 --limit tag=fan:tout --at-most 8 --key ";
        type(within + "eighth").succeeded();
        assertHas(type(within + "ninth").endedWith(ExitCode.DECLINED).json(), "{'limit':1,'atMost':8}");

        kestrel("abandon", "eighth").endedWith(ExitCode.CONFLICT);
        kestrel("abandon", "lost").succeeded();
        kestrel("append", "Anything", "--key", "lost").endedWith(ExitCode.DECLINED);

        kestrel("rule", "remove", "six-a-fan", "--key", "deploy-8").succeeded();
        assertThat(kestrel("abandon", "deploy-8").succeeded().out())
                .contains("No append has committed", "This does not cancel a change of the rules");
    }

    @Test
    void aChangeOfRuleIsAppliedOnceAndNeverAcknowledgedWithoutBeingApplied() {
        start(1);
        LocalNode node = cluster.leader();
        String rule = "{'tag':'seat:A1','taken':['SeatSold'],'atMost':1}";
        expect(400, node, "POST /v1/abandon", "{'key':'\\u0000rule:deploy-7'}");

        expect(200, node, "PUT /v1/rules/a", rule, "Idempotency-Key", "deploy-7");
        expect(200, node, "PUT /v1/rules/b", rule, "Idempotency-Key", "deploy-7");
        assertThat(expect(200, node, "GET /v1/rules", "").findValuesAsText("name"))
                .containsExactly("a", "b");

        expect(200, node, "DELETE /v1/rules/a", "", "Idempotency-Key", "deploy-7");
        expect(200, node, "PUT /v1/rules/a", rule, "Idempotency-Key", "deploy-7");
        assertThat(expect(200, node, "GET /v1/rules", "").findValuesAsText("name"))
                .containsExactly("b");
    }

    @Test
    void aListOfMoreRulesThanFitInOneAnswerIsWhole() {
        start(1);
        String[] types =
                IntStream.range(0, 60).mapToObj(i -> i + "x".repeat(1000)).toArray(String[]::new);
        List<String> names =
                IntStream.range(100, 160).mapToObj(i -> "code-" + i).toList();
        var admin = client().admin();
        names.forEach(name -> admin.setRule(Rule.onTag(name, name, 1, types)));
        LocalNode node = cluster.leader();

        assertThat(expect(200, node, "GET /v1/rules", "").findValuesAsText("name"))
                .isEqualTo(names);
        JsonNode some = expect(200, node, "GET /v1/rules?after=code-100&limit=2", "");
        assertThat(some.findValuesAsText("name")).containsExactly("code-101", "code-102");
        assertHas(some, "{'truncated':true}");
        assertHas(expect(200, node, "GET /v1/rules/code-130", ""), "{'name':'code-130','tag':'code-130'}");
        expect(404, node, "GET /v1/rules/code-13", "");
        assertThat(kestrel("rule", "list", "--json").succeeded().jsonLines()).hasSameSizeAs(names);
    }

    private CommandRun type(String command) {
        String[] words = command.split(" +");
        return kestrel(Arrays.copyOfRange(words, 1, words.length));
    }

    private Status sellInUmaDbsProtocol(LocalNode node) {
        ManagedChannel channel = Grpc.newChannelBuilder(node.spec().grpc(), InsecureChannelCredentials.create())
                .build();
        closedAfterwards(channel::shutdownNow);
        var request = Uma.AppendRequest.newBuilder()
                .addEvents(Uma.Event.newBuilder().setEventType("SeatSold").addTags("seat:A1"))
                .build();
        Throwable failure = catchThrowable(() ->
                DCBGrpc.newBlockingStub(channel).withDeadlineAfter(PATIENCE).append(request));
        return failure == null ? Status.OK : Status.fromThrowable(failure);
    }

    /** Single quotes in {@code body} stand for double ones. It repeats only on "not now", which a busy machine may cause. */
    static JsonNode expect(int status, LocalNode node, String route, String body, String... headers) {
        String[] words = route.split(" ");
        var last = new AtomicReference<Answer>();
        await("an answer to " + route, () -> {
            try {
                Answer answer = node.http().send(words[0], words[1], body.replace('\'', '"'), headers);
                last.set(answer);
                return !Set.of(503, 504).contains(answer.code());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        Answer answer = Objects.requireNonNull(last.get());
        assertThat(answer.code())
                .as("%s at %s: %s", route, node.id(), answer.body())
                .isEqualTo(status);
        return answer.json();
    }

    static void assertHas(JsonNode actual, String fields) {
        assertThat(actual.properties())
                .containsAll(new Answer(0, fields.replace('\'', '"')).json().properties());
    }
}
