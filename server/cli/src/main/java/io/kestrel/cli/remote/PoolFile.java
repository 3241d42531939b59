package io.kestrel.cli.remote;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.model.PoolLimits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads a pool's rows, as {@code kestrel pool show --rows} prints them. */
final class PoolFile {
    private PoolFile() {}

    /** @param name {@code -} for standard input */
    static List<List<String>> rowsIn(String name) {
        try (InputStream in = name.equals("-") ? System.in : Files.newInputStream(Path.of(name));
                JsonParser json = new JsonFactory().createParser(in)) {
            return rows(json);
        } catch (JsonProcessingException e) {
            String line =
                    e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
            throw refusal(name, line + e.getOriginalMessage());
        } catch (IOException e) {
            throw refusal(name, e.toString());
        }
    }

    private static List<List<String>> rows(JsonParser json) throws IOException {
        require(json.nextToken() == JsonToken.START_ARRAY, json, "it must be a list of rows");
        List<List<String>> rows = new ArrayList<>();
        long tags = 0;
        long characters = 0;
        while (json.nextToken() != JsonToken.END_ARRAY) {
            require(json.currentToken() == JsonToken.START_ARRAY, json, "a row must be a list of tags");
            List<String> row = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                require(json.currentToken() == JsonToken.VALUE_STRING, json, "a tag must be a string");
                row.add(json.getText());
                characters += json.getTextLength();
                require(
                        ++tags <= PoolLimits.TAGS && characters <= PoolLimits.BYTES,
                        json,
                        "a pool may have " + PoolLimits.TAGS + " tags, of " + (PoolLimits.BYTES >> 20) + " MiB in all");
            }
            require(!row.isEmpty(), json, "a row needs a tag");
            rows.add(row);
        }
        require(json.nextToken() == null, json, "something follows the list of rows");
        return rows;
    }

    private static void require(boolean holds, JsonParser json, String otherwise) throws JsonParseException {
        if (!holds) throw new JsonParseException(json, otherwise);
    }

    private static CommandFailure refusal(String name, String why) {
        return CommandFailure.invalid(
                "Cannot take the rows from %s: %s. Give JSON such as [[\"seat:A1\",\"seat:A2\"],[\"seat:B1\"]]."
                        .formatted(name, why));
    }
}
