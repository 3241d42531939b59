package io.kestrel.lab.torture.load;

import io.kestrel.client.NodeHandle;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Causes;
import io.kestrel.model.Cursors;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The history that calls to one node name. The run's vouches are true, so it keeps its positions through them, and a node takes those only
 * with a history. A call that is turned away because its node has moved on counts as refused, so it must not be applied.
 */
final class NodeHistory {
    private static final Duration AGE_OF_A_STATUS = Duration.ofSeconds(1);

    /** More than a log grows between two statuses, and less than a cursor jumps between two forks. */
    private static final long MOST_GROWTH = 500_000;

    private final Map<Optional<UUID>, NodeStatus> lastReady = new ConcurrentHashMap<>();
    private final NodeHandle node;
    private final Consumer<String> onFalseAnswer;
    private final AtomicBoolean asking = new AtomicBoolean();

    /** Null until the first fork. */
    private volatile @Nullable UUID name;

    /** @param onFalseAnswer is told if the node has turned away the history that it is in */
    NodeHistory(NodeHandle node, Consumer<String> onFalseAnswer) {
        this.node = node;
        this.onFalseAnswer = onFalseAnswer;
    }

    @Nullable
    UUID name() {
        return name;
    }

    List<AppendResult> append(Function<@Nullable UUID, List<AppendResult>> attempt) {
        UUID named = name;
        List<AppendResult> results = attempt.apply(named);
        if (results.stream().noneMatch(NodeHistory::isOtherHistory)) return results;
        check(named);
        return refusedInPlaceOfOtherHistory(results);
    }

    <T> T ask(Function<@Nullable UUID, T> attempt) {
        UUID named = name;
        try {
            return attempt.apply(named);
        } catch (RuntimeException failure) {
            if (!isOtherHistory(failure)) throw failure;
            check(named);
            throw new UnavailableException(String.valueOf(failure.getMessage()), Duration.ZERO);
        }
    }

    /** In the background, since the call's time is judged. */
    private void check(@Nullable UUID turnedAway) {
        if (!Objects.equals(turnedAway, name) || asking.getAndSet(true)) return;
        var _ = refresh().whenComplete((status, _) -> {
            asking.set(false);
            if (status != null && status.ready() && Objects.equals(turnedAway, nameOf(status)))
                onFalseAnswer.accept(status.node() + " turned away a call of its own history");
        });
    }

    CompletableFuture<NodeStatus> refresh() {
        return node.status(Calls.TIMEOUT).thenApply(status -> {
            if (!status.ready()) return status;
            lastReady.put(Optional.ofNullable(status.history()), status);
            name = nameOf(status);
            return status;
        });
    }

    /** Empty unless the node answers, has kept that cursor, and soon shows that it has reached it. */
    Optional<Position> positionOf(long cursor) {
        if (!Cursors.isBeyondPositions(cursor)) return Optional.of(Position.of(cursor));
        var found = new AtomicReference<@Nullable Position>();
        Patience.within(AGE_OF_A_STATUS, () -> {
            NodeStatus status = refresh().exceptionally(_ -> null).join();
            if (status == null || !status.ready()) return true;
            found.set(Cursors.of(status)
                    .find(cursor)
                    .filter(at -> !at.isAfter(status.head()))
                    .orElse(null));
            return found.get() != null;
        });
        return Optional.ofNullable(found.get());
    }

    /** By the histories that the node has shown. The last answers before all nodes die are those that the run most needs to check. */
    Stream<Position> lastKnownPositionOf(long cursor) {
        return lastReady.values().stream()
                .flatMap(
                        status -> Cursors.of(status)
                                .find(cursor)
                                .filter(at -> at.value() <= status.head().value() + MOST_GROWTH)
                                .stream());
    }

    private static @Nullable UUID nameOf(NodeStatus status) {
        return status.ancestors().isEmpty() ? null : status.history();
    }

    static List<AppendResult> refusedInPlaceOfOtherHistory(List<AppendResult> results) {
        return results.stream()
                .map(result ->
                        isOtherHistory(result) ? new AppendResult.Refused(result.toString(), Duration.ZERO) : result)
                .toList();
    }

    static boolean isOtherHistory(RuntimeException failure) {
        return Causes.unwrap(failure) instanceof InvalidRequestException invalid && isOtherHistory(invalid.answer());
    }

    private static boolean isOtherHistory(AppendResult result) {
        return result instanceof Invalid invalid && invalid.kind() == Invalid.Kind.OTHER_HISTORY;
    }
}
