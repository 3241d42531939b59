package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.reflection.v1alpha.ServerReflectionGrpc;
import io.grpc.reflection.v1alpha.ServerReflectionRequest;
import io.grpc.reflection.v1alpha.ServiceResponse;
import io.grpc.stub.ClientCalls;
import io.kestrel.gateway.access.TestTokens;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.Event;
import org.junit.jupiter.api.Test;

/** Stock clients call some services by names that those had earlier. */
class EarlierNamesTest extends GatewayTest {
    private static final MethodDescriptor<Uma.HeadRequest, Uma.OptionalPosition> HEAD =
            DCBGrpc.getHeadMethod().toBuilder()
                    .setFullMethodName("umadb.UmaDBService/Head")
                    .build();

    @Test
    @SuppressWarnings("deprecation")
    void reflectionAnswersAsV1alpha() throws Exception {
        var reflection = ServerReflectionGrpc.newBlockingV2Stub(connect()).serverReflectionInfo();
        reflection.write(
                ServerReflectionRequest.newBuilder().setListServices("").build());

        assertThat(reflection.read().getListServicesResponse().getServiceList())
                .extracting(ServiceResponse::getName)
                .contains("kestrel.v1.Store");
    }

    @Test
    void umaDbAnswersToItsFirstName() {
        store.add(2, Event.of("Sold"));

        assertThat(head(connect())).isEqualTo(2);
    }

    @Test
    void anEarlierNameNeedsATokenToo() {
        Tokens tokens = TestTokens.none();
        TestTokens.accept(tokens, "ada");
        try (Gateway node = Gateway.start(
                store, store, GatewayOptions.of(ANY_PORT, ANY_PORT).withTokens(tokens))) {
            ManagedChannel channel = NettyChannelBuilder.forAddress(node.grpcAddress())
                    .usePlaintext()
                    .build();
            try {
                assertThatThrownBy(() -> head(channel)).hasMessageStartingWith("UNAUTHENTICATED");
            } finally {
                channel.shutdownNow();
            }
        }
    }

    private static long head(ManagedChannel channel) {
        return ClientCalls.blockingUnaryCall(channel, HEAD, CallOptions.DEFAULT, Uma.HeadRequest.getDefaultInstance())
                .getPosition();
    }
}
