package io.kestrel.gateway.access;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one call rests on. It is checked when the call begins, and again before each piece of a long answer.
 *
 * @param call the method or route, as the audit log names it
 */
public record Permit(
        TokenState token,
        Grant needed,
        String call,
        @Nullable SocketAddress from,
        AuditLog audit) {
    public Permit require() {
        require(needed);
        return this;
    }

    /** For one request of a stream that carries several kinds. */
    public void require(Grant grant) {
        try {
            token.require(grant);
        } catch (InvalidRequestException denial) {
            audit.denied(token, call, from, String.valueOf(denial.getMessage()));
            throw denial;
        }
    }

    public Scope scope() {
        return token.scope();
    }

    public boolean readsEverything() {
        return !token.limitsTypes() || scope().reads().isAll();
    }

    /** For a call whose answer may quote events of any type. */
    public void requireToReadEverything() {
        if (!readsEverything()) throw forbid("call", "may show events of any type, and this token reads only some");
    }

    /** Logs a denial, and returns it to be thrown. */
    public InvalidRequestException forbid(String field, String why) {
        audit.denied(token, call, from, field + ": " + why);
        return new InvalidRequestException(new AppendResult.Invalid(AppendResult.Invalid.Kind.FORBIDDEN, field, why));
    }

    /** A read can wait an hour for a position that does not exist yet. It fails as soon as its token is revoked. */
    public <T> CompletableFuture<T> stillHoldsFor(Consistency reach, CompletableFuture<T> answer) {
        if (needed != Grant.READ || !(reach instanceof Consistency.AtLeast) || answer.isDone()) return answer;
        CompletableFuture<T> guarded = answer.thenApply(result -> {
            require();
            return result;
        });
        Runnable end = () -> guarded.completeExceptionally(TokenState.withdrawn());
        token.whenRevoked(end);
        return guarded.whenComplete((_, _) -> token.forget(end));
    }

    /** Does the call's work. If that takes more than the right to append, it is logged first, so that not even a crash hides it. */
    public void audited(Supplier<String> arguments, Runnable work) {
        if (needed.compareTo(Grant.RULES) < 0) {
            work.run();
            return;
        }
        audit.adminCall(this, arguments.get());
        try {
            work.run();
        } catch (RuntimeException failure) {
            audit.adminCallFailed(this, String.valueOf(Causes.unwrap(failure).getMessage()));
            throw failure;
        }
    }
}
