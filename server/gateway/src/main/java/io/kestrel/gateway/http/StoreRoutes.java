package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.call.Numbering;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.node.api.Snapshot;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** The routes that append and read. */
final class StoreRoutes {
    private StoreRoutes() {}

    static List<Route> all() {
        return List.of(
                Route.post("/v1/append", StoreRoutes::append)
                        .needing(Grant.APPEND)
                        .nonBlocking(),
                Route.post("/v1/group", StoreRoutes::group)
                        .needing(Grant.APPEND)
                        .nonBlocking(),
                Route.post("/v1/abandon", StoreRoutes::abandon).needing(Grant.APPEND),
                Route.post("/v1/read", (request, call, response) -> read(request.json(FromJson::read), call, response))
                        .needing(Grant.READ)
                        .nonBlocking(),
                figure("/v1/count", Selection.Mode.COUNT),
                figure("/v1/sum", Selection.Mode.SUM),
                Route.post("/v1/balances", BalancesRoute::serve).needing(Grant.READ),
                Route.post("/v1/explain", StoreRoutes::explain).needing(Grant.READ),
                Route.get("/v1/lookup", StoreRoutes::lookUp, "key", "consistency", "atLeast"),
                Route.get(
                        "/v1/subscribe",
                        EventStream::serve,
                        "after",
                        "since",
                        "history",
                        "query",
                        "progress",
                        "wholeAppends"));
    }

    private static Route figure(String path, Selection.Mode mode) {
        return Route.post(
                        path,
                        (request, call, response) ->
                                read(request.json(in -> FromJson.figure(in, mode)), call, response))
                .needing(Grant.READ)
                .nonBlocking();
    }

    private static void append(Request request, Call call, Response response) {
        Append append = request.json(in -> FromJson.loneAppend(in, request.idempotencyKey()));
        response.when(call.submit(append), answer -> {
            if (isKeyReused(answer))
                call.start(
                        () -> sendKeyReused((AppendResult.Invalid) answer, append.key(), call, response),
                        _ -> HttpAnswers.sendKeyReused(response, (AppendResult.Invalid) answer, null));
            else response.appended(List.of(answer), call, () -> HttpAnswers.send(response, answer, append.key()));
        });
    }

    private static boolean isKeyReused(AppendResult answer) {
        return answer instanceof AppendResult.Invalid invalid && invalid.kind() == AppendResult.Invalid.Kind.KEY_REUSED;
    }

    private static void sendKeyReused(AppendResult.Invalid answer, String key, Call call, Response response) {
        AppendResult.Committed earlier;
        try {
            earlier = call.lookUp(key, Consistency.FRESH).committed();
        } catch (RuntimeException _) {
            // The answer is final without it.
            earlier = null;
        }
        HttpAnswers.sendKeyReused(response, answer, earlier);
    }

    private static void abandon(Request request, Call call, Response response) {
        String headerKey = request.idempotencyKey();
        String key = headerKey != null && !request.hasBody()
                ? headerKey
                : request.json(in -> FromJson.abandon(in, headerKey));
        HttpAnswers.send(response, call.abandon(key), key);
    }

    private static void group(Request request, Call call, Response response) {
        if (request.idempotencyKey() != null) {
            throw InvalidRequestException.malformed(
                    Request.IDEMPOTENCY_KEY, "cannot stand for a whole group; give each member its own key");
        }
        Group group = request.json(FromJson::group);
        response.when(
                call.submit(group),
                answers -> response.appended(answers, call, () -> HttpAnswers.send(response, group, answers)));
    }

