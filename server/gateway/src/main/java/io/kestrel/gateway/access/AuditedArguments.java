package io.kestrel.gateway.access;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.google.protobuf.Message;
import io.kestrel.model.Limits;
import java.io.IOException;
import java.io.StringWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An admin call's arguments as one line of compact JSON, whatever its protocol. It is made of values and not of their spelling, and
 * a list shows each string once, so no padding can push an argument out of the log. Only a call that will be refused is cut short.
 */
public final class AuditedArguments {
    /** The largest valid call is a rule, with each character of its types escaped. */
    private static final int LONGEST = (Limits.RULE_TYPES + 8) * 6 * Limits.NAME_BYTES;

    private static final Pattern INVISIBLE = Pattern.compile("[\\p{C}\\p{Z}&&[^ ]]");
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private interface Source {
        void writeTo(AuditedArguments line) throws IOException;
    }

    private final StringWriter text;
    private final JsonGenerator out;
    /** No call has a list that holds both strings and lists. */
    private final Set<String> inThisList = new HashSet<>();

    private AuditedArguments(StringWriter text, JsonGenerator out) {
        this.text = text;
        this.out = out;
    }

    public static String of(Message request) {
        return request.getAllFields().isEmpty() ? "" : written(line -> line.write(request));
    }

    public static String ofJson(byte[] body) {
        return written(line -> line.copy(body));
    }

    private static String written(Source source) {
        var text = new StringWriter();
        try (JsonGenerator out = JSON.createGenerator(text)) {
            source.writeTo(new AuditedArguments(text, out));
        } catch (IOException _) {
            text.append("... (malformed or too large)");
        }
        return INVISIBLE
                .matcher(text.toString())
                .replaceAll(found -> Matcher.quoteReplacement(
                        found.group().chars().mapToObj("\\u%04x"::formatted).collect(Collectors.joining())));
    }

    private void copy(byte[] body) throws IOException {
        try (JsonParser in = JSON.createParser(body)) {
            while (in.nextToken() instanceof JsonToken token) {
                requireRoom();
                if (token == JsonToken.START_ARRAY) startList();
                else if (token == JsonToken.VALUE_STRING) writeString(in.getText());
                else if (token.isNumeric()) out.writeNumber(in.getText());
                else out.copyCurrentEvent(in);
            }
        }
    }

    private void write(Object value) throws IOException {
        requireRoom();
        switch (value) {
            case Message message -> {
                out.writeStartObject();
                for (var field : message.getAllFields().entrySet()) {
                    out.writeFieldName(field.getKey().getJsonName());
                    write(field.getValue());
                }
                out.writeEndObject();
            }
            case List<?> list -> {
                startList();
                for (Object element : list) write(element);
                out.writeEndArray();
            }
            case Number _, Boolean _ -> out.writeRawValue(value.toString());
            default -> writeString(value.toString());
        }
    }

    private void startList() throws IOException {
        inThisList.clear();
        out.writeStartArray();
    }

    private void writeString(String whole) throws IOException {
        String shown = whole.length() > Limits.NAME_BYTES ? whole.substring(0, Limits.NAME_BYTES) + "..." : whole;
        if (!out.getOutputContext().inArray() || inThisList.add(shown)) out.writeString(shown);
    }

    private void requireRoom() throws IOException {
        if (text.getBuffer().length() > LONGEST) throw new IOException("no valid call is so large");
    }
}
