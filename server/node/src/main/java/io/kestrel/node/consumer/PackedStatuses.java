package io.kestrel.node.consumer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Query;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.AnswerSize;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.work.Unavailable;
import io.kestrel.protocol.ConsumerWire;
import io.kestrel.protocol.ConsumersWire;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/** Consumers' statuses, which stay encoded until they are read. A decoded query takes up to twenty times as much. */
final class PackedStatuses extends AbstractList<ConsumerStatus> {
    private static final int SETTINGS_BYTES = 512;
    private static final int ITEM_BYTES = 24;
    private static final int ESCAPE_BYTES = 6;

    private final List<byte[]> encoded = new ArrayList<>();

    /** @throws UnavailableException if the charge has no room for it, and for its part of an answer */
    void add(ConsumerStatus status, Charge charge) {
        byte[] packed = ConsumerWire.toWire(status).toByteArray();
        long bytes = packed.length + AnswerSize.COPIES * jsonBytes(status.definition());
        if (!charge.tryGrow(bytes))
            throw charge.couldGrow(bytes)
                    ? Unavailable.overloaded()
                    : new UnavailableException(
                            "this node has no room to list consumers with such large queries; ask a larger node, or raise this one's -Xmx",
                            Duration.ofSeconds(1));
        encoded.add(packed);
    }

    private static long jsonBytes(ConsumerDefinition consumer) {
        long bytes = SETTINGS_BYTES + jsonBytes(consumer.orderBy());
        for (Query.Item item : consumer.query().items()) {
            bytes += ITEM_BYTES;
            for (String type : item.types()) bytes += jsonBytes(type);
            for (String tag : item.tags()) bytes += jsonBytes(tag);
        }
        return bytes;
    }

    private static long jsonBytes(String text) {
        return 3L
                + text.chars()
                        .map(c -> c < ' ' || c > '~' || c == '"' || c == '\\' ? ESCAPE_BYTES : 1)
                        .sum();
    }

    @Override
    public ConsumerStatus get(int index) {
        try {
            return ConsumerWire.fromWire(ConsumersWire.ConsumerStatus.parseFrom(encoded.get(index)));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a status cannot be read back", e);
        }
    }

    @Override
    public int size() {
        return encoded.size();
    }
}
