package io.kestrel.cli.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.Balances;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Subscription;
import io.kestrel.client.decision.Decision;
import io.kestrel.client.decision.Fact;
import io.kestrel.client.decision.Outcome;
import io.kestrel.client.decision.Verdict;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Clause;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TagBalance;
import io.kestrel.model.TimeRange;
import io.kestrel.model.UnavailableException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The Java client's runner. It takes the same commands as the others, but needs no process of its own. */
@SuppressWarnings("NullAway.Init")
final class JavaRunner implements Runner {
    private volatile KestrelClient client;

    @Override
    public void send(JsonNode command, Consumer<JsonNode> replies) {
        Thread.startVirtualThread(() -> {
            try {
                replies.accept(run(command, replies));
            } catch (InvalidRequestException invalid) {
                replies.accept(json(invalid.answer(), ""));
            } catch (UnavailableException unavailable) {
                replies.accept(json(unavailable.asRefusal(), ""));
            } catch (RuntimeException unexpected) {
                replies.accept(answer("error").put("message", unexpected.toString()));
            }
        });
    }

    private JsonNode run(JsonNode command, Consumer<JsonNode> replies) {
        return switch (command.get("op").asText()) {
            case "connect" -> connect(command);
            case "append" -> append(command);
            case "abandon" ->
                json(
                        timed(command).abandon(command.get("key").asText()),
                        command.get("key").asText());
            case "setPool" ->
                change(
                        command,
                        new Pool(
                                command.get("name").asText(),
                                command.get("rule").asText(),
                                each(command.get("rows"), row -> each(row, JsonNode::asText))));
            case "removePool" -> change(command, null);
            case "getPool" ->
                client.admin()
                        .pool(command.get("name").asText())
                        .map(pool -> answer("pool").<JsonNode>setAll(JSON.<ObjectNode>valueToTree(pool)))
                        .orElseGet(() -> answer("none"));
            case "read" -> read(command);
            case "sum" ->
                answer("sum")
                        .put(
                                "sum",
                                timed(command)
                                        .read(Read.of(Selection.sum(query(command.get("query")))
                                                .during(times(command))))
                                        .first()
                                        .sum()
                                        .toString());
            case "balances" -> balances(command);
            case "buy" ->
                decide(
                        command,
                        command.has("releaseAfterMillis") ? buy(command).followedBy(release(command)) : buy(command));
            case "number" -> decide(command, number(command));
            case "subscribe" -> subscribe(command, replies);
            case "state" ->
                answer("state")
                        .put("history", client.history().map(UUID::toString).orElse(null))
                        .put("lastSeen", client.lastSeen().value())
                        .put("term", client.lastSeenTerm());
            default -> throw new IllegalStateException("no such command: " + command);
        };
    }

    private JsonNode connect(JsonNode command) {
        KestrelClient.Builder builder = KestrelClient.builder(each(command.get("addresses"), JsonNode::asText));
        if (command.has("history"))
            builder.history(UUID.fromString(command.get("history").asText()));
        if (command.has("authority"))
            builder.tls(Path.of(command.get("authority").asText()));
        if (command.has("token")) builder.token(command.get("token").asText());
        client = builder.build();
        return answer("connected");
    }

    private JsonNode append(JsonNode command) {
        Append append =
                Append.of(each(command.get("events"), json -> event(json).withMetadata(metadata(command))));
        List<Clause> clauses = each(command.get("condition"), JavaRunner::clause);
        List<Limit> limits = each(command.get("limits"), JavaRunner::limit);
        Append atOnce = append.onlyIf(new Condition(clauses)).within(limits);
        for (Clause clause : clauses) append = append.onlyIf(clause);
        for (Limit limit : limits) append = append.within(limit);
        requireSame(append, atOnce);
        if (command.has("afterARead"))
            append = append.onlyIf(
                    Clause.noneAfter(Query.ALL, timed(command).read(Read.of()).head()));
        if (command.has("notAfterMillis"))
            append = append.notAfter(
                    Instant.ofEpochMilli(command.get("notAfterMillis").asLong()));
        if (command.has("releaseAfterMillis")) append = append.followedBy(release(command));
        if (command.get("pick") instanceof JsonNode pick)
            append = append.picking(new Pick(
                    each(pick.get("pools"), JsonNode::asText), pick.get("count").asInt()));
        if (command.has("key")) append = append.withKey(command.get("key").asText());
        return json(timed(command).append(append), append.key());
    }

