package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.access.Grant;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class AuditedCallsTest extends SecureProcessTest {
    @Test
    void theLogHasTheCallThatWasMadeInEitherProtocol() {
        startSecure(1);
        client().consumers()
                .put(ConsumerDefinition.of(
                        "narrow", Query.typeAndTags("A", "show:1").or(Query.typeAndTags("B", "show:1"))));
        String padding = ("'" + "\\u0061".repeat(1024) + "',").repeat(140);
        String padded = "{'query':{'items':[{'types':[" + padding + "'Card\\u200bCharged']}]},'orderBy':'a  b'}";

        var made = https(
                "PUT /v1/consumers/m%61il",
                secrets().secret(Grant.RULES), padded.replace('\'', '"'), HttpResponse.BodyHandlers.ofString());

        assertThat(made.statusCode()).as(made.body()).isEqualTo(200);
        assertThat(first().output().replace('"', '\''))
                .contains(
                        "{'name':'narrow','query':{'items':[{'types':['A'],'tags':['show:1']},{'types':['B'],'tags':['show:1']}]}",
                        "PUT /v1/consumers/mail by",
                        "a','Card\\u200bCharged']}]},'orderBy':'a  b'}");
    }
}
