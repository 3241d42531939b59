package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.model.Ancestor;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Waits for what comes of a vouch that a node has taken.
 *
 * @param before that node's status from before the vouch
 */
record VouchWatch(ConnectOptions connection, String address, NodeStatus before, Vouch vouch) {
    /** A little longer than the node goes on trying. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(150);

    private static final Duration ASK_LIMIT = Duration.ofSeconds(5);
    private static final Duration MOST_SILENCE = Duration.ofSeconds(20);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    /** Returns what to tell the operator. */
    String await() {
        long deadlineNanos =
                System.nanoTime() + connection.timeoutOr(DEFAULT_TIMEOUT).toNanos();
        try (ClientRuntime runtime = ClientRuntime.start(1);
                NodeHandle node = connection.openNode(runtime, address)) {
            long heardNanos = System.nanoTime();
            for (NodeStatus last = before; ; LockSupport.parkNanos(BETWEEN_LOOKS.toNanos())) {
                NodeStatus now = node.status(ASK_LIMIT).exceptionally(_ -> null).join();
                if (now != null) {
                    last = now;
                    heardNanos = System.nanoTime();
                } else if (System.nanoTime() - heardNanos > MOST_SILENCE.toNanos()) {
                    throw new CommandFailure(
                            ExitCode.UNAVAILABLE,
                            last.node()
                                    + " has stopped answering, and the vouch may still take effect. Start that node, and see 'kestrel status'.");
                }
                boolean isLate = System.nanoTime() - deadlineNanos > 0;
                if (!Objects.equals(last.history(), before.history())) {
                    if (last.leader() != null || isLate) return begun(last);
                } else if (now != null && outcomeOf(now) instanceof String outcome) {
                    return outcome;
                } else if (isLate) {
                    throw new CommandFailure(ExitCode.UNAVAILABLE, last.node() + " is waiting: " + last.waitingFor());
                }
            }
        }
    }

    /** Null while a history is about to begin. */
    private @Nullable String outcomeOf(NodeStatus status) {
        if (!(status.details().get("vouch") instanceof Map<?, ?> attempt)) return null;
        String noHistory = "No new history has begun: " + attempt.get("reason");
        return switch (String.valueOf(attempt.get("state"))) {
            case "needless" -> "The running voters are enough as they are, so no new history is needed.";
            case "refused" -> throw CommandFailure.invalid(noHistory);
            case "waiting" -> {
                if (vouch.all()) throw new CommandFailure(ExitCode.UNAVAILABLE, noHistory);
                yield status.node() + " has your word. " + noHistory;
            }
            default -> null;
        };
    }

    private static String begun(NodeStatus status) {
        String fork = status.ancestors().stream()
                .findFirst()
                .map(parent -> " It keeps the events through position %d. %s"
                        .formatted(parent.fork().position().value(), whoFollows(parent)))
                .orElse("");
        String leader = status.leader() == null ? " It has no leader yet; see 'kestrel status'." : "";
        return "The cluster has gone on as history " + status.history() + "." + fork + leader;
    }

    private static String whoFollows(Ancestor parent) {
        return switch (parent.followers()) {
            case EVERYONE ->
                "Clients that have seen no more carry on, and readers from position %d or before."
                        .formatted(parent.sharedThrough().value());
            case READERS ->
                "Restart the clients. Readers carry on from position %d or before."
                        .formatted(parent.sharedThrough().value());
            case NOBODY -> "Restart the clients, and rebuild the readers.";
        };
    }
}
