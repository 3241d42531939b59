package io.kestrel.gateway.grpc;

import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Read;
import io.kestrel.protocol.CallOrder;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One request of an Exchange stream. Its limits have not been checked yet.
 *
 * @param timeoutMillis 0 for the default
 */
record ExchangeRequest(
        long id, long timeoutMillis, Ask ask, @Nullable CallOrder order) {
    sealed interface Ask {
        default boolean writes() {
            return this instanceof Flat || this instanceof Appending || this instanceof Abandoning;
        }
    }

    /**
     * @param lone it was sent as an append and not as a group, and is answered so
     * @param keyless the members whose keys were made here, which their answers must carry
     */
    record Appending(Group group, boolean lone, Set<Integer> keyless) implements Ask {}

    /** An append or a group that is certainly within the limits. */
    record Flat(FlatGroup group) implements Ask {}

    record Abandoning(String key) implements Ask {}

    record Reading(Read read) implements Ask {}

    record LookingUp(String key, Consistency consistency) implements Ask {}

    static ExchangeRequest of(Wire.Request wire) {
        FromWire.requireKnownFields(wire);
        return new ExchangeRequest(
                wire.getId(),
                Integer.toUnsignedLong(wire.getTimeoutMillis()),
                askOf(wire),
                wire.getOrder().isEmpty() ? null : new CallOrder(wire.getOrder()));
    }

    private static Ask askOf(Wire.Request wire) {
        return switch (wire.getCallCase()) {
            case APPEND ->
                new Appending(Group.of(FromWire.append(wire.getAppend())), true, keyless(List.of(wire.getAppend())));
            case GROUP ->
                new Appending(
                        FromWire.group(wire.getGroup()),
                        false,
                        keyless(wire.getGroup().getMembersList()));
            case ABANDON -> new Abandoning(FromWire.abandon(wire.getAbandon()));
            case READ -> new Reading(FromWire.read(wire.getRead()));
            case LOOK_UP -> {
                Wire.LookUp lookUp = wire.getLookUp();
                FromWire.requireKnownFields(lookUp);
                yield new LookingUp(lookUp.getKey(), FromWire.consistency(lookUp.hasAtLeast(), lookUp.getAtLeast()));
            }
            case CALL_NOT_SET ->
                throw InvalidRequestException.malformed(
                        "call", "is missing; set append, group, abandon, read or look_up");
        };
    }

    private static Set<Integer> keyless(List<Wire.Append> members) {
        Set<Integer> keyless = new HashSet<>();
        for (int i = 0; i < members.size(); i++) {
            if (members.get(i).getKey().isEmpty()) keyless.add(i);
        }
        return keyless;
    }
}
