package io.kestrel.cli.remote;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Rule;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** Control records, as {@code kestrel import} reads them. */
public final class RecordFormat {
    private RecordFormat() {}

    static ObjectNode toJson(ControlRecord record) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        return switch (record) {
            case ControlRecord.KeyClosed(String key, Declined answer) -> {
                AnswerReport.describe(answer, json.put("keyClosed", key).putObject("declined"))
                        .remove("duplicate");
                yield json;
            }
            case ControlRecord.RuleAdded(Rule rule) -> json.set("ruleSet", RuleCommand.toJson(rule));
            case ControlRecord.RuleRemoved(String name) -> json.put("ruleRemoved", name);
            case ControlRecord.FollowUpEnded ended -> FollowUpFormat.toJson(ended);
            case ControlRecord.RowSet(byte[] key, byte[] value) ->
                sealed(json.put("row", base64(key)).put("value", base64(value)), record);
            case ControlRecord.RowRemoved(byte[] key) -> sealed(json.put("row", base64(key)), record);
        };
    }

    /** An import cannot judge a row's bytes, and a node trusts them, so it takes only those that an export has written. */
    public static String checksumOf(ControlRecord row) {
        return HexFormat.of().toHexDigits((int)
                ChainHash.of(ControlCodec.encode(List.of(row)), 0).high());
    }

    private static ObjectNode sealed(ObjectNode json, ControlRecord row) {
        return json.put("format", EntryFormat.NEWEST).put("checksum", checksumOf(row));
    }

    private static String base64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
