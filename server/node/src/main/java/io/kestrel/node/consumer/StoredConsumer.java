package io.kestrel.node.consumer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.protocol.ConsumerWire;
import io.kestrel.protocol.ConsumersWire;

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

    /** @throws InvalidRequestException if the change would alter which messages there are, or their order */
    StoredConsumer changedTo(ConsumerDefinition next) {
        requireSame("query", definition.query(), next.query());
        requireSame("after", definition.after(), next.after());
        requireSame("orderBy", definition.orderBy(), next.orderBy());
        requireSame("strict", definition.strict(), next.strict());
        return new StoredConsumer(id, next);
    }

    private void requireSame(String field, Object own, Object other) {
        if (!own.equals(other))
            throw InvalidRequestException.malformed(
                    field,
                    "differs from that of the existing consumer " + definition.name()
                            + ", and cannot change; delete that first, or choose another name");
    }
}
