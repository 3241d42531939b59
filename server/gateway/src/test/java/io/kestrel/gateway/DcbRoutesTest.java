package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.model.Event;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DcbRoutesTest extends GatewayTest {
    @Test
    void aFailedConditionIsAnOrdinaryAnswer() {
        String sale =
                "{'events':[{'type':'Sold','tags':['a'],'data':'{}'}],'condition':{'failIfEventsMatch':{'items':[{'tags':['a']}]}}}";
        assertThat(post("/dcb/append", sale).json().get("appendConditionFailed").asBoolean(true))
                .isFalse();

        Answer rival = post("/dcb/append", sale);
        assertThat(rival.status()).isEqualTo(200);
        assertThat(rival.json().get("appendConditionFailed").asBoolean()).isTrue();
        assertThat(rival.json().get("durationInMicroseconds").isNumber()).isTrue();
        assertThat(post("/dcb/append", sale.replace("'failIf", "'after':1,'failIf"))
                        .json()
                        .get("position")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void aResendIsRecognisedByItsIdsAndARivalIsNot() {
        String plain = "{'events':[{'type':'Paid','id':'%s'}]}".formatted(UUID.randomUUID());
        String sale =
                "{'events':[{'type':'Sold','tags':['a'],'id':'%s'}],'condition':{'failIfEventsMatch':{'items':[{'tags':['a']}]}}}";
        String own = sale.formatted(UUID.randomUUID());
        String nameless = sale.replace("['a']", "['b']").formatted(new UUID(0, 0));

        assertThat(Stream.of(plain, plain, own, own, sale.formatted(UUID.randomUUID()), nameless, nameless))
                .map(body -> post("/dcb/append", body).json().path("position").asInt())
                .containsExactly(1, 1, 2, 2, 0, 3, 0);
        assertThat(store.events()).hasSize(3);
    }

    @Test
    void fromIsInclusiveInBothDirections() {
        store.add(6, Event.of("A"));
        assertThat(read("{'from':0,'limit':1}")).containsExactly(1);
        assertThat(read("{'from':3}")).containsExactly(3, 4, 5, 6);
        assertThat(read("{'from':2,'backwards':true}")).containsExactly(2, 1);
        assertThat(read("{'backwards':true,'limit':1}")).containsExactly(6);
    }

    private List<Integer> read(String options) {
        JsonNode events = get("/dcb/read?query=%7B%22items%22:[]%7D&options="
                        + URLEncoder.encode(options.replace('\'', '"'), StandardCharsets.UTF_8))
                .json();
        assertThat(events.isArray()).isTrue();
        return events.findValues("position").stream().map(JsonNode::asInt).toList();
    }
}
