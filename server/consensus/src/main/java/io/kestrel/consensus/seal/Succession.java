package io.kestrel.consensus.seal;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.List;
import java.util.UUID;

/**
 * Tells a node that was vouched for on a copy of its folder from one that was restored beside it.
 *
 * @param address the node's, which only the previous release heeds
 * @param vouchedFrom the histories from which only vouches and accepted losses lead to the seal's
 */
record Succession(String address, List<UUID> vouchedFrom) {
    static final Succession NONE = new Succession("", List.of());

    void writeTo(Encoder out) {
        out.text(address).number(vouchedFrom.size());
        vouchedFrom.forEach(out::uuid);
    }

    static Succession readFrom(Decoder in) {
        return new Succession(in.text(), Seal.readAncestors(in));
    }
}