    private JsonNode change(JsonNode command, @Nullable Pool pool) {
        var change = new PoolChange(
                command.get("name").asText(), pool, command.path("key").asText(Keys.next()));
        return answer("changed").put("position", client.admin().change(change).value());
    }

    private JsonNode read(JsonNode command) {
        boolean fresh = command.get("consistency").asText().equals("fresh");
        Selection selection = Selection.events(query(command.get("query")))
                .after(after(command))
                .during(times(command));
        ReadResult result = timed(command).read(Read.of(selection).with(fresh ? Consistency.FRESH : Consistency.ANY));
        ObjectNode reply = answer("events")
                .put("head", result.head().value())
                .put("cursor", result.head().cursor());
        ArrayNode events = reply.putArray("events");
        result.first().events().forEach(event -> events.add(json(event)));
        return reply;
    }

    private JsonNode balances(JsonNode command) {
        var query = new BalanceQuery(
                command.get("rule").asText(),
                command.get("prefix").asText(),
                each(command.get("types"), JsonNode::asText));
        try (Balances balances = timed(command).balances(query)) {
            ObjectNode reply = answer("balances").put("head", balances.head().value());
            ArrayNode lines = reply.putArray("balances");
            for (TagBalance row : balances) lines.add(ReadScenarios.line(row));
            return reply;
        }
    }

    private JsonNode subscribe(JsonNode command, Consumer<JsonNode> replies) {
        Query query = query(command.get("query"));
        try (Subscription subscription = command.has("sinceMillis")
                ? client.subscribeSince(
                        query, Instant.ofEpochMilli(times(command).sinceMillis()))
                : command.has("history")
                        ? client.subscribe(
                                query,
                                after(command),
                                UUID.fromString(command.get("history").asText()))
                        : client.subscribe(
                                query, after(command), command.path("term").asLong())) {
            while (true) subscription.next().events().forEach(event -> replies.accept(json(event)));
        }
    }

    private static TimeRange times(JsonNode command) {
        return new TimeRange(
                command.path("sinceMillis").asLong(),
                command.path("untilMillis").asLong(Long.MAX_VALUE));
    }

    private static FollowUp release(JsonNode command) {
        String seat = command.get("seat").asText();
        return FollowUp.after(
                        Duration.ofMillis(command.get("releaseAfterMillis").asLong()), Event.of("SeatReleased", seat))
                .unless(Query.tagged(seat));
    }

    private static Decision<String> buy(JsonNode command) {
        String seat = command.get("seat").asText();
        String fan = command.get("fan").asText();
        Event sale = Event.of("SeatSold", seat, fan).withMetadata(metadata(command));
        Fact<Boolean> sold = Fact.exists(Query.typeAndTags("SeatSold", seat));
        Fact<Optional<String>> type = Fact.latestType(Query.typeAndTags("SeatSold", seat));
        return Decision.given(sold, type)
                .<String>then(facts -> {
                    if (facts.get(sold) != facts.get(type).equals(Optional.of("SeatSold")))
                        throw new IllegalStateException("the two facts disagree");
                    return facts.get(sold) ? Verdict.no("taken") : Verdict.append(sale);
                })
                .within(Limit.atMost(2, Query.typeAndTags("SeatSold", fan)), "limit");
    }

    @SuppressWarnings("NullAway")
    private static Decision<String> number(JsonNode command) {
        String series = command.get("series").asText();
        String owner = command.get("owner").asText();
        Fact<Long> count = Fact.count(Query.typeAndTags("Numbered", series));
        return Decision.given(count).then(facts -> {
            long issued = facts.get(count);
            if (issued < command.path("needs").asLong()) return null;
            if (issued == command.path("throwsAt").asLong(-1)) throw new IllegalStateException("the series is full");
            if (issued == command.path("invalidAt").asLong(-1)) return Verdict.append(Event.of("", series));
            return Verdict.append(Event.of("Numbered", series, owner).withData("" + (issued + 1)));
        });
    }

    private JsonNode decide(JsonNode command, Decision<String> decision) {
        Decision<String> explained = decision.whenDeclined(JavaRunner::reason);
        if (command.has("key")) explained = explained.withKey(command.get("key").asText());
        return switch (timed(command).decide(explained)) {
            case Outcome.Accepted<String> yes -> json(yes.committed(), "").put("answer", "accepted");
            case Outcome.Declined<String> no -> answer("declined").put("reason", no.reason());
            case Outcome.KeyReused<String> _ -> answer("keyReused");
            case Outcome.Failed<String> failed -> json(failed.answer(), failed.key());
        };
    }

