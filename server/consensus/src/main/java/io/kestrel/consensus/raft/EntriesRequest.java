package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.OffHeap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** A leader's request, and its entries' payloads. If those are {@link OffHeap}, where protobuf keeps nothing, the message lacks them. */
record EntriesRequest(AppendEntriesRequest message, ByteBuffer data) {
    static final int DATA_TAG = (AppendEntriesRequest.DATA_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    static EntriesRequest of(AppendEntriesRequest message) {
        return new EntriesRequest(
                message, message.getData().asReadOnlyByteBuffer().slice());
    }

    /** The data stays where it is. */
    static EntriesRequest parseInPlace(ByteBuffer bytes) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(streamOf(bytes.duplicate()));
        for (int start = 0, tag; (tag = in.readTag()) != 0; start = in.getTotalBytesRead()) {
            if (tag != DATA_TAG) {
                in.skipField(tag);
                continue;
            }
            int length = in.readRawVarint32();
            int from = in.getTotalBytesRead();
            if (length < 0 || length > bytes.limit() - from) throw new MalformedException("the request is cut short");
            var message = AppendEntriesRequest.newBuilder()
                    .mergeFrom(streamOf(bytes.slice(0, start)))
                    .mergeFrom(streamOf(bytes.duplicate().position(from + length)));
            return new EntriesRequest(message.build(), bytes.slice(from, length));
        }
        throw new MalformedException("a large request has no data");
    }

    @SuppressWarnings("InputStreamSlowMultibyteRead") // It reads a few fields.
    private static InputStream streamOf(ByteBuffer bytes) {
        return new InputStream() {
            @Override
            public int read() {
                return bytes.hasRemaining() ? Byte.toUnsignedInt(bytes.get()) : -1;
            }
        };
    }
}
