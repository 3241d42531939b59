package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Limits;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Appends over HTTP, and the answers to requests that are wrong. */
class HttpAppendTest extends HttpAppendFixture {
    @Test
    void aSeatIsSoldOnce() {
        assertThat(append(SALE).json()).isEqualTo(json("{'first':1,'last':1,'cursor':1,'duplicate':false}"));
        assertThat(append(SALE).json()).isEqualTo(json("{'first':1,'last':1,'cursor':1,'duplicate':true}"));

        Answer rival = append(SALE.replace("'order-17'", "'order-18','wantsMissed':true"));
        assertThat(rival.status()).isEqualTo(409);
        assertThat(rival.json().get("clause").asInt(-1)).isZero();
        assertThat(rival.json().get("position").asInt()).isEqualTo(1);
        assertThat(rival.json().at("/missed/events/0/data").asText()).isEqualTo("…");

        assertThat(append(SALE.replace("…", "other")).status()).isEqualTo(422);
        assertThat(append(SALE.replace("17", "19").replace("'after':0", "'after':99"))
                        .status())
                .isEqualTo(422);
    }

    @Test
    void dataMayBeAnObjectOrAList() {
        String data = "{'price':80.10,'id':123456789012345678901234567890,'to':['é\\n',null,true,{}],'a':1e400}";
        assertThat(append(SALE.replace("'…'", data.replace(",", " ,\n ").replace("é", "\\u00e9")))
                        .status())
                .isEqualTo(200);
        assertThat(append(SALE.replace("'…'", data)).json().get("duplicate").asBoolean())
                .isTrue();

        Answer rival = append(SALE.replace("'order-17'", "'order-18','wantsMissed':true"));
        assertThat(rival.json().at("/missed/events/0/data").asText()).isEqualTo(data.replace('\'', '"'));
        assertThat(append("{'events':[{'data':[],'type':'A'}]}").status()).isEqualTo(200);
    }

    @Test
    void structuredDataIsReadAsStrictlyAsTheRest() {
        for (String bad : new String[] {"{'a':1,'a':2}", "{'\\udc00':1}", "['\\udc00']", "[1,]", "[[1]"})
            assertThat(append(SALE.replace("'…'", bad)).status()).as(bad).isEqualTo(400);
        String tooLong = "[" + "'xxxxxxxxxxxxx',".repeat(Limits.DATA_BYTES / 16) + "1]";
        String tooDeep = "[".repeat(100_000) + "]".repeat(100_000);
        for (String large : new String[] {tooLong, tooDeep})
            assertThat(append(SALE.replace("'…'", large)).status()).isEqualTo(413);
    }

    @Test
    void anUnknownAnswerReturnsTheKeyThatWasMade() {
        store.forcedAnswer = new AppendResult.Unknown("the leader changed");
        Answer answer = append("{'events':[{'type':'A'}]}");
        assertThat(answer.status()).isEqualTo(504);
        assertThat(UUID.fromString(answer.json().get("key").asText()).version()).isEqualTo(7);
    }

    @Test
    void aNodeThatIsNotReadyAnswers503ToAllButStatus() {
        store.ready = false;
        for (Answer answer : List.of(
                append(SALE),
                post("/v1/read", "{}"),
                post("/v1/count", "{}"),
                get("/v1/subscribe"),
                get("/v1/lookup?key=k"))) {
            assertThat(answer.status()).isEqualTo(503);
            assertThat(answer.response().headers().firstValue("Retry-After")).contains("2");
        }
        JsonNode status = get("/v1/status").json();
        assertThat(status.get("role").asText()).isEqualTo("leader");
        assertThat(status.get("ready").asBoolean(true)).isFalse();
        assertThat(status.at("/details/disks/0/used").asDouble()).isEqualTo(0.5);
    }

