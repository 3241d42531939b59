package io.kestrel.node.copy;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.batch.ChainHead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The files of an index that a source offers.
 *
 * @param folder the source's name for where they lie
 * @param end how far the source says that they reach
 */
record IndexListing(String folder, ChainHead end, List<ListedFile> files) {

    byte[] encode() {
        Encoder out = new Encoder().text(folder).bytes(encode(end)).number(files.size());
        files.forEach(file -> file.writeTo(out));
        return out.toBytes();
    }

    static IndexListing decode(byte[] bytes) {
        var in = new Decoder(bytes);
        String folder = in.text();
        ChainHead end = decodeHead(in.bytes());
        List<ListedFile> files = new ArrayList<>();
        for (long left = in.number(); left > 0; left--) files.add(ListedFile.readFrom(in));
        return new IndexListing(folder, end, files);
    }

    static byte[] encode(ChainHead head) {
        return head.writeTo(ByteBuffer.allocate(ChainHead.BYTES)).array();
    }

    static ChainHead decodeHead(byte[] bytes) {
        if (bytes.length != ChainHead.BYTES) throw new MalformedException("that is no head of a chain");
        return ChainHead.readFrom(ByteBuffer.wrap(bytes));
    }
}
