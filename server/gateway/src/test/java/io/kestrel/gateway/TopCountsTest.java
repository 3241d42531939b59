package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.AppendResult;
import io.kestrel.model.TopReport;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A call counts once, however many times it asks the store. */
class TopCountsTest extends GatewayTest {
    private static final String OF_THE_SEAT = "{'query':{'items':[{'tags':['seat:A1']}]}}";

    private final DCBGrpc.DCBBlockingStub uma = DCBGrpc.newBlockingStub(connect());

    @Test
    void aReadOfFiveQueries() {
        String queries = String.join(",", Collections.nCopies(5, OF_THE_SEAT));
        assertThat(readsForEachAppend(() -> {
                    post("/v1/append", "{'events':[{'type':'Sold'}]}");
                    post("/v1/read", "{'queries':[" + queries + "]}");
                }))
                .isOne();
    }

    @Test
    void aReadAndARetriedAppendOverUmaDbsProtocol() {
        store.nextAnswers.add(new AppendResult.Refused("no leader", Duration.ZERO));
        assertThat(readsForEachAppend(() -> {
                    uma.append(Uma.AppendRequest.newBuilder()
                            .addEvents(Uma.Event.newBuilder().setEventType("Sold"))
                            .build());
                    uma.read(Uma.ReadRequest.getDefaultInstance()).forEachRemaining(_ -> {});
                }))
                .isOne();
    }

    private double readsForEachAppend(Runnable calls) {
        var end = new CompletableFuture<Runnable>();
        CompletableFuture<TopReport> report = store.sampler().measure("n1", end::complete);
        calls.run();
        end.join().run();
        var counted = report.join().tokens().getFirst();
        return (double) counted.readsPerSecond() / counted.appendsPerSecond();
    }
}