    @Test
    void malformedBodiesNameTheirFieldAndChangeNothing() {
        String event = "{'events':[{'type':'A'}],";
        assertMalformed("body", "", "[]", "null", "{", SALE + " x", SALE + "{}", "[".repeat(100_000));
        assertMalformed("conditon", event + "'conditon':[]}", event + "'conditon':null}");
        assertMalformed("key", event + "'key':'a','key':'b'}", event + "'key':7}", event + "'key':''}");
        assertMalformed("condition", event + "'condition':{'query':{}}}");
        assertMalformed("condition[0]", event + "'condition':[{'after':1}]}", event + "'condition':[null]}");
        assertMalformed("condition[0].query.items[0].tag", SALE.replace("'types':[],'tags'", "'tag'"));
        for (String number : List.of("-1", "1.5", "1e3", "'1'", "9223372036854775808", "true")) {
            assertMalformed("condition[0].after", SALE.replace("'after':0", "'after':" + number));
        }
        assertMalformed("events", "{}", "{'events':[]}");
        assertMalformed("events[0].type", "{'events':[{}]}");
        assertMalformed(
                "events[0].tags[1]",
                "{'events':[{'type':'A','tags':['a','']}]}",
                "{'events':[{'type':'A','tags':['a','\\ud800']}]}");
        assertMalformed(
                "events[0].data", "{'events':[{'type':'A','data':80}]}", "{'events':[{'type':'A','data':'\\udc00'}]}");
        assertMalformed(
                "events[0].dataBase64",
                "{'events':[{'type':'A','dataBase64':'!'}]}",
                "{'events':[{'type':'A','data':'','dataBase64':''}]}");
        assertMalformed("events[0].id", "{'events':[{'type':'A','id':'1-1-1-1-1'}]}");
        byte[] overlong = "{\"events\":[{\"type\":\"\u00c0\u00af\"}]}".getBytes(StandardCharsets.ISO_8859_1);
        assertThat(post("/v1/append", overlong).json().get("message").asText()).contains("UTF-8");
        assertThat(store.events()).isEmpty();
    }

    @Test
    void whatIsOverALimitGets413AndTheConnectionCarriesOn() {
        for (int bytes : new int[] {Limits.DATA_BYTES + 1, 3 << 20, 40 << 20})
            assertThat(append(withData(bytes)).status()).isEqualTo(413);
        assertThat(append("{'events':[" + "{'type':'A'},".repeat(Limits.EVENTS_PER_APPEND) + "{'type':'A'}]}")
                        .status())
                .isEqualTo(413);
        assertThat(append(withData(Limits.DATA_BYTES)).status()).isEqualTo(200);
    }

    @Test
    void aGroupAnswersEachMemberAndAKeyCanBeLookedUp() {
        Answer answer = post(
                "/v1/group",
                "{'shared':[{'query':{}}],'members':[" + SALE + "," + SALE.replace("17", "18")
                        + ",{'events':[{'type':'A'}]}]}");
        assertThat(answer.status()).isEqualTo(409);
        assertThat(answer.json().at("/results/0/first").asInt()).isEqualTo(1);
        assertThat(answer.json().at("/results/2/member").asInt()).isEqualTo(1);
        assertThat(get("/v1/lookup?key=order-17").json())
                .isEqualTo(json("{'committed':true,'first':1,'last':1,'lastCursor':1,'head':1,'cursor':1}"));
        assertThat(get("/v1/lookup?key=order-18&consistency=any").json())
                .isEqualTo(json("{'committed':false,'head':1,'cursor':1}"));
    }

