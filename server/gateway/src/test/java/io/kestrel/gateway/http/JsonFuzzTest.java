package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.Mutator;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonFuzzTest {
    private static final String QUERY = "{'items':[{'types':['A','B'],'tags':['seat:é']}]}";
    private static final String EVENT =
            "{'type':'Sold','tags':['a','🎫'],'data':'text\\n','id':'00000000-0000-0001-0000-000000000002','metadata':{'k':'v'}}";
    private static final String APPEND =
            "{'events':[" + EVENT + ",{'type':'B','dataBase64':'/wA='}],'condition':[{'query':" + QUERY
                    + ",'after':41,'tolerate':2}],'key':'k','wantsMissed':true}";
    private static final List<byte[]> FRAGMENTS = bytes(
            "null",
            "-1",
            "1e999",
            "99999999999999999999",
            "\\ud800",
            "\\u0000",
            "[",
            "{",
            "}",
            "]",
            "'",
            ",",
            ":",
            "''",
            "true",
            "\\",
            "'key':'x',",
            "/**/",
            "NaN");

    @Test
    void anAppendIsInvalidOrSurvivesTheWireUnchanged() {
        Mutator.fuzz(bytes(APPEND), FRAGMENTS, input -> {
            Append append = JsonIn.parse("body", input, FromJson::append);
            Limits.validate(append);
            assertThat(FromWire.append(ToWire.append(append))).isEqualTo(append);
        });
    }

    @Test
    void anEventIsInvalidOrIsWrittenBackAsItWasRead() {
        Mutator.fuzz(bytes(EVENT), FRAGMENTS, input -> {
            Event event = JsonIn.parse("body", input, FromJson::event);
            Limits.sizeOf(event);
            var written = new ByteArrayOutputStream();
            var out = new JsonOut(written);
            out.object(() -> out.eventFields(event)).close();
            assertThat(JsonIn.parse("body", written.toByteArray(), FromJson::event))
                    .isEqualTo(event);
        });
    }

    @Test
    void groupsAndReadsAreInvalidOrUnderstood() {
        Mutator.fuzz(
                bytes("{'shared':[{'query':" + QUERY + "}],'members':[" + APPEND + "]}"),
                FRAGMENTS,
                input -> Limits.validate(JsonIn.parse("body", input, FromJson::group)));
        Mutator.fuzz(
                bytes(
                        "{'query':" + QUERY
                                + ",'after':1,'before':9,'limit':5,'backwards':true,'consistency':'any','atLeast':3}",
                        "{'queries':[{'query':" + QUERY + ",'count':true},{}]}"),
                FRAGMENTS,
                input -> JsonIn.parse("body", input, FromJson::read));
    }

    private static List<byte[]> bytes(String... singleQuoted) {
        return Stream.of(singleQuoted)
                .map(text -> text.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
                .toList();
    }
}
