package io.kestrel.gateway.http;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.kestrel.gateway.MemoryStore;
import io.kestrel.gateway.access.AccessControl;
import io.kestrel.gateway.access.AuditLog;
import io.kestrel.gateway.access.PreAuthLimiter;
import io.kestrel.gateway.access.SiteCheck;
import io.kestrel.gateway.access.Tokens;
import io.kestrel.gateway.call.AdmissionControl;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpWarmUpTest {
    private final AdmissionControl admission = new AdmissionControl(new MemoryStore());
    private final AccessControl access = new AccessControl(
            new PreAuthLimiter(100, 0),
            null,
            Tokens.notAskedFor(),
            new SiteCheck(List.of(), Tokens.notAskedFor()),
            new AuditLog());

    @Test
    void aPauseThatOutlastsTheRequestsTimeoutDoesNotStopTheStart() {
        assertThatCode(() -> HttpWarmUp.ask(channel -> {
                    HttpServer.initChannel(channel, access, admission, new Router(StoreRoutes.all()));
                    channel.pipeline().addFirst(new PauseAfterRead());
                }))
                .doesNotThrowAnyException();
    }

    @Test
    void norDoesARequestThatHasNotHadItsTurn() {
        assertThatCode(() -> HttpWarmUp.ask(_ -> {})).doesNotThrowAnyException();
    }

    /** The request has been read by then, and waits for its turn. */
    private static final class PauseAfterRead extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) throws InterruptedException {
            context.fireChannelRead(message);
            Thread.sleep(1100);
        }
    }
}
