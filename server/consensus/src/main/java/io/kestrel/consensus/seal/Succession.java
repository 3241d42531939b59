package io.kestrel.consensus.seal;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.List;
import java.util.UUID;

/**
 * Tells a node that has moved to a copy of its folder from a drill on one, which has addresses of its own.
 *
 * @param vouchedFrom the histories from which only vouches and accepted losses lead to the seal's
 */
record Succession(String address, List<UUID> vouchedFrom) {
    static final Succession NONE = new Succession("", List.of());

    boolean isOf(String peerAddress, UUID history) {
        return address.equals(peerAddress) && vouchedFrom.contains(history);
    }

    void writeTo(Encoder out) {
        out.text(address).number(vouchedFrom.size());
        vouchedFrom.forEach(out::uuid);
    }

    static Succession readFrom(Decoder in) {
        return new Succession(in.text(), Seal.readAncestors(in));
    }
}
