package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import io.grpc.MethodDescriptor;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The field {@code applied_term}, which has the same number in every answer that hands out a position. */
public final class AppliedTerm {
    static final int FIELD = Wire.AppendResult.APPLIED_TERM_FIELD_NUMBER;

    private static final Set<String> METHODS = Stream.of(
                    StoreGrpc.getAppendMethod(),
                    StoreGrpc.getAbandonMethod(),
                    StoreGrpc.getReadMethod(),
                    StoreGrpc.getLookUpMethod(),
                    StoreGrpc.getScanMethod(),
                    StoreGrpc.getBalancesMethod(),
                    StoreGrpc.getSubscribeMethod(),
                    ConsumersGrpc.getReceiveMethod())
            .map(MethodDescriptor::getFullMethodName)
            .collect(Collectors.toSet());

    private AppliedTerm() {}

    public static boolean isInAnswersOf(MethodDescriptor<?, ?> method) {
        return METHODS.contains(method.getFullMethodName());
    }

    /** It writes into the answer's own array, if that has room. */
    public static Encoded addTo(Encoded answer, long term) {
        ProtoWriter out = new ProtoWriter(0);
        out.number(FIELD, term);
        Encoded field = out.finish();
        int length = answer.length() + field.length();
        byte[] bytes = length <= answer.bytes().length ? answer.bytes() : Arrays.copyOf(answer.bytes(), length);
        System.arraycopy(field.bytes(), 0, bytes, answer.length(), field.length());
        return new Encoded(bytes, length);
    }

    /** 0 if the answer has none. */
    public static long in(byte[] answer, int length) throws IOException {
        for (ProtoReader in = new ProtoReader(answer, length); in.hasMore(); ) {
            int tag = in.tag();
            if (tag == (FIELD << 3 | VARINT)) return in.number();
            in.skip(tag);
        }
        return 0;
    }
}
