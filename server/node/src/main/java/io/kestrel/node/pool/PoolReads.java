package io.kestrel.node.pool;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.PoolLookup;
import io.kestrel.model.Position;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.node.work.Unavailable;
import io.kestrel.protocol.PoolWire;
import io.kestrel.protocol.Wire;
import java.io.UncheckedIOException;

/** Reads a pool for a client. */
public final class PoolReads {
    private PoolReads() {}

    public static PoolLookup lookUp(String name, IndexView view, Charge charge) {
        Position head = Position.of(view.head());
        if (!(PoolRows.header(name, view) instanceof PoolRows.Header header)) return new PoolLookup(head, null);

        long bytes = Charge.ofRequest(header.bytes(), header.places());
        if (!charge.tryGrow(bytes)) throw HeapLimits.refusalOf(charge, bytes, Unavailable.overloaded());
        try {
            return new PoolLookup(head, PoolWire.fromWire(Wire.Pool.parseFrom(PoolRows.content(header, view))));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
