package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.PoolLookup;
import io.kestrel.node.api.Administration;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows, sets and removes pools. */
record PoolRoutes(Administration admin) {
    private static final String ONE_POOL = "/v1/pools/" + Route.NAME;

    List<Route> all() {
        return List.of(
                Route.get(ONE_POOL, this::show, "consistency", "atLeast"),
                Route.of(HttpMethod.PUT, ONE_POOL, this::set).needing(Grant.RULES),
                Route.of(
                                HttpMethod.DELETE,
                                ONE_POOL,
                                (request, call, response) -> change(null, request, call, response))
                        .needing(Grant.RULES));
    }

    static Pick pick(JsonIn in) {
        List<String> pools = List.of();
        long count = 0;
        for (String field : in.fields("pools", "count")) {
            if (field.equals("pools")) pools = in.list(PoolLimits.POOLS_PER_PICK, JsonIn::string);
            else count = in.wholeNumber();
        }
        return new Pick(pools, (int) Math.min(count, Integer.MAX_VALUE));
    }

    private void show(Request request, Call call, Response response) {
        String name = request.lastSegment();
        PoolLookup found = Reach.of(request)
                .in(call.numbering())
                .satisfy(wanted -> call.pools(admin).lookUp(name, wanted), PoolLookup::head);
        if (found.pool() instanceof Pool pool) response.json(out -> out.object(() -> write(pool, out)));
        else
            HttpAnswers.sendError(
                    response, HttpResponseStatus.NOT_FOUND, "not_found", "there is no pool named " + name);
    }

    private static void write(Pool pool, JsonOut out) {
        out.field("name", pool.name()).field("rule", pool.rule()).field("rows", pool.rows());
    }

    private void set(Request request, Call call, Response response) {
        change(request.json(in -> read(in, request.lastSegment())), request, call, response);
    }

    private static Pool read(JsonIn in, String name) {
        String rule = "";
        List<List<String>> rows = List.of();
        for (String field : in.fields("name", "rule", "rows")) {
            switch (field) {
                case "rule" -> rule = in.string();
                case "rows" -> rows = in.list(PoolLimits.TAGS, row -> row.list(PoolLimits.TAGS, JsonIn::string));
                default -> {
                    if (!in.string().equals(name)) throw in.malformed("differs from the name in the URL; leave it out");
                }
            }
        }
        return new Pool(name, rule, rows);
    }

    private void change(@Nullable Pool pool, Request request, Call call, Response response) {
        RuleRoutes.answerChange(
                request, response, key -> call.pools(admin).change(new PoolChange(request.lastSegment(), pool, key)));
    }
}
