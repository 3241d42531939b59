package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.Keys;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Administration;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists, sets, removes and checks rules. Whoever may read may list them, since a Declined names them anyway. */
record RuleRoutes(Administration admin) {
    private static final String ONE_RULE = "/v1/rules/" + Route.NAME;

    List<Route> all() {
        return List.of(
                Route.get("/v1/rules", RuleRoutes::list, "after", "tag", "limit", "consistency", "atLeast"),
                Route.get(ONE_RULE, RuleRoutes::show, "consistency", "atLeast"),
                Route.of(HttpMethod.PUT, ONE_RULE, this::set).needing(Grant.RULES),
                Route.of(
                                HttpMethod.DELETE,
                                ONE_RULE,
                                (request, call, response) -> change(null, false, request, call, response))
                        .needing(Grant.RULES),
                Route.post("/v1/admin/check-rule", this::check)
                        .needing(Grant.RULES)
                        .taking("after"));
    }

    private static void list(Request request, Call call, Response response) {
        long limit =
                request.parameter("limit") instanceof String text ? Request.wholeNumber("limit", text) : Long.MAX_VALUE;
        RuleList first = firstPage(Objects.requireNonNullElse(request.parameter("after"), ""), request, call);
        var truncated = new AtomicBoolean();
        response.json(out -> out.object(() -> out.name("rules")
                .array(() -> truncated.set(writeAll(first, request.parameter("tag"), limit, call, out)))
                .field("truncated", truncated.get())
                .position("head", first.head())));
    }

    /** Returns whether the limit cut the list short. Given a tag, it writes only the rules that cover it. */
    private static boolean writeAll(RuleList first, @Nullable String tag, long limit, Call call, JsonOut out) {
        long left = limit;
        RuleList page = first;
        while (true) {
            for (Rule rule : page.rules()) {
                if (tag != null && !rule.covers(tag)) continue;
                if (left-- == 0) return true;
                RuleJson.write(rule, out);
            }
            if (!page.truncated()) return false;
            page = call.rules(page.rules().getLast().name(), Consistency.atLeast(page.head()));
        }
    }

    private static void show(Request request, Call call, Response response) {
        String name = request.lastSegment();
        Limits.validateRuleName(name);
        List<Rule> next = firstPage(Call.justBefore(name), request, call).rules();
        if (!next.isEmpty() && next.getFirst().name().equals(name))
            response.json(out -> RuleJson.write(next.getFirst(), out));
        else
            HttpAnswers.sendError(
                    response, HttpResponseStatus.NOT_FOUND, "not_found", "there is no rule named " + name);
    }

    private static RuleList firstPage(String afterName, Request request, Call call) {
        return Reach.of(request).in(call.numbering()).satisfy(wanted -> call.rules(afterName, wanted), RuleList::head);
    }

    private void set(Request request, Call call, Response response) {
        RuleJson.Given given = request.json(in -> RuleJson.read(in, request.lastSegment()));
        change(given.rule(), given.force(), request, call, response);
    }

    private void change(@Nullable Rule rule, boolean force, Request request, Call call, Response response) {
        answerChange(
                request,
                response,
                key -> call.changeRule(admin, new RuleChange(request.lastSegment(), rule, key, force)));
    }

    /** @param change takes the key */
    static void answerChange(Request request, Response response, Function<String, Position> change) {
        String key = Objects.requireNonNullElseGet(request.idempotencyKey(), Keys::next);
        Position position;
        try {
            position = change.apply(key);
        } catch (RuntimeException e) {
            if (!(Causes.unwrap(e) instanceof UnavailableException unsettled)) throw e;
            // It may have reached the log, so a 503 would promise too much.
            HttpAnswers.send(response, new AppendResult.Unknown(String.valueOf(unsettled.getMessage())), key);
            return;
        }
        response.json(out -> out.object(() -> out.position("position", position)));
    }

    private void check(Request request, Call call, Response response) {
        Rule rule = request.json(in -> RuleJson.read(in, null)).rule();
        RuleViolations page = call.checkRule(admin, rule, Objects.requireNonNullElse(request.parameter("after"), ""));
        response.json(out -> out.object(() -> {
            out.name("violations")
                    .array(() -> page.violations().forEach(found -> out.object(() -> write(found, out))))
                    .name("followUps")
                    .array(() -> page.followUps()
                            .forEach(found -> out.object(() ->
                                    out.position("position", found.position()).field("reason", found.reason()))))
                    .field("checked", page.checked())
                    .position("head", page.head());
            if (!page.resumeAfter().isEmpty()) out.field("resumeAfter", page.resumeAfter());
        }));
    }

    private static void write(RuleViolations.Violation found, JsonOut out) {
        out.field("tag", found.tag()).field("balance", found.balance());
        if (found.missingAmounts() > 0)
            out.field("missingAmounts", found.missingAmounts()).field("missingAt", found.missingAt());
    }
}
