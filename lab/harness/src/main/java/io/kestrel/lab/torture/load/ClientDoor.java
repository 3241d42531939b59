package io.kestrel.lab.torture.load;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.check.Call;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** The full client, as applications use it. Its hidden retries must keep the promises too. */
record ClientDoor(KestrelClient client) implements Door {
    @Override
    public String node() {
        return Call.ANY_NODE;
    }

    @Override
    public Call.Route route() {
        return Call.Route.CLIENT;
    }

    @Override
    public List<AppendResult> append(Group group, Duration timeout) {
        Optional<UUID> named = client.history();
        List<AppendResult> results =
                client.withTimeout(timeout).append(positionsIn(named).in(group));
        return named.equals(client.history()) ? results : NodeHistory.refusedInPlaceOfOtherHistory(results);
    }

    @Override
    public AppendResult abandon(String key, Duration timeout) {
        return client.withTimeout(timeout).abandon(key);
    }

    @Override
    public ReadResult read(Read read, Duration timeout) {
        return ask(positions -> client.withTimeout(timeout).read(positions.in(read)));
    }

    @Override
    public Feed subscribe(Query query, Position after) {
        return Feed.of(client.subscribe(query, own(after)));
    }

    @Override
    public KeyLookup lookUp(String key, Consistency consistency, Duration timeout) {
        return ask(positions -> client.withTimeout(timeout).lookUp(key, positions.in(consistency)));
    }

    /** As a position of the client's history, and not a cursor. */
    Position own(Position position) {
        return positionsIn(client.history()).each().apply(position);
    }

    private PositionMap positionsIn(Optional<UUID> named) {
        return named.map(history -> new PositionMap(position -> client.positionIn(history, position)))
                .orElse(PositionMap.PLAIN);
    }

    /** A client that crosses a vouch during a call rightly refuses a position of which it has no proof. */
    private <T> T ask(Function<PositionMap, T> attempt) {
        Optional<UUID> named = client.history();
        try {
            return attempt.apply(positionsIn(named));
        } catch (InvalidRequestException invalid) {
            if (named.equals(client.history()) || !NodeHistory.isOtherHistory(invalid)) throw invalid;
            throw new UnavailableException(String.valueOf(invalid.getMessage()), Duration.ZERO);
        }
    }
}
