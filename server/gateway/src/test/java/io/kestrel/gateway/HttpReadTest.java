package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HttpReadTest extends GatewayTest {
    private static final String SEAT = "{'items':[{'tags':['seat:é']}]}";
    private static final Event SOLD = Event.of("SeatSold", "seat:é");

    @Test
    void anEventComesBackAsItWentIn() {
        String text =
                "'type':'A','tags':['b','a','🎫'],'data':'line\\n\\u0000\\\\ 🎫','id':'00000000-0000-0001-0000-000000000002','metadata':{'k':''}";
        String binary = "'type':'B','tags':[],'dataBase64':'/wA='";
        post("/v1/append", "{'events':[{" + text + "},{" + binary + "}]}");
        String time = ",'timestamp':'2027-01-15T08:00:00.000Z'}";
        assertThat(post("/v1/read", "{}").json())
                .isEqualTo(json("{'events':[{'position':1,'cursor':1," + text + time + ",{'position':2,'cursor':2,"
                        + binary + time + "],'head':2,'cursor':2,'truncated':false}"));
    }

    @Test
    void anyLimitIsHonouredAcrossPages() {
        store.add(10, SOLD);
        assertRead("{'after':2,'limit':7}", true, 3, 4, 5, 6, 7, 8, 9);
        assertRead("{'after':4,'limit':6}", false, 5, 6, 7, 8, 9, 10);
        assertRead("{'backwards':true,'after':1,'before':7}", false, 6, 5, 4, 3, 2);
        assertRead("{'limit':1,'backwards':true,'query':" + SEAT + "}", true, 10);
        assertRead("{'query':{'items':[{'types':['Other']}]}}", false);
    }

    @Test
    void severalQueriesShareOneHead() {
        store.add(4, SOLD);
        store.add(1, Event.of("Other"));
        assertThat(post("/v1/count", "{'query':" + SEAT + ",'after':1}").json())
                .isEqualTo(json("{'count':3,'head':5,'cursor':5}"));
        assertThat(post("/v1/read", "{'queries':[{'query':" + SEAT + ",'count':true},{'after':5}]}")
                        .json())
                .isEqualTo(json("{'results':[{'count':4},{'events':[],'truncated':false}],'head':5,'cursor':5}"));
        assertThat(post("/v1/read", "{'queries':[],'limit':1}").status()).isEqualTo(400);
    }

    @Test
    void theNewestMatchIsOnlyATypeAndAPosition() {
        store.add(4, SOLD);
        store.add(1, Event.of("Other"));
        assertThat(post("/v1/read", "{'query':" + SEAT + ",'newest':true,'before':4}")
                        .json())
                .isEqualTo(json("{'newest':{'position':3,'cursor':3,'type':'SeatSold'},'head':5,'cursor':5}"));
        assertThat(post("/v1/read", "{'queries':[{'newest':true},{'after':5},{'newest':true,'after':5}]}")
                        .json())
                .isEqualTo(
                        json(
                                "{'results':[{'newest':{'position':5,'cursor':5,'type':'Other'}},{'events':[],'truncated':false},{}],'head':5,'cursor':5}"));
        assertThat(post("/v1/read", "{'queries':[{'newest':true,'count':true}]}")
                        .status())
                .isEqualTo(400);
    }

    @Test
    void aReadIsFreshUnlessItSaysOtherwiseAndNeverFallsShortOfItsPosition() {
        store.add(2, SOLD);
        for (String body :
                List.of("{}", "{'consistency':'any'}", "{'atLeast':2}", "{'consistency':'fresh','atLeast':2}"))
            post("/v1/read", body);
        assertThat(store.consistencies)
                .containsExactly(
                        Consistency.FRESH, Consistency.ANY, Consistency.atLeast(Position.of(2)), Consistency.FRESH);
        assertThat(post("/v1/read", "{'consistency':'fresh','atLeast':3}").status())
                .isEqualTo(503);
        assertThat(post("/v1/read", "{'consistency':'strong'}").status()).isEqualTo(400);
    }

    @Test
    void aLongReadWaitsForItsReader() throws IOException {
        store.add(90, MEGABYTE);
        try (Socket socket = rawHttp("POST /v1/read HTTP/1.1\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}")) {
            assertThat(restingValue(store.pagesRead)).isLessThan(10);
            assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
                    .isGreaterThan(90L * Limits.DATA_BYTES);
        }
    }

    @Test
    void aCrowdOfStuckSubscribersKeepsNobodyElseOut() throws IOException {
        store.add(30, MEGABYTE);
        List<Socket> stuck = new ArrayList<>();
        try {
            for (int i = 0; i < 40; i++) stuck.add(rawHttp("GET /v1/subscribe HTTP/1.1\r\n\r\n"));
            await(
                    "some to be cut off",
                    () -> store.subscriptionsOpened.get() == 40 && store.openSubscriptions.get() < 40);
            assertThat(post("/v1/append", "{'events':[{'type':'A'}]}").status()).isEqualTo(200);
            assertRead("{'after':30}", false, 31);
        } finally {
            for (Socket socket : stuck) socket.close();
        }
    }

    @Test
    void aReadThatFailsHalfWayNeverLooksWhole() {
        store.add(4, SOLD);
        store.failAfterPages = 1;
        assertThat(post("/v1/read", "{}").status()).isEqualTo(503);

        store.add(9, MEGABYTE);
        store.failAfterPages = store.pagesRead.get() + 2;
        assertThatThrownBy(() -> post("/v1/read", "{}")).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void anIdWithATermFollowsTheEvents() {
        store.add(1, SOLD);
        store.appliedTerm = 7;
        Iterator<String> lines = subscribe(request("/v1/subscribe"));
        linesUntil(lines, id(1));
        store.add(1, SOLD);

        assertThat(linesUntil(lines, id(2))).contains("id: " + store.history + ".7:1");
    }

    @Test
    void aSubscriberResumesAfterItsLastEventAndSeesProgressOnlyAsComments() {
        store.add(4, SOLD);
        String query = URLEncoder.encode(SEAT.replace('\'', '"'), StandardCharsets.UTF_8);
        Iterator<String> lines = subscribe(
                request("/v1/subscribe?after=0&query=" + query).header("Last-Event-ID", store.history + ":3"));
        store.add(1, SOLD);
        store.add(2, Event.of("Other"));

        List<String> seen = linesUntil(lines, ": progress 7");
        assertThat(seen).filteredOn(line -> line.startsWith("id:")).containsExactly(id(3), id(4), id(5));
        assertThat(seen)
                .filteredOn(line -> line.startsWith("data: "))
                .extracting(line -> parse(line.substring(6)).get("position").asInt())
                .containsExactly(4, 5);
    }

    @Test
    void progressCanBeHadAsEventsThatMoveTheResumePoint() {
        store.add(2, SOLD);
        assertThat(linesUntil(subscribe(request("/v1/subscribe?after=2&progress=events")), ""))
                .containsExactly("event: progress", id(2), "data: {\"through\":2,\"cursor\":2}");
    }

    @Test
    void aResumePointOfAnotherHistoryIsRefusedAndABarePositionIsTakenAsItIs() {
        store.add(4, SOLD);
        UUID other = UUID.randomUUID();

        assertThat(statusOf(request("/v1/subscribe").header("Last-Event-ID", other + ":3")))
                .isEqualTo(422);
        assertThat(statusOf(request("/v1/subscribe?after=3&history=" + other))).isEqualTo(422);
        for (String malformed : List.of(":3", "x:3", other + ":", other + ":-1", other + ":3:3"))
            assertThat(statusOf(request("/v1/subscribe").header("Last-Event-ID", malformed)))
                    .as(malformed)
                    .isEqualTo(400);
        assertThat(subscribe(request("/v1/subscribe").header("Last-Event-ID", "3"))
                        .next())
                .isEqualTo(id(3));
        assertThat(subscribe(request("/v1/subscribe?history=" + other).header("Last-Event-ID", store.history + ":3"))
                        .next())
                .isEqualTo(id(3));
    }

    @Test
    void aReaderIsNotRefusedForGoodByANodeThatGetsReadyJustAfterItsStatusWasTaken() {
        store.ready = false;
        store.afterStatus = () -> store.ready = true;

        assertThat(subscribe(request("/v1/subscribe").header("Last-Event-ID", UUID.randomUUID() + ":0"))
                        .next())
                .startsWith("retry");
    }

    @Test
    void norByOneThatHasNoLeaderAndMayHaveMissedAVouch() {
        store.hasLeader = false;

        assertThat(subscribe(request("/v1/subscribe").header("Last-Event-ID", UUID.randomUUID() + ":0"))
                        .next())
                .startsWith("retry");
    }

    private int statusOf(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofLines())
                .join()
                .statusCode();
    }

    private String id(long position) {
        return "id: " + store.history + ":" + position;
    }

    private Iterator<String> subscribe(HttpRequest.Builder request) {
        HttpResponse<Stream<String>> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofLines())
                .join();
        assertThat(response.headers().firstValue("Content-Type").orElseThrow()).startsWith("text/event-stream");
        return response.body().iterator();
    }

    private static List<String> linesUntil(Iterator<String> lines, String end) {
        List<String> seen = new ArrayList<>();
        for (String line = lines.next(); !line.equals(end); line = lines.next()) seen.add(line);
        return seen;
    }

    private void assertRead(String body, boolean truncated, int... positions) {
        JsonNode answer = post("/v1/read", body).json();
        assertThat(answer.findValues("position").stream()
                        .mapToInt(JsonNode::asInt)
                        .toArray())
                .as(body)
                .containsExactly(positions);
        assertThat(answer.get("truncated").asBoolean()).as(body).isEqualTo(truncated);
    }
}
