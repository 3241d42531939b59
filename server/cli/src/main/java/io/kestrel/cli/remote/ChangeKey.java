package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.client.Admin;
import io.kestrel.model.Keys;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.UnavailableException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Makes a change of a rule or a pool safe to repeat. A repeat with a new key would leave the first copy free to arrive later. */
final class ChangeKey {
    @Option(
            names = {"-k", "--key"},
            paramLabel = "KEY",
            description = "An idempotency key, to settle a change whose outcome was unknown.")
    @Nullable
    String given;

    /** @param rule null to remove it */
    Position settle(Admin admin, String name, @Nullable Rule rule, boolean force) {
        var change = new RuleChange(name, rule, Objects.requireNonNullElseGet(given, Keys::next), force);
        return settle(name, change.key(), onSending -> send(admin, change, onSending), () -> isInForce(admin, change));
    }

    /** @param pool null to remove it */
    Position settle(Admin admin, String name, @Nullable Pool pool) {
        var change = new PoolChange(name, pool, Objects.requireNonNullElseGet(given, Keys::next));
        return settle(
                name,
                change.key(),
                onSending -> admin.change(change, onSending),
                () -> admin.pool(name).equals(Optional.ofNullable(pool)));
    }

    private Position settle(String name, String key, Function<Runnable, Position> send, BooleanSupplier isInForce) {
        Position position;
        // A key that is given may have been sent by an earlier command.
        var mayHaveBeenSent = new AtomicBoolean(given != null);
        try {
            position = send.apply(() -> mayHaveBeenSent.set(true));
        } catch (UnavailableException e) {
            if (!mayHaveBeenSent.get())
                throw new CommandFailure(
                        ExitCode.UNAVAILABLE, "No node of the cluster is ready, so nothing was changed.");
            throw new CommandFailure(
                    ExitCode.UNKNOWN,
                    "%s\nTo settle it, repeat this command with --key %s\nUntil then it could undo a later change."
                            .formatted(e.getMessage(), key));
        }
        if (given != null && !isInForce.getAsBoolean()) {
            throw new CommandFailure(
                    ExitCode.CONFLICT,
                    "That change was made at position %s, and %s has been changed since. To make it again, leave out --key."
                            .formatted(position, name));
        }
        return position;
    }

    /** Millions of pending follow-ups take longer to check than one call may. */
    private static Position send(Admin admin, RuleChange change, Runnable beforeSending) {
        while (true) {
            try {
                return admin.change(change, beforeSending);
            } catch (UnavailableException e) {
                if (!String.valueOf(e.getMessage()).contains(RuleChange.STILL_CHECKING)) throw e;
            }
        }
    }

    private static boolean isInForce(Admin admin, RuleChange change) {
        Optional<Rule> present = admin.rules().stream()
                .filter(rule -> rule.name().equals(change.name()))
                .findAny();
        return present.equals(Optional.ofNullable(change.rule()));
    }
}
