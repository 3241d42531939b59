package io.kestrel.gateway.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import java.util.List;
import org.junit.jupiter.api.Test;

class WireSizeEstimatorTest {
    @Test
    void theLargestLegalAppendIsOnlyRefusedAndOneByteMoreIsInvalid() {
        Wire.Append largest = appendOf(Limits.APPEND_BYTES);
        Limits.validate(FromWire.append(largest));

        assertThat(verdict(largest)).isInstanceOf(UnavailableException.class);
        assertThat(verdict(appendOf(Limits.APPEND_BYTES + 1))).isInstanceOf(InvalidRequestException.class);
    }

    private static Wire.Append appendOf(int bytes) {
        var append = Wire.Append.newBuilder().setKey("order-1");
        for (int i = 0; i < 7; i++) append.addEvents(event(Limits.DATA_BYTES - 1));
        int rest = bytes - 7 * Limits.DATA_BYTES - "P".length() - "ab".length() - "c".length() - "kvv".length();
        return append.addEvents(event(rest).addAllTags(List.of("ab", "c", "ab")).putMetadata("k", "vv"))
                .build();
    }

    private static Wire.Event.Builder event(int dataBytes) {
        return Wire.Event.newBuilder().setType("P").setData(ByteString.copyFrom(new byte[dataBytes]));
    }

    private static RuntimeException verdict(Wire.Append append) {
        ByteString request = Wire.Request.newBuilder().setAppend(append).build().toByteString();
        byte[] amidOthers = ByteString.copyFromUtf8("abc").concat(request).toByteArray();
        return WireSizeEstimator.verdict(Wire.Request.getDefaultInstance(), amidOthers, 3, request.size());
    }
}
