package io.kestrel.gateway.http;

import io.kestrel.gateway.call.AdminRejectedException;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Abandoned;
import io.kestrel.model.AppendResult.BrokenClause;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.BrokenRule;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.AppendResult.FailedMember;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Missed;
import io.kestrel.model.AppendResult.MissingAmount;
import io.kestrel.model.AppendResult.PastDeadline;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.AppendResult.Unknown;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limit;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The six answers as HTTP statuses and JSON. Every failure has an {@code error} and a {@code message}. */
final class HttpAnswers {
    private HttpAnswers() {}

    static void send(Response response, AppendResult answer, String key) {
        response.json(statusOf(answer, response), out -> write(out, answer, key));
    }

    /** A group has the status of its first member that did not commit, unless one may have. */
    static void send(Response response, Group group, List<AppendResult> answers) {
        AppendResult decisive = answers.stream()
                .filter(Unknown.class::isInstance)
                .findFirst()
                .or(() -> answers.stream()
                        .filter(answer -> !(answer instanceof Committed))
                        .findFirst())
                .orElse(answers.getFirst());
        response.json(
                statusOf(decisive, response),
                out -> out.object(() -> out.name("results").array(() -> {
                    for (int i = 0; i < answers.size(); i++)
                        write(out, answers.get(i), group.members().get(i).key());
                })));
    }

    /** The earlier positions are nested, so that no careless client takes them for its own. */
    static void sendKeyReused(Response response, Invalid answer, @Nullable Committed earlier) {
        response.json(
                statusOf(answer, response),
                out -> out.object(() -> {
                    invalid(out, answer);
                    if (earlier != null)
                        out.name("earlier")
                                .object(() ->
                                        out.field("first", earlier.first()).position("last", earlier.last()));
                }));
    }

    static void sendFailure(Response response, RuntimeException failure) {
        if (failure instanceof AdminRejectedException) {
            sendError(response, HttpResponseStatus.CONFLICT, "rejected", String.valueOf(failure.getMessage()));
            return;
        }
        RuntimeException reason = AdmissionControl.explain(failure);
        if (reason instanceof UnavailableException unavailable && response.mustInviteRetry()) {
            EventSources.sendRetry(response, unavailable.asRefusal());
            return;
        }
        send(
                response,
                reason instanceof InvalidRequestException invalid
                        ? invalid.answer()
                        : ((UnavailableException) reason).asRefusal(),
                "");
    }

    static void sendError(Response response, HttpResponseStatus status, String error, String message) {
        response.json(status, out -> out.object(() -> out.field("error", error).field("message", message)));
    }

    private static HttpResponseStatus statusOf(AppendResult answer, Response response) {
        return switch (answer) {
            case Committed _ -> HttpResponseStatus.OK;
            case Conflict _ -> HttpResponseStatus.CONFLICT;
            case Declined _ -> HttpResponseStatus.PRECONDITION_FAILED;
            case Unknown _ -> HttpResponseStatus.GATEWAY_TIMEOUT;
            case Refused refused -> {
                response.header(
                        "Retry-After",
                        Math.max(1, Math.ceilDiv(refused.retryAfter().toMillis(), 1000)));
                yield HttpResponseStatus.SERVICE_UNAVAILABLE;
            }
            case Invalid invalid ->
                switch (invalid.kind()) {
                    case MALFORMED -> HttpResponseStatus.BAD_REQUEST;
                    case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
                    case UNAUTHENTICATED -> {
                        response.header("WWW-Authenticate", "Bearer");
                        yield HttpResponseStatus.UNAUTHORIZED;
                    }
                    case TOO_LARGE -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
                    case KEY_REUSED, BEYOND_HEAD, OTHER_HISTORY -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
                };
        };
    }

    private static void write(JsonOut out, AppendResult answer, String key) {
        out.object(() -> {
            switch (answer) {
                case Committed(Position first, Position last, boolean duplicate, List<String> picked) -> {
                    out.field("first", first).position("last", last).field("duplicate", duplicate);
                    if (!picked.isEmpty()) out.field("picked", picked);
                }
                case Conflict conflict -> conflict(out, conflict);
                case Refused(String reason, Duration retryAfter) ->
                    out.field("error", "refused")
                            .field("message", reason)
                            .field("retryAfterMillis", retryAfter.toMillis());
                case Declined declined -> declined(out.field("error", "declined"), declined);
                case Unknown(String reason) ->
                    out.field("error", "unknown").field("message", reason).field("key", key);
                case Invalid invalid -> invalid(out, invalid);
            }
        });
    }

    static void declined(JsonOut out, Declined declined) {
        out.field("message", declined.explanation());
        switch (declined.reason()) {
            case BrokenLimit(int limit, String tag, long balance, long atMost) ->
                out.field("limit", limit)
                        .field("tag", tag)
                        .field("balance", balance)
                        .field("atMost", atMost);
            case BrokenRule(String rule, String tag, long balance, long atMost) -> {
                out.field("rule", rule).field("tag", tag).field("balance", balance);
                if (atMost != Limit.UNBOUNDED) out.field("atMost", atMost);
            }
            case MissingAmount(String rule, String tag) ->
                out.field("rule", rule).field("tag", tag).field("missingAmount", true);
            case PastDeadline(Instant notAfter, Instant timestamp) ->
                out.field("notAfter", notAfter).field("timestamp", timestamp);
            case AppendResult.StaleReceipt(String consumer) ->
                out.field("consumer", consumer).field("staleReceipt", true);
            case AppendResult.NoneFits() -> out.field("noneFits", true);
            case AppendResult.UnusablePool unusable ->
                out.field("pool", unusable.pool())
                        .field("problem", unusable.problem().word());
            case Abandoned() -> out.field("abandoned", true);
        }
        out.position("position", declined.position()).field("duplicate", declined.duplicate());
    }

    private static void invalid(JsonOut out, Invalid invalid) {
        out.field("error", "invalid")
                .field("kind", invalid.kind().name().toLowerCase(Locale.ROOT))
                .field("field", invalid.field())
                .field("message", invalid.field() + " " + invalid.message());
    }

    private static void conflict(JsonOut out, Conflict conflict) {
        out.field("error", "conflict");
        switch (conflict.cause()) {
            case BrokenClause(int clause, Position position) ->
                out.field(
                                "message",
                                "the event at position %s breaks clause %d; read and decide again"
                                        .formatted(position, clause))
                        .field("clause", clause)
                        .position("position", position);
            case FailedMember(int member) ->
                out.field("message", "member %d did not newly commit, and this one assumed it".formatted(member))
                        .field("member", member);
        }
        Missed missed = conflict.missed();
        if (missed == null) return;
        out.name("missed")
                .object(() -> out.name("events")
                        .array(() -> missed.events().forEach(out::event))
                        .position("head", missed.head())
                        .field("truncated", missed.truncated()));
    }
}
