package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import java.net.http.HttpRequest;
import org.junit.jupiter.api.Test;

/** What the HTTP routes make of limits and rules before the store sees them. */
class HttpRulesTest extends GatewayTest {
    private static final String RULE =
            "{'tagPrefix':'fan:','taken':['SeatSold'],'returned':['SeatRefunded'],'atMost':6}";

    @Test
    void aMalformedRuleNamesItsField() {
        assertBad("tag", put("six", "{'taken':['A'],'atMost':6}"));
        assertBad("tagPrefix", put("six", "{'tag':'a','tagPrefix':'a','taken':['A'],'atMost':6}"));
        assertBad("atMost", put("six", "{'tag':'a','taken':['A']}"));
        assertBad("atMost", put("six", "{'tag':'a','taken':['A'],'atMost':-1}"));
        assertBad("taken", put("six", "{'tag':'a','atMost':6}"));
        assertBad("returned", put("six", "{'tag':'a','taken':['A'],'returned':['A'],'atMost':6}"));
        assertBad("name", put("six", "{'name':'seven','tag':'a','taken':['A'],'atMost':6}"));
        assertBad("name", put("six%20each", RULE));
        assertBad("name", put("", RULE));
        assertThat(store.ruleChanges).isEmpty();
    }

    @Test
    void aMalformedLimitNamesItsFieldAndAppendsNothing() {
        String append = "{'events':[{'type':'A','tags':['a']}],'limits':[%s]}";
        assertBad("limits[0]", post("/v1/append", append.formatted("{'taken':{'items':[{'tags':['a']}]}}")));
        assertBad("limits[0].taken", post("/v1/append", append.formatted("{'atMost':1}")));
        assertBad(
                "limits[0].taken",
                post("/v1/append", append.formatted("{'taken':{'items':[{'tags':['typo']}]},'atMost':1}")));
        assertBad("limits[0].atmost", post("/v1/append", append.formatted("{'atmost':1}")));
        assertBad("key", post("/v1/abandon", "{}"));
        assertThat(store.events()).isEmpty();
    }

    @Test
    void aChangeThatIsNotSettledIsUnknownAndItsKeySendsTheSameOneAgain() {
        store.ready = false;
        Answer unknown = put("six-a-fan", RULE);
        assertThat(unknown.status()).isEqualTo(504);
        String key = unknown.json().get("key").asText();

        store.ready = true;
        assertThat(send(putting("six-a-fan", RULE).header("Idempotency-Key", key))
                        .json())
                .isEqualTo(json("{'position':0,'cursor':0}"));

        var change = new RuleChange(
                "six-a-fan", Rule.onPrefix("six-a-fan", "fan:", 6, "SeatSold").less("SeatRefunded"), key);
        assertThat(store.ruleChanges).containsExactly(change, change);
    }

    private Answer put(String name, String rule) {
        return send(putting(name, rule));
    }

    private HttpRequest.Builder putting(String name, String rule) {
        return request("/v1/rules/" + name).PUT(HttpRequest.BodyPublishers.ofString(rule.replace('\'', '"')));
    }

    private static void assertBad(String field, Answer answer) {
        assertThat(answer.status()).as("%s", answer.json()).isEqualTo(400);
        assertThat(answer.json().get("field").asText()).isEqualTo(field);
    }
}