    private KestrelClient timed(JsonNode command) {
        return client.withTimeout(Duration.ofMillis(command.get("timeoutMillis").asLong()));
    }

    private static ObjectNode json(AppendResult result, String key) {
        return switch (result) {
            case AppendResult.Committed committed ->
                answer("committed")
                        .put("first", committed.first().value())
                        .put("last", committed.last().value())
                        .put("cursor", committed.last().cursor())
                        .put("duplicate", committed.duplicate())
                        .set("picked", JSON.valueToTree(committed.picked()));
            case AppendResult.Conflict conflict -> {
                var broken = (AppendResult.BrokenClause) conflict.cause();
                yield answer("conflict")
                        .put("clause", broken.clause())
                        .put("position", broken.position().value());
            }
            case AppendResult.Declined declined ->
                answer("declined").put("reason", reason(declined)).put("duplicate", declined.duplicate());
            case AppendResult.Refused refused -> answer("refused").put("message", refused.reason());
            case AppendResult.Unknown unknown ->
                answer("unknown").put("key", key).put("message", unknown.reason());
            case AppendResult.Invalid invalid ->
                answer("invalid").put("kind", invalid.kind().name()).put("message", invalid.message());
        };
    }

    private static String reason(AppendResult.Declined declined) {
        return switch (declined.reason()) {
            case AppendResult.BrokenLimit _ -> "limit";
            case AppendResult.BrokenRule _ -> "rule";
            case AppendResult.MissingAmount _ -> "missingAmount";
            case AppendResult.PastDeadline _ -> "deadline";
            case AppendResult.StaleReceipt _ -> "staleReceipt";
            case AppendResult.Abandoned _ -> "abandoned";
            case AppendResult.NoneFits _ -> "noneFits";
            case AppendResult.UnusablePool unusable -> unusable.problem().word();
        };
    }

    private static ObjectNode json(StoredEvent stored) {
        return answer("event")
                .put("position", stored.position().value())
                .put("cursor", stored.position().cursor())
                .put("type", stored.event().type())
                .put("data", stored.event().data().asText())
                .put("lastOfAppend", stored.lastOfAppend())
                .put("writer", stored.writer())
                .<ObjectNode>set("amounts", JSON.valueToTree(stored.event().amounts()))
                .set("tags", JSON.valueToTree(stored.event().tags()));
    }

    private static ObjectNode answer(String name) {
        return JSON.createObjectNode().put("answer", name);
    }

    private static Event event(JsonNode json) {
        Event event = Event.of(
                        json.get("type").asText(),
                        each(json.get("tags"), JsonNode::asText),
                        Data.of(json.get("data").asText()))
                .withAmounts(json.path("amounts")
                        .propertyStream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().asLong())));
        return json.path("perPicked").asBoolean() ? event.forEachPicked() : event;
    }

    private static Map<String, String> metadata(JsonNode command) {
        return command.path("metadata")
                .propertyStream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().asText()));
    }

    private static Query query(JsonNode json) {
        return new Query(each(
                json.get("items"),
                item -> new Query.Item(
                        each(item.get("types"), JsonNode::asText), each(item.get("tags"), JsonNode::asText))));
    }

    private static Clause clause(JsonNode json) {
        return new Clause(
                query(json.get("query")), after(json), json.get("tolerate").asLong());
    }

    private static <T> void requireSame(T oneByOne, T atOnce) {
        if (!oneByOne.equals(atOnce))
            throw new IllegalStateException("guards make %s one by one, but %s at once".formatted(oneByOne, atOnce));
    }

    private static Limit limit(JsonNode json) {
        Limit limit = Limit.atMost(json.get("atMost").asLong(), query(json.get("taken")));
        if (json.get("sum").asBoolean()) limit = limit.summing();
        if (!json.has("returned")) return limit;
        Query returned = query(json.get("returned"));
        Limit atOnce = limit.less(returned);
        for (Query.Item item : returned.items()) limit = limit.less(Query.of(item));
        requireSame(limit, atOnce);
        return limit;
    }

    private static Position after(JsonNode json) {
        return Position.of(json.get("after").asLong());
    }

    private static <T> List<T> each(JsonNode array, Function<JsonNode, T> conversion) {
        return array.valueStream().map(conversion).toList();
    }

    @Override
    public void close() {
        if (client != null) client.close();
    }
}
