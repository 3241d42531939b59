package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.kestrel.gateway.access.TestTokens;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.node.api.Caller;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import org.junit.jupiter.api.Test;

/** The node shares its places for long walks out by token, so it must be told whose a call is. */
class TokenIdentityTest extends GatewayTest {
    private static final Append SALE = Append.of(Event.of("Sold"));

    @Test
    void callsWithOneTokenAreKnownAsItsOwnOnEveryConnectionAndNode() {
        Caller first = callerOf("ada", false);

        assertThat(callerOf("ada", true).token()).isEqualTo(first.token());
        assertThat(callerOf("bo", true).token()).isNotEqualTo(first.token());
    }

    private Caller callerOf(String secret, boolean onExchange) {
        Tokens tokens = TestTokens.none();
        TestTokens.accept(tokens, "ada", "bo");
        var headers = new Metadata();
        headers.put(CallErrors.AUTHORIZATION, "Bearer " + secret);
        try (Gateway node = Gateway.start(
                store, store, GatewayOptions.of(ANY_PORT, ANY_PORT).withTokens(tokens))) {
            ManagedChannel channel = NettyChannelBuilder.forAddress(node.grpcAddress())
                    .usePlaintext()
                    .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .build();
            if (onExchange) new RawExchange(channel).ask(RawExchange.append(1, SALE));
            else
                assertThat(StoreGrpc.newBlockingStub(channel)
                                .append(ToWire.append(SALE))
                                .hasCommitted())
                        .isTrue();
            channel.shutdownNow();
            return store.lastCaller;
        }
    }
}
