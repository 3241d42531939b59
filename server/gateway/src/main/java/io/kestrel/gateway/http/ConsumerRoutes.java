package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.call.ConsumerCalls;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Defines consumers, and serves their workers. A worker changes what others get, so its token must be one that may append. */
final class ConsumerRoutes {
    private static final String ALL = "/v1/consumers";
    private static final String ONE = ALL + "/" + Route.NAME;

    private ConsumerRoutes() {}

    static List<Route> all() {
        return List.of(
                Route.get(
                        ALL,
                        (_, call, response) ->
                                sendList(response, "consumers", call.consumers().list(), ConsumerJson::write)),
                Route.get(ONE, ConsumerRoutes::show),
                Route.of(
                                HttpMethod.PUT,
                                ONE,
                                changing(
                                        "changed",
                                        (request, calls) -> calls.put(
                                                request.json(in -> ConsumerJson.definition(in, nameIn(request))),
                                                request.idempotencyKey())))
                        .needing(Grant.RULES),
                Route.of(
                                HttpMethod.DELETE,
                                ONE,
                                changing(
                                        "changed",
                                        (request, calls) -> calls.delete(nameIn(request), request.idempotencyKey())))
                        .needing(Grant.RULES),
                Route.post(ONE + "/receive", ConsumerRoutes::receive).needing(Grant.APPEND),
                Route.post(ONE + "/confirm", changing(ConsumerRoutes::confirm)).needing(Grant.APPEND),
                Route.post(ONE + "/ack", changing("stale", ConsumerRoutes::ack)).needing(Grant.APPEND),
                Route.post(ONE + "/nack", changing("stale", ConsumerRoutes::nack))
                        .needing(Grant.APPEND),
                Route.get(ONE + "/parked", ConsumerRoutes::parked, "after", "consistency"),
                Route.post(ONE + "/replay", changing("messages", ConsumerRoutes::replay))
                        .needing(Grant.RULES),
                Route.post(ONE + "/discard", changing("messages", ConsumerRoutes::discard))
                        .needing(Grant.RULES));
    }

    private static void show(Request request, Call call, Response response) {
        String name = nameIn(request);
        call.consumers()
                .find(name)
                .ifPresentOrElse(
                        status -> response.json(out -> ConsumerJson.write(status, out)),
                        () -> HttpAnswers.sendError(
                                response,
                                HttpResponseStatus.NOT_FOUND,
                                "not_found",
                                "there is no consumer named " + name));
    }

    private static void receive(Request request, Call call, Response response) {
        var wanted = request.hasBody() ? request.json(ConsumerJson::receive) : ConsumerJson.ONE_AT_ONCE;
        Consumer<List<ConsumerMessage>> send =
                messages -> sendList(response, "messages", messages, ConsumerJson::write);
        try {
            call.consumers()
                    .receive(
                            nameIn(request), wanted, response::keepAlive, received -> send.accept(received.messages()));
        } catch (InvalidRequestException | UnavailableException failure) {
            if (!response.awaitsContent()) throw failure;
            // It is too late for another status. The worker's next call gets that, if the cause lasts.
            send.accept(List.of());
        }
    }

    private static Map<String, Object> confirm(Request request, ConsumerCalls calls) {
        ConsumerJson.Confirm given = request.json(ConsumerJson::confirm);
        var answer = calls.confirm(nameIn(request), given.worker(), given.echo(), given.receipts());
        return Map.of("stale", answer.stale(), "echo", answer.echo());
    }

    private static List<String> ack(Request request, ConsumerCalls calls) {
        return calls.settle(nameIn(request), request.json(ConsumerJson::ack), null);
    }

    private static List<String> nack(Request request, ConsumerCalls calls) {
        ConsumerJson.Settle given = request.json(ConsumerJson::nack);
        return calls.settle(nameIn(request), given.receipts(), given.nack());
    }

    private static void parked(Request request, Call call, Response response) {
        Position after = Objects.requireNonNullElse(request.position("after"), Position.of(0));
        Consistency consistency = Reach.of(request).fresh() ? Consistency.FRESH : Consistency.ANY;
        sendList(response, "parked", call.consumers().parked(nameIn(request), after, consistency), ConsumerJson::write);
    }

    private static long replay(Request request, ConsumerCalls calls) {
        return calls.replay(nameIn(request), positionIn(request).orElse(null), request.idempotencyKey());
    }

    private static long discard(Request request, ConsumerCalls calls) {
        return calls.discard(nameIn(request), positionIn(request).orElse(Position.of(0)), request.idempotencyKey());
    }

    private static Optional<Position> positionIn(Request request) {
        return request.hasBody() ? request.json(ConsumerJson::parkedPosition) : Optional.empty();
    }

    private static Route.Handler changing(String field, BiFunction<Request, ConsumerCalls, Object> change) {
        return changing((request, calls) -> Map.of(field, change.apply(request, calls)));
    }

    private static Route.Handler changing(BiFunction<Request, ConsumerCalls, Map<String, Object>> change) {
        return (request, call, response) -> {
            ConsumerCalls calls = call.consumers();
            Map<String, Object> outcome;
            try {
                outcome = change.apply(request, calls);
            } catch (UnavailableException unsettled) {
                sendUnknown(response, unsettled);
                return;
            }
            response.json(out -> out.object(() -> outcome.forEach(out::field)));
        };
    }

    /** The change may have reached the log, so a 503 would promise too much. */
    static void sendUnknown(Response response, UnavailableException unsettled) {
        HttpAnswers.sendError(
                response,
                HttpResponseStatus.GATEWAY_TIMEOUT,
                "unknown",
                unsettled.getMessage() + "; send the same request again");
    }

    private static <T> void sendList(Response response, String field, List<T> items, BiConsumer<T, JsonOut> writer) {
        response.json(out ->
                out.object(() -> out.name(field).array(() -> items.forEach(item -> writer.accept(item, out)))));
    }

    private static String nameIn(Request request) {
        return request.path().substring(ALL.length() + 1).split("/", -1)[0];
    }
}