    private static void read(FromJson.ReadRequest sent, Call call, Response response) {
        Numbering numbering = call.numbering();
        List<Selection> selections =
                sent.selections().stream().map(numbering::selection).toList();
        var read = new FromJson.ReadRequest(
                selections, sent.several(), sent.wholeAppends(), sent.reach().in(numbering));
        if (read.several()) Limits.validate(new Read(selections, Consistency.ANY));
        for (Selection each : selections) call.validate(each.query());
        call.countAsRead(selections);
        Consistency consistency = read.reach().single();
        if (consistency == null
                || selections.stream().anyMatch(each -> each.mode().returnsEvents())) {
            response.paceBy(call);
            call.start(() -> stream(read, call, response), shed -> HttpAnswers.sendFailure(response, shed));
            return;
        }
        // The answer is short, so it needs no thread to pace it.
        response.when(
                call.submit(new Read(selections, consistency)),
                result -> {
                    Iterator<Matches> counts = result.matches().iterator();
                    send(read, result.head(), response, (each, out) -> writeShort(each, counts.next(), out));
                },
                failure -> HttpAnswers.sendFailure(response, failure));
    }

    private static void stream(FromJson.ReadRequest read, Call call, Response response) {
        try {
            Snapshot snapshot = read.reach().satisfy(call::snapshot, Snapshot::head);
            Iterator<Matches> counts =
                    count(call, read.selections(), snapshot.head()).iterator();
            send(
                    read,
                    snapshot.head(),
                    response,
                    (each, out) -> select(
                            call,
                            snapshot,
                            each,
                            counts,
                            out,
                            new JsonPages(response, out, event -> out.event(event, read.wholeAppends()))));
        } catch (RuntimeException e) {
            HttpAnswers.sendFailure(response, e);
        }
    }

    private static void send(
            FromJson.ReadRequest read, Position head, Response response, BiConsumer<Selection, JsonOut> result) {
        List<Selection> selections = read.selections();
        response.json(out -> out.object(() -> {
            if (read.several())
                out.name("results").array(() -> selections.forEach(each -> out.object(() -> result.accept(each, out))));
            else result.accept(selections.getFirst(), out);
            out.position("head", head);
        }));
    }

    /** A count or a search for the newest match can be long work, so the store does it: in its fair queue, and no further than the deadline. */
    private static List<Matches> count(Call call, List<Selection> selections, Position head) {
        List<Selection> counts = selections.stream()
                .filter(each -> !each.mode().returnsEvents())
                .map(each -> each.before().isAfter(head) ? each.before(Position.of(head.value() + 1)) : each)
                .toList();
        return counts.isEmpty()
                ? List.of()
                : call.read(new Read(counts, Consistency.atLeast(head))).matches();
    }

    private static void select(
            Call call, Snapshot snapshot, Selection selection, Iterator<Matches> counts, JsonOut out, JsonPages pages) {
        if (!selection.mode().returnsEvents()) {
            writeShort(selection, counts.next(), out);
            return;
        }
        var truncated = new AtomicBoolean();
        out.name("events").array(() -> truncated.set(call.scan(snapshot, selection, pages)));
        out.field("truncated", truncated.get());
    }

    private static void writeShort(Selection selection, Matches found, JsonOut out) {
        if (selection.mode() == Selection.Mode.COUNT) out.field("count", found.count());
        else if (selection.mode() == Selection.Mode.SUM) out.field("sum", found.sum());
        else if (found.newest() instanceof Newest(Position position, String type))
            out.name("newest").object(() -> out.position("position", position).field("type", type));
    }

    private static void lookUp(Request request, Call call, Response response) {
        String key = Objects.requireNonNullElse(request.parameter("key"), "");
        KeyLookup lookup =
                Reach.of(request).in(call.numbering()).satisfy(wanted -> call.lookUp(key, wanted), KeyLookup::head);
        response.json(out -> out.object(() -> {
            Explanation.writeKey(lookup, out);
            out.position("head", lookup.head());
        }));
    }

    private static void explain(Request request, Call call, Response response) {
        Append append = request.json(in -> FromJson.loneAppend(in, request.idempotencyKey()));
        response.json(Explainer.explain(append, call)::write);
    }
}
