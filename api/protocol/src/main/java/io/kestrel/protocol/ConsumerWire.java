package io.kestrel.protocol;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import java.time.Duration;
import java.util.List;

/** Maps the messages about consumers to the model and back. See {@link FromWire} for what it throws. */
public final class ConsumerWire {
    private ConsumerWire() {}

    public static ConsumersWire.Consumer toWire(ConsumerDefinition consumer) {
        return ConsumersWire.Consumer.newBuilder()
                .setName(consumer.name())
                .setQuery(ToWire.query(consumer.query()))
                .setAfter(consumer.after().value())
                .setOrderBy(consumer.orderBy())
                .setMaxAttempts(consumer.maxAttempts())
                .setAckWithinMillis((int) consumer.ackWithin().toMillis())
                .setStrict(consumer.strict())
                .build();
    }

    public static ConsumerDefinition fromWire(ConsumersWire.Consumer wire) {
        return new ConsumerDefinition(
                wire.getName(),
                FromWire.query(wire.getQuery()),
                FromWire.position("after", wire.getAfter()),
                wire.getOrderBy(),
                wire.hasMaxAttempts() ? wire.getMaxAttempts() : ConsumerDefinition.DEFAULT_ATTEMPTS,
                wire.hasAckWithinMillis()
                        ? Duration.ofMillis(wire.getAckWithinMillis())
                        : ConsumerDefinition.DEFAULT_ACK_WITHIN,
                wire.getStrict());
    }

    public static ConsumersWire.ConsumerStatus toWire(ConsumerStatus status) {
        return ConsumersWire.ConsumerStatus.newBuilder()
                .setConsumer(toWire(status.definition()))
                .setPosition(status.position().value())
                .setLagEvents(status.lagEvents())
                .setLagMillis(status.lagMillis())
                .setParked(status.parked())
                .setCounting(status.counting())
                .build();
    }

    public static ConsumerStatus fromWire(ConsumersWire.ConsumerStatus wire) {
        return new ConsumerStatus(
                fromWire(wire.getConsumer()),
                Position.of(wire.getPosition()),
                wire.getLagEvents(),
                wire.getLagMillis(),
                wire.getParked(),
                wire.getCounting());
    }

    public static ConsumersWire.ParkedMessage toWire(ParkedMessage parked) {
        return ConsumersWire.ParkedMessage.newBuilder()
                .setPosition(parked.position().value())
                .setLast(parked.last().value())
                .setAttempts(parked.attempts())
                .setError(parked.error())
                .build();
    }

    public static ParkedMessage fromWire(ConsumersWire.ParkedMessage wire) {
        return new ParkedMessage(
                Position.of(wire.getPosition()), Position.of(wire.getLast()), wire.getAttempts(), wire.getError());
    }

    public static ConsumersWire.NackRequest toWire(String consumer, List<String> receipts, Nack nack) {
        return ConsumersWire.NackRequest.newBuilder()
                .setConsumer(consumer)
                .addAllReceipts(receipts)
                .setError(nack.error())
                .setDelayMillis((int) nack.delay().toMillis())
                .setUnhandled(!nack.failed())
                .build();
    }

    public static Nack fromWire(ConsumersWire.NackRequest wire) {
        return new Nack(!wire.getUnhandled(), wire.getError(), Duration.ofMillis(wire.getDelayMillis()));
    }
}
