package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Permit;
import io.kestrel.gateway.access.StatusFilter;
import io.kestrel.gateway.call.AdminRejectedException;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Cursors;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.TopReport;
import io.kestrel.model.Vouch;
import io.kestrel.node.api.Administration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes for operators. A node serves them before it is ready, since some are how it becomes ready. */
final class AdminRoutes {
    static final String STATUS = "/v1/status";

    private AdminRoutes() {}

    static List<Route> all(Administration admin) {
        return List.of(
                Route.get(STATUS, (_, call, response) -> response.json(out -> status(call.status(), out)))
                        .nonBlocking(),
                Route.get(
                                "/v1/cluster",
                                (_, call, response) ->
                                        response.when(admin.survey(), nodes -> cluster(nodes, call.permit(), response)))
                        .nonBlocking(),
                Route.get("/v1/top", (_, call, response) -> {
                    call.permit().requireToReadEverything();
                    TopReport report = admin.top().join();
                    response.json(out -> out.object(() -> report.fields().forEach(out::field)));
                }),
                Route.post("/v1/admin/init", (request, _, response) -> {
                    arguments(request);
                    UUID history = AdminRejectedException.await(admin.found());
                    response.json(out -> out.object(() -> out.field("history", history)));
                }),
                step(
                        "add-voter",
                        given -> admin.addVoter(required(given, "id"), required(given, "peer")),
                        "id",
                        "peer"),
                step(
                        "replace-voter",
                        given -> admin.replaceVoter(
                                required(given, "replaced"), required(given, "id"), required(given, "peer")),
                        "replaced",
                        "id",
                        "peer"),
                step("remove-voter", given -> admin.removeVoter(required(given, "id")), "id"),
                step("declare-emptied", given -> admin.declareEmptied(required(given, "id")), "id"),
                step("transfer-leader", given -> admin.transferLeadership(given.get("id")), "id"),
                step("confirm-clock", _ -> admin.confirmClock()),
                Route.post("/v1/admin/vouch", (request, _, response) -> done(admin.vouch(vouch(request)), response)));
    }

    private static Vouch vouch(Request request) {
        if (!request.hasBody()) return Vouch.PLAIN;
        return request.json(in -> {
            Set<String> set = new HashSet<>();
            for (String field : in.fields("acceptLoss", "parentDead", "all")) if (in.flag()) set.add(field);
            return Vouch.of(set.contains("acceptLoss"), set.contains("parentDead"), set.contains("all"));
        });
    }

    private static void cluster(List<NodeStatus> nodes, Permit permit, Response response) {
        response.json(out -> out.object(() ->
                out.name("nodes").array(() -> nodes.forEach(node -> status(StatusFilter.shownTo(permit, node), out)))));
    }

    private static void status(NodeStatus status, JsonOut out) {
        out.object(() -> out.field("node", status.node())
                .field("role", status.role().name().toLowerCase(Locale.ROOT))
                .field("ready", status.ready())
                .field("leader", status.leader())
                .field("head", status.head())
                .field("cursor", Cursors.of(status).cursorOf(status.head()))
                .field("term", status.term())
                .field("history", status.history())
                .name("ancestors")
                .array(() -> status.ancestors().forEach(ancestor -> ancestor(ancestor, out)))
                .field("waitingFor", status.waitingFor())
                .name("members")
                .array(() -> status.members().forEach(member -> member(member, out)))
                .field("details", status.details()));
    }

    private static void ancestor(Ancestor ancestor, JsonOut out) {
        out.object(() -> out.field("history", ancestor.history())
                .field("cause", ancestor.cause().name().toLowerCase(Locale.ROOT))
                .name("fork")
                .object(() -> out.field("entry", ancestor.fork().entry())
                        .field("position", ancestor.fork().position())
                        .field("hash", ancestor.fork().hash()))
                .field("sharedThrough", ancestor.sharedThrough())
                .field("followers", ancestor.followers().name().toLowerCase(Locale.ROOT))
                .field("sameCluster", ancestor.sameCluster())
                .field("forgotten", ancestor.forgotten()));
    }

    private static void member(Member member, JsonOut out) {
        out.object(() -> {
            out.field("id", member.id())
                    .field("peer", member.peerAddress())
                    .field("grpc", member.grpcAddress())
                    .field("http", member.httpAddress())
                    .field("voter", member.voter());
            if (!member.zone().isEmpty()) out.field("zone", member.zone());
        });
    }

    private static Route step(
            String name, Function<Map<String, String>, CompletableFuture<Void>> action, String... fields) {
        return Route.post(
                "/v1/admin/" + name,
                (request, _, response) -> done(action.apply(arguments(request, fields)), response));
    }

    private static void done(CompletableFuture<Void> step, Response response) {
        AdminRejectedException.await(step);
        response.json(out -> out.object(() -> {}));
    }

    private static Map<String, String> arguments(Request request, String... fields) {
        if (!request.hasBody()) return Map.of();
        return request.json(in -> {
            Map<String, String> given = new HashMap<>();
            for (String field : in.fields(fields)) given.put(field, in.string());
            return given;
        });
    }

    private static String required(Map<String, String> given, String field) {
        String value = given.getOrDefault(field, "");
        if (value.isEmpty()) throw InvalidRequestException.malformed(field, "is missing or empty");
        return value;
    }
}
