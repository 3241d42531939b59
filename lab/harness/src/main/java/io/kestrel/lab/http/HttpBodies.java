package io.kestrel.lab.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.Limit;
import io.kestrel.model.Matches;
import io.kestrel.model.Pick;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Receipt;
import io.kestrel.model.Rule;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/** The JSON of the HTTP routes, as any user would write it: with none of the server's code. */
public final class HttpBodies {
    /** By default each thread keeps buffers of its own, and here each errand is a thread. */
    public static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.newConcurrentDequePool())
            .build());

    private HttpBodies() {}

    public static Map<String, Object> append(Append append) {
        Map<String, Object> json = new HashMap<>(events(append.events()));
        json.put("condition", condition(append.condition()));
        json.put("key", append.key());
        json.put("wantsMissed", append.wantsMissed());
        if (append.extras().notAfter() instanceof Instant deadline) json.put("notAfter", deadline.toString());
        if (append.extras().ack() instanceof Receipt receipt)
            json.put("ack", Map.of("consumer", receipt.consumer(), "receipt", receipt.token()));
        if (!append.limits().isEmpty())
            json.put("limits", append.limits().stream().map(HttpBodies::limit).toList());
        if (append.extras().followUp() instanceof FollowUp followUp) json.put("followUp", followUp(followUp));
        if (append.extras().pick() instanceof Pick pick)
            json.put("pick", Map.of("pools", pick.pools(), "count", pick.count()));
        return json;
    }

    public static Map<String, Object> followUp(FollowUp followUp) {
        Map<String, Object> json = new HashMap<>(events(followUp.events()));
        json.put("afterMillis", followUp.delay().toMillis());
        if (followUp.unless() instanceof Query unless) json.put("unless", query(unless));
        return json;
    }

    public static Map<String, Object> events(List<Event> events) {
        return Map.of("events", events.stream().map(HttpBodies::event).toList());
    }

    public static Map<String, Object> rule(Rule rule) {
        var json = new HashMap<String, Object>(Map.of(
                rule.isPrefix() ? "tagPrefix" : "tag", rule.tag(), "taken", rule.taken(), "returned", rule.returned()));
        if (rule.hasUpperBound()) json.put("atMost", rule.atMost());
        if (rule.sum()) json.put("sum", true);
        return json;
    }

    public static Map<String, Object> group(Group group) {
        return Map.of(
                "shared",
                condition(group.shared()),
                "members",
                group.members().stream().map(HttpBodies::append).toList());
    }

    public static Map<String, Object> read(Read read) {
        List<Map<String, Object>> queries =
                read.selections().stream().map(HttpBodies::selection).toList();
        if (read.consistency().equals(Consistency.ANY)) return Map.of("queries", queries, "consistency", "any");
        if (read.consistency() instanceof Consistency.AtLeast(Position position))
            return Map.of("queries", queries, "atLeast", position.value());
        return Map.of("queries", queries);
    }

    public static AppendResult toAppendResult(JsonNode answer) {
        String message = answer.path("message").asText();
        return switch (answer.path("error").asText()) {
            case "" -> toCommitted(answer);
            case "conflict" -> toConflict(answer);
            case "declined" -> toDeclined(answer);
            case "refused" ->
                new AppendResult.Refused(
                        message,
                        Duration.ofMillis(answer.path("retryAfterMillis").asLong()));
            case "unknown" -> new AppendResult.Unknown(message);
            case "invalid" ->
                new AppendResult.Invalid(
                        AppendResult.Invalid.Kind.valueOf(
                                answer.get("kind").asText().toUpperCase(Locale.ROOT)),
                        answer.get("field").asText(),
                        message);
            default -> throw new IllegalStateException("none of the six answers: " + answer);
        };
    }

    public static AppendResult.Committed toCommitted(JsonNode answer) {
        return new AppendResult.Committed(
                position(answer, "first"),
                position(answer, "last"),
                answer.path("duplicate").asBoolean(),
                answer.path("picked").valueStream().map(JsonNode::asText).toList());
    }

    public static AppendResult.Declined toDeclined(JsonNode answer) {
        String tag = answer.path("tag").asText();
        long balance = answer.path("balance").asLong();
        long atMost = answer.path("atMost").asLong(Limit.UNBOUNDED);
        AppendResult.Reason reason = new AppendResult.Abandoned();
        if (answer.has("staleReceipt"))
            reason = new AppendResult.StaleReceipt(answer.path("consumer").asText());
        if (answer.has("noneFits")) reason = new AppendResult.NoneFits();
        if (answer.has("pool"))
            reason = new AppendResult.UnusablePool(
                    answer.get("pool").asText(),
                    AppendResult.UnusablePool.Problem.valueOf(
                            answer.get("problem").asText().toUpperCase(Locale.ROOT)));
        if (answer.has("limit"))
            reason = new AppendResult.BrokenLimit(answer.get("limit").asInt(), tag, balance, atMost);
        if (answer.has("rule"))
            reason = new AppendResult.BrokenRule(answer.get("rule").asText(), tag, balance, atMost);
        if (answer.has("missingAmount"))
            reason = new AppendResult.MissingAmount(answer.get("rule").asText(), tag);
        if (answer.has("notAfter"))
            reason = new AppendResult.PastDeadline(
                    Instant.parse(answer.get("notAfter").asText()),
                    Instant.parse(answer.get("timestamp").asText()));
        return new AppendResult.Declined(
                reason, position(answer, "position"), answer.path("duplicate").asBoolean());
    }

    public static Rule toRule(JsonNode json) {
        boolean isPrefix = json.has("tagPrefix");
        return new Rule(
                json.get("name").asText(),
                json.get(isPrefix ? "tagPrefix" : "tag").asText(),
                isPrefix,
                json.path("taken").valueStream().map(JsonNode::asText).toList(),
                json.path("returned").valueStream().map(JsonNode::asText).toList(),
                json.path("atMost").asLong(Limit.UNBOUNDED),
                json.path("sum").asBoolean());
    }

    public static ReadResult toReadResult(JsonNode answer) {
        List<Matches> matches = answer.get("results")
                .valueStream()
                .map(found -> found.has("count")
                        ? Matches.counted(found.get("count").asLong())
                        : found.has("sum")
                                ? Matches.summed(found.get("sum").bigIntegerValue())
                                : Matches.of(
                                        toEvents(found), found.get("truncated").asBoolean()))
                .toList();
        return new ReadResult(position(answer, "head"), matches);
    }

    public static Position position(JsonNode object, String field) {
        return Position.of(object.required(field).asLong());
    }

    private static AppendResult toConflict(JsonNode answer) {
        if (answer.has("member"))
            return new AppendResult.Conflict(
                    new AppendResult.FailedMember(answer.get("member").asInt()));
        JsonNode missed = answer.get("missed");
        return new AppendResult.Conflict(
                new AppendResult.BrokenClause(answer.get("clause").asInt(), position(answer, "position")),
                missed == null
                        ? null
                        : new AppendResult.Missed(
                                toEvents(missed),
                                position(missed, "head"),
                                missed.get("truncated").asBoolean()));
    }

    private static List<StoredEvent> toEvents(JsonNode holder) {
        return holder.get("events").valueStream().map(HttpBodies::toEvent).toList();
    }

    public static StoredEvent toEvent(JsonNode json) {
        Data data = json.has("dataBase64")
                ? Data.wrap(Base64.getDecoder().decode(json.get("dataBase64").asText()))
                : Data.of(json.get("data").asText());
        var event = new Event(
                json.get("type").asText(),
                json.get("tags").valueStream().map(JsonNode::asText).toList(),
                data,
                json.has("id") ? UUID.fromString(json.get("id").asText()) : null,
                json.path("metadata")
                        .propertyStream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().asText())),
                json.has("amounts")
                        ? json.get("amounts")
                                .propertyStream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey,
                                        entry -> entry.getValue().asLong()))
                        : Map.of());
        return new StoredEvent(
                position(json, "position"),
                Instant.parse(json.get("timestamp").asText()).toEpochMilli(),
                event);
    }

    private static Map<String, Object> event(Event event) {
        var json = new HashMap<String, Object>(Map.of(
                "type",
                event.type(),
                "tags",
                event.tags(),
                "data",
                event.data().asText(),
                "metadata",
                event.metadata()));
        if (event.id() != null) json.put("id", event.id().toString());
        if (!event.amounts().isEmpty()) json.put("amounts", event.amounts());
        if (event.perPicked()) json.put("perPicked", true);
        return json;
    }

    private static List<Map<String, Object>> condition(Condition condition) {
        return condition.clauses().stream()
                .map(clause -> Map.<String, Object>of(
                        "query", query(clause.query()), "after", clause.after().value(), "tolerate", clause.tolerate()))
                .toList();
    }

    private static Map<String, Object> limit(Limit limit) {
        var json = new HashMap<String, Object>(
                Map.of("taken", query(limit.taken()), "returned", query(limit.returned()), "atMost", limit.atMost()));
        if (limit.sum()) json.put("sum", true);
        return json;
    }

    private static Map<String, Object> selection(Selection selection) {
        var json = new HashMap<String, Object>(Map.of(
                "query", query(selection.query()), "after", selection.after().value()));
        if (!selection.before().equals(Position.END))
            json.put("before", selection.before().value());
        if (selection.times().hasStart())
            json.put(
                    "since",
                    Instant.ofEpochMilli(selection.times().sinceMillis()).toString());
        if (selection.times().hasEnd())
            json.put(
                    "until",
                    Instant.ofEpochMilli(selection.times().untilMillis()).toString());
        if (selection.limit() != Selection.NO_LIMIT) json.put("limit", selection.limit());
        if (selection.mode() != Selection.Mode.FORWARDS)
            json.put(selection.mode().name().toLowerCase(Locale.ROOT), true);
        return json;
    }

    public static Map<String, Object> query(Query query) {
        return Map.of(
                "items",
                query.items().stream()
                        .map(item -> Map.of("types", item.types(), "tags", item.tags()))
                        .toList());
    }
}