    @Test
    void aPinOnAnotherHistoryIs422() {
        Answer answer = send(request("/v1/append")
                .header("Kestrel-History", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString("{}")));
        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.response().headers().firstValue("Kestrel-History")).contains(store.history.toString());
    }

    @Test
    void butANodeWithNoLeaderOnlyRefusesOneThatMayBeLaterThanItsOwn() {
        store.hasLeader = false;

        Answer answer = send(request("/v1/append")
                .header("Kestrel-History", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString("{}")));

        assertThat(answer.status()).isEqualTo(503);
    }

    @Test
    void soDoesOneThatHasJustWokenAndStillBelievesInItsLeader() {
        store.hasJustWoken = true;

        Answer answer = send(request("/v1/append")
                .header("Kestrel-History", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString("{}")));

        assertThat(answer.status()).isEqualTo(503);
    }

    @Test
    void wrongRoutesMethodsAndParametersAreExplainedInJson() {
        assertThat(get("/v2/append").status()).isEqualTo(404);
        assertThat(get("/v1/append").response().headers().firstValue("Allow")).contains("POST");
        assertThat(get("/v1/subscribe?afer=3").json().get("field").asText()).isEqualTo("afer");
        assertThat(get("/v1/subscribe?after=-1").status()).isEqualTo(400);
        assertThat(get("/v1/lookup?key=%ff").status()).isEqualTo(400);
        assertThat(send(request("/v1/admin/init")
                                .header("Sec-Fetch-Site", "cross-site")
                                .POST(HttpRequest.BodyPublishers.noBody()))
                        .status())
                .isEqualTo(403);
    }

    @Test
    void theIdempotencyKeyHeaderIsTheKey() {
        String sale = "{'events':[{'type':'SeatSold'}]";
        assertThat(postWithKey("/v1/append", sale + "}").json())
                .isEqualTo(json("{'first':1,'last':1,'cursor':1,'duplicate':false}"));
        assertThat(postWithKey("/v1/append", sale + "}").json().get("duplicate").asBoolean())
                .isTrue();
        assertThat(postWithKey("/v1/append", sale + ",'key':'order-17'}")
                        .json()
                        .get("duplicate")
                        .asBoolean())
                .isTrue();
        assertThat(postWithKey("/dcb/append", sale + "}").json().get("position").asInt())
                .isOne();

        assertThat(postWithKey("/v1/append", sale + ",'key':'other'}").status()).isEqualTo(400);
        assertThat(postWithKey("/v1/group", "{'members':[" + sale + "}]}").status())
                .isEqualTo(400);
        assertThat(post("/v1/count", "{}").json().get("count").asInt()).isOne();
    }

    private Answer postWithKey(String path, String body) {
        return send(request(path)
                .header("Idempotency-Key", "order-17")
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
    }

    @Test
    void anOperatorReachesEveryStep() {
        assertThat(post("/v1/admin/init", "{}").json().get("history").asText()).isEqualTo(store.history.toString());
        post("/v1/admin/add-voter", "{'id':'n4','peer':'h:4'}");
        post("/v1/admin/transfer-leader", "");
        post("/v1/admin/vouch", "");
        post("/v1/admin/vouch", "{'acceptLoss':false}");
        post("/v1/admin/vouch", "{'acceptLoss':true}");
        assertThat(store.adminSteps)
                .containsExactly("found", "add n4 h:4", "transfer null", "vouch", "vouch", "vouch at a loss");
        assertThat(post("/v1/admin/remove-voter", "{'id':'n1'}").json())
                .isEqualTo(json("{'error':'rejected','message':'n1 is the last voter'}"));
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderAndGarbageEndsTheConnection() throws IOException {
        String body = "{\"events\":[{\"type\":\"A\"}]}";
        String append = "POST /v1/append HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        try (Socket socket = rawHttp(append + "GET /% HTTP/1.1\r\n\r\n" + append + "garbage\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .containsSubsequence("\"first\":1", "\"url\"", "\"first\":2", "not valid HTTP");
        }
    }

    @Test
    void aClientThatAsksBeforeSendingIsToldToGoOnOrNot() throws IOException {
        assertThat(send(request("/v1/count").expectContinue(true).POST(HttpRequest.BodyPublishers.ofString("{}")))
                        .status())
                .isEqualTo(200);
        try (Socket socket =
                rawHttp("POST /v1/append HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999999\r\n\r\n")) {
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 413");
        }
    }

    @Test
    void anAbandonedUploadGivesItsMemoryBack() throws IOException {
        try (Socket _ = rawHttp("POST /v1/append HTTP/1.1\r\nContent-Length: 9999\r\n\r\n{")) {
            await("the upload to be charged", () -> gateway.bytesInFlight() > 0);
        }
    }

    private static String withData(int bytes) {
        return "{'events':[{'type':'A','data':'" + "x".repeat(bytes) + "'}]}";
    }

    private void assertMalformed(String field, String... bodies) {
        for (String body : bodies) {
            Answer answer = append(body);
            assertThat(answer.status()).as(body).isEqualTo(400);
            assertThat(answer.json().get("field").asText()).as(body).isEqualTo(field);
        }
    }
}
