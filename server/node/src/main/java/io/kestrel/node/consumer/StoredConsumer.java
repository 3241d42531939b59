package io.kestrel.node.consumer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Query;
import io.kestrel.protocol.ConsumerWire;
import io.kestrel.protocol.ConsumersWire;
import java.util.Set;
import java.util.stream.Collectors;

/** @param id names its state, so that a later consumer of the same name has none of that */
record StoredConsumer(long id, ConsumerDefinition definition) {
    static InvalidRequestException unknown(String name) {
        return InvalidRequestException.malformed("consumer", "there is none named " + name + "; create it first");
    }

    static byte[] encode(ConsumerDefinition definition) {
        return ConsumerWire.toWire(definition).toByteArray();
    }

    static ConsumerDefinition decode(byte[] definition) {
        try {
            return ConsumerWire.fromWire(ConsumersWire.Consumer.parseFrom(definition));
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("a consumer's definition cannot be read");
        }
    }

    /** What the leader keeps in memory. A decoded query may take a megabyte, so it is read from the index when it is needed. */
    StoredConsumer withoutQuery() {
        return new StoredConsumer(
                id,
                new ConsumerDefinition(
                        definition.name(),
                        Query.ALL,
                        definition.after(),
                        definition.orderBy(),
                        definition.maxAttempts(),
                        definition.ackWithin(),
                        definition.strict()));
    }

    /** @throws InvalidRequestException if the change would alter which messages there are, or their order */
    StoredConsumer changedTo(ConsumerDefinition next) {
        requireSame("query", inAnyOrder(definition.query()), inAnyOrder(next.query()));
        requireSame("after", definition.after(), next.after());
        requireSame("orderBy", definition.orderBy(), next.orderBy());
        requireSame("strict", definition.strict(), next.strict());
        return new StoredConsumer(id, definition.maxAttempts(next.maxAttempts()).ackWithin(next.ackWithin()));
    }

    private static Set<Query.Item> inAnyOrder(Query query) {
        if (query.matchesEverything()) return Set.of();
        return query.items().stream()
                .map(item -> new Query.Item(
                        item.types().stream().sorted().toList(),
                        item.tags().stream().sorted().toList()))
                .collect(Collectors.toSet());
    }

    private void requireSame(String field, Object own, Object other) {
        if (!own.equals(other))
            throw InvalidRequestException.malformed(
                    field,
                    "differs from that of the existing consumer " + definition.name()
                            + ", and cannot change; delete that first, or choose another name");
    }
}
