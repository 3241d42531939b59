package io.kestrel.node.api;

import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Settlement;
import io.kestrel.model.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an operator can ask about the follow-ups that rules decline. One is known by the last position of the append that carries it.
 * After an {@link UnavailableException} a retry or a dismissal may or may not take effect, and making it again settles that.
 */
public interface FollowUps {
    /** Whether this {@code resumeAfter} comes from {@link #check}, and is not one of the rule's tags. */
    boolean continuesCheck(Rule rule, String resumeAfter);

    /**
     * The next few pending ones that the rule would decline. It need not be in force.
     *
     * @param resumeAfter empty to begin
     */
    CompletableFuture<RuleViolations> check(Rule rule, String resumeAfter, Caller caller);

    CompletableFuture<DeclinedFollowUps> declined(Position after, Caller caller);

    /** @param requireType is given the type of each of its events first, and throws if the caller may not append it. Null allows all. */
    CompletableFuture<Settlement> retry(
            Position position, boolean force, @Nullable Consumer<String> requireType, Caller caller);

    CompletableFuture<Settlement> dismiss(Position position, @Nullable Consumer<String> requireType, Caller caller);
}
