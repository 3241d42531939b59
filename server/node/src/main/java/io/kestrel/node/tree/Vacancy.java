package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * A node that has room for another child.
 *
 * @param depth its own: 0 for a voter
 */
record Vacancy(String address, int depth) {
    void writeTo(Encoder out) {
        out.text(address).number(depth);
    }

    static Vacancy readFrom(Decoder in) {
        return new Vacancy(in.text(), (int) in.number());
    }
}
