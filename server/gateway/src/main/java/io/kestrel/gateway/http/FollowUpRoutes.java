package io.kestrel.gateway.http;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.Causes;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Settlement;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Administration;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;

/** Lists, retries and dismisses declined follow-ups. The arguments of a change are in its body, which the audit log shows. */
record FollowUpRoutes(Administration admin) {
    private static final String DECLINED = "/v1/declined-follow-ups";

    private record Wanted(Position position, boolean force) {
        static Wanted read(JsonIn in, String... fields) {
            Position position = null;
            boolean force = false;
            for (String field : in.fields(fields)) {
                if (field.equals("force")) force = in.flag();
                else position = in.position();
            }
            if (position == null)
                throw InvalidRequestException.malformed("position", "is missing; take one from GET " + DECLINED);
            return new Wanted(position, force);
        }
    }

    List<Route> all() {
        return List.of(
                Route.get(DECLINED, this::list, "after"),
                Route.post(DECLINED + "/retry", this::retry).needing(Grant.RULES),
                Route.post(DECLINED + "/dismiss", this::dismiss).needing(Grant.RULES));
    }

    private void list(Request request, Call call, Response response) {
        Position after = Objects.requireNonNullElse(request.position("after"), Position.START);
        DeclinedFollowUps page = call.followUps(admin).declined(after);
        response.json(out -> out.object(() -> out.name("followUps")
                .array(() -> page.followUps().forEach(entry -> write(entry, out)))
                .field("unsettled", page.unsettled())
                .field("unlisted", page.unlisted())));
    }

    private void retry(Request request, Call call, Response response) {
        Wanted wanted = request.json(in -> Wanted.read(in, "position", "force"));
        settle(response, () -> call.followUps(admin).retry(wanted.position, wanted.force));
    }

    private void dismiss(Request request, Call call, Response response) {
        Wanted wanted = request.json(in -> Wanted.read(in, "position"));
        settle(response, () -> call.followUps(admin).dismiss(wanted.position));
    }

    private static void settle(Response response, Supplier<Settlement> attempt) {
        Settlement answer;
        try {
            answer = attempt.get();
        } catch (RuntimeException e) {
            if (!(Causes.unwrap(e) instanceof UnavailableException unsettled)) throw e;
            ConsumerRoutes.sendUnknown(response, unsettled);
            return;
        }
        HttpResponseStatus status = switch (answer.outcome()) {
            case COMMITTED, DROPPED, DISMISSED -> HttpResponseStatus.OK;
            case OVERTAKEN -> HttpResponseStatus.CONFLICT;
            case DECLINED -> HttpResponseStatus.PRECONDITION_FAILED;
        };
        response.json(
                status,
                out -> out.object(() -> out.field(
                                "outcome", answer.outcome().name().toLowerCase(Locale.ROOT))
                        .field("duplicate", answer.duplicate())
                        .field("explanation", answer.explanation())
                        .name("later")
                        .array(() -> answer.later().forEach(later -> write(later, out)))));
    }

    private static void write(DeclinedFollowUps.Entry entry, JsonOut out) {
        out.object(() -> out.position("position", entry.position())
                .field("due", entry.due())
                .field("reason", entry.reason())
                .field("types", entry.types())
                .field("tags", entry.tags()));
    }

    private static void write(Settlement.LaterEvents later, JsonOut out) {
        out.object(() -> out.field("tag", later.tag())
                .field("count", later.count())
                .name("latest")
                .array(() -> later.latest()
                        .forEach(event -> out.object(
                                () -> out.position("position", event.position()).field("type", event.type())))));
    }
}
