package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class HttpFollowUpTest extends HttpAppendFixture {
    private static final String HOLD =
            "{'events':[{'type':'SeatHeld'}],'followUp':{'afterMillis':300000,'events':[{'type':'Released'}],'unless':{'items':[{'tags':['seat:A1']}]}}}";

    @Test
    void aMistakeInAFollowUpNamesItsField() {
        assertThat(post("/v1/append", HOLD).status()).isEqualTo(200);

        Map.of(
                        HOLD.replace("'afterMillis':300000,", ""), "followUp.afterMillis",
                        HOLD.replace("300000", "-1"), "followUp.afterMillis",
                        HOLD.replace("300000", "9000000000000000"), "followUp.afterMillis",
                        HOLD.replace("{'type':'Released'}", ""), "followUp.events",
                        HOLD.replace("seat:A1", ""), "followUp.unless.items[0].tags[0]",
                        HOLD.replace("unless", "condition"), "followUp.condition")
                .forEach((body, field) -> {
                    var answer = post("/v1/append", body);
                    assertThat(answer.status()).as(body).isEqualTo(400);
                    assertThat(answer.json().get("field").asText()).isEqualTo(field);
                });
    }
}
