package io.kestrel.cli.process;

import static io.kestrel.cli.process.RealProcessTest.PATIENCE;
import static io.kestrel.cli.process.RealProcessTest.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Pool;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes the commands of clients/README.md for a runner, and reads its replies. */
final class DrivenClient implements AutoCloseable {
    private final Runner runner;
    private final AtomicLong ids = new AtomicLong();

    DrivenClient(Runner runner) {
        this.runner = runner;
    }

    Command connect(List<String> addresses) {
        return new Command("connect").with("addresses", addresses);
    }

    Command append(Event... events) {
        List<?> json = Arrays.stream(events)
                .map(event -> Map.of(
                        "type",
                        event.type(),
                        "tags",
                        event.tags(),
                        "data",
                        event.data().asText(),
                        "amounts",
                        event.amounts(),
                        "perPicked",
                        event.perPicked()))
                .toList();
        return call("append").with("events", json).with("condition", List.of()).with("limits", List.of());
    }

    Command setPool(Pool pool) {
        return call("setPool")
                .with("name", pool.name())
                .with("rule", pool.rule())
                .with("rows", pool.rows());
    }

    Command removePool(String name) {
        return call("removePool").with("name", name);
    }

    Command getPool(String name) {
        return call("getPool").with("name", name);
    }

    Command abandon(String key) {
        return call("abandon").key(key);
    }

    Command read(Query query) {
        return call("read").with("query", json(query)).with("after", 0).with("consistency", "fresh");
    }

    Command sum(Query query) {
        return call("sum").with("query", json(query));
    }

    Command balances(String rule, String prefix, String... types) {
        return call("balances").with("rule", rule).with("prefix", prefix).with("types", types);
    }

    Command buy(String seat, String fan) {
        return call("buy").with("seat", seat).with("fan", fan);
    }

    Command number(String series, String owner) {
        return call("number").with("series", series).with("owner", owner);
    }

    Reply state() {
        return new Command("state").expect("state");
    }

    Subscribed subscribe(Query query, long after) {
        return subscribe(new Command("subscribe"), query, after);
    }

    Subscribed subscribe(Query query, long after, UUID history) {
        return subscribe(new Command("subscribe").with("history", history.toString()), query, after);
    }

    Subscribed subscribeSince(Query query, long sinceMillis) {
        return subscribe(new Command("subscribe").with("sinceMillis", sinceMillis), query, 0);
    }

    Subscribed subscribeWithTerm(Query query, long after, long term) {
        return subscribe(new Command("subscribe").with("term", term), query, after);
    }

    private Subscribed subscribe(Command command, Query query, long after) {
        var subscribed = new Subscribed(new ConcurrentLinkedQueue<>());
        command.with("query", json(query)).with("after", after);
        runner.send(command.json, reply -> subscribed.replies.add(new Reply(reply)));
        return subscribed;
    }

    @Override
    public void close() {
        runner.close();
    }

    private Command call(String op) {
        return new Command(op).timeout(PATIENCE);
    }

    private static Map<String, ?> json(Query query) {
        return Map.of(
                "items",
                query.items().stream()
                        .map(item -> Map.of("types", item.types(), "tags", item.tags()))
                        .toList());
    }

    final class Command {
        private final ObjectNode json = Runner.JSON.createObjectNode();

        private Command(String op) {
            json.put("id", ids.incrementAndGet()).put("op", op);
        }

        Command with(String field, Object value) {
            json.set(field, Runner.JSON.valueToTree(value));
            return this;
        }

        Command key(String key) {
            return with("key", key);
        }

        Command timeout(Duration timeout) {
            return with("timeoutMillis", timeout.toMillis());
        }

        Command onlyIf(Clause clause) {
            json.withArray("condition")
                    .addObject()
                    .put("after", clause.after().value())
                    .put("tolerate", clause.tolerate())
                    .set("query", Runner.JSON.valueToTree(json(clause.query())));
            return this;
        }

        Command within(Limit limit) {
            ObjectNode added = json.withArray("limits")
                    .addObject()
                    .put("atMost", limit.atMost())
                    .put("sum", limit.sum());
            added.set("taken", Runner.JSON.valueToTree(json(limit.taken())));
            if (!limit.returned().items().isEmpty())
                added.set("returned", Runner.JSON.valueToTree(json(limit.returned())));
            return this;
        }

        CompletableFuture<Reply> start() {
            var reply = new CompletableFuture<Reply>();
            runner.send(json, answer -> reply.complete(new Reply(answer)));
            return reply.orTimeout(PATIENCE.plusSeconds(30).toSeconds(), TimeUnit.SECONDS);
        }

        Reply expect(String... answers) {
            return start().join().is(answers);
        }
    }

    record Reply(JsonNode json) {
        Reply is(String... answers) {
            assertThat(text("answer")).as("the answer in %.500s", json).isIn((Object[]) answers);
            return this;
        }

        Reply has(String field, Object value) {
            assertThat(text(field)).as("%s in %.500s", field, json).isEqualTo(value.toString());
            return this;
        }

        String text(String field) {
            return json.path(field).asText();
        }

        long number(String field) {
            return json.required(field).asLong();
        }

        void hasEvents(List<StoredEvent> expected) {
            same(json.required("events").valueStream().toList(), expected);
        }
    }

    record Subscribed(Queue<Reply> replies) {
        /** Waits for as many events, which must be these. */
        void delivers(List<StoredEvent> expected) {
            await("the subscription's events", () -> {
                replies.forEach(reply -> reply.is("event"));
                return replies.size() >= expected.size();
            });
            same(replies.stream().map(Reply::json).toList(), expected);
        }

        Reply first() {
            await("the subscription's first reply", () -> !replies.isEmpty());
            return replies.element();
        }
    }

    private static void same(List<JsonNode> got, List<StoredEvent> expected) {
        assertThat(got.stream().map(event -> event.path("position").asLong()))
                .containsExactlyElementsOf(
                        expected.stream().map(event -> event.position().value()).toList());
        for (int i = 0; i < got.size(); i++) {
            Event event = expected.get(i).event();
            new Reply(got.get(i))
                    .has("type", event.type())
                    .has("data", event.data().asText());
            assertThat(got.get(i).path("tags").valueStream().map(JsonNode::asText))
                    .containsExactlyInAnyOrderElementsOf(event.tags());
        }
    }
}
