package io.kestrel.gateway.call;

import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.BrokenLimit;
import io.kestrel.model.AppendResult.Declined;
import io.kestrel.model.Consistency;
import io.kestrel.model.Limit;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The log does not keep which types a closed key's limit counted. So a token that reads only some is never shown the stored balance, but
 * that of its own limit at the same position. For a resend the two are the same.
 */
final class OwnBalance {
    private OwnBalance() {}

    static CompletableFuture<AppendResult> in(
            Declined closed, BrokenLimit broken, Limit own, EventStore store, Caller caller) {
        List<Selection> selections = Stream.of(own.taken(), own.returned())
                .filter(query -> !query.items().isEmpty())
                .map(query -> (own.sum() ? Selection.sum(query) : Selection.count(query))
                        .before(Position.of(closed.position().value() + 1)))
                .toList();
        return store.read(new Read(selections, Consistency.atLeast(closed.position())), caller)
                .thenApply(found -> {
                    long balance = found.matches().stream()
                            .map(matches -> total(matches, own))
                            .reduce(BigInteger::subtract)
                            .orElseThrow()
                            .min(BigInteger.valueOf(Long.MAX_VALUE))
                            .max(BigInteger.valueOf(Long.MIN_VALUE))
                            .longValue();
                    return new Declined(
                            new BrokenLimit(broken.limit(), own.tag(), balance, own.atMost()), closed.position(), true);
                });
    }

    private static BigInteger total(Matches matches, Limit limit) {
        return limit.sum() ? matches.sum() : BigInteger.valueOf(matches.count());
    }
}
