package io.kestrel.protocol.direct;

import io.grpc.MethodDescriptor;
import io.kestrel.model.Matches;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import java.io.InputStream;

/** The unary {@code Read} without its generated answer, which for short tags takes twenty times the memory of its bytes. */
public final class ReadCodec implements MethodDescriptor.Marshaller<ReadResult> {
    public static final MethodDescriptor<Wire.Read, ReadResult> READ = StoreGrpc.getReadMethod().toBuilder(
                    StoreGrpc.getReadMethod().getRequestMarshaller(), new ReadCodec())
            .build();

    private ReadCodec() {}

    @Override
    public InputStream stream(ReadResult read) {
        int expectedBytes = 64;
        for (Matches matches : read.matches()) expectedBytes += EventCodec.expectedBytes(matches.events());
        ProtoWriter out = new ProtoWriter(expectedBytes);
        write(out, read);
        return Encoded.MARSHALLER.stream(out.finish());
    }

    @Override
    public ReadResult parse(InputStream stream) {
        return FromWire.readResult(StoreGrpc.getReadMethod().parseResponse(stream));
    }

    static void write(ProtoWriter out, ReadResult read) {
        out.number(Wire.ReadResult.HEAD_FIELD_NUMBER, read.head().value());
        for (Matches matches : read.matches()) RepliesMessage.write(out, Wire.ReadResult.MATCHES_FIELD_NUMBER, matches);
    }
}
