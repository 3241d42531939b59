package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.UnavailableException;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.junit.jupiter.api.Test;

class JsonSizeEstimatorTest {
    /** 1 + 5 + 2 + 3 + 9 + 7 bytes, once decoded. */
    private static final String AWKWARD = """
            {"t\\u0079pe":"T","tags":["é\\"]}", "\\u00e9\\"]}","\\n/","\\u000a\\/"],"id":"0198c3a2-7b1e-7000-8000-000000000000",
             "data":"\\u20ac","metadata":{"data":"\\ud83d\\ude00x","events":"["}}""";

    private static final int AWKWARD_BYTES = 27;

    @Test
    void theLargestLegalAppendIsOnlyRefusedAndOneByteMoreIsInvalid() {
        byte[] largest = appendOf(Limits.APPEND_BYTES);
        Limits.validate(JsonIn.parse("body", largest, FromJson::append));

        assertThat(verdict(largest)).isInstanceOf(UnavailableException.class);
        assertThat(verdict(appendOf(Limits.APPEND_BYTES + 1))).isInstanceOf(InvalidRequestException.class);
    }

    @Test
    void soIsTooMuchDataOrTooManyEventsInAGroup() {
        String half = "{\"events\":[" + "{\"type\":\"A\"},".repeat(Limits.EVENTS_PER_APPEND / 2 - 1) + AWKWARD + "]}";
        String members = "{\"members\":[" + half + "," + half;

        assertThat(verdict(utf8(members + "]}"))).isInstanceOf(UnavailableException.class);
        assertThat(verdict(utf8(members + ",{\"events\":[{}]}]}"))).isInstanceOf(InvalidRequestException.class);
        assertThat(verdict(utf8("{\"events\":[" + event(Limits.DATA_BYTES + 2) + "]}")))
                .isInstanceOf(InvalidRequestException.class);
    }

    @Test
    void namesInsideStructuredDataAreNotTakenForFields() {
        String data = "{\"events\":[" + "{},".repeat(Limits.EVENTS_PER_APPEND) + "{}]}";
        byte[] legal = utf8("{\"events\":[{\"type\":\"A\",\"data\":" + data + "}]}");
        Limits.validate(JsonIn.parse("body", legal, FromJson::append));

        assertThat(verdict(legal)).isInstanceOf(UnavailableException.class);
    }

    private static byte[] appendOf(int bytes) {
        int rest = bytes - AWKWARD_BYTES - 7 * Limits.DATA_BYTES;
        return utf8("{\"events\":[" + (event(Limits.DATA_BYTES) + ",").repeat(7) + AWKWARD + "," + event(rest)
                + "],\"condition\":[{\"query\":{\"items\":[{\"tags\":[\"seat:A1\"]}]}}],\"key\":\"order-1\"}");
    }

    private static String event(int bytes) {
        return "{\"type\":\"P\",\"dataBase64\":\"" + Base64.getEncoder().encodeToString(new byte[bytes - 1]) + "\"}";
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static RuntimeException verdict(byte[] body) {
        var estimator = new JsonSizeEstimator();
        for (int at = 0; at < body.length; at += 7)
            estimator.add(Unpooled.wrappedBuffer(body, at, Math.min(7, body.length - at)));
        return estimator.verdict();
    }
}
