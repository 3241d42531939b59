package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Query;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An append waits for its predecessor's judgement, and for no more than that. */
class TagOrderTest {
    private final FakeCluster cluster = new FakeCluster(1);

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aRefusedAppendDoesNotWaitForAnAnswerThatIsHeldBack() {
        assertThat(secondOfTwo(null, new AppendResult.Refused("out of order", Duration.ZERO)))
                .isInstanceOf(AppendResult.Committed.class);
    }

    @Test
    void anAppendIsSentAgainIfItsPredecessorWillNeverBeJudged() {
        assertThat(secondOfTwo(
                        InvalidRequestException.malformed("after", "is wrong").answer(), null))
                .isInstanceOf(AppendResult.Committed.class);
    }

    /** A null answer is never sent. A resend of the second commits. */
    private AppendResult secondOfTwo(@Nullable AppendResult toFirst, @Nullable AppendResult toSecond) {
        KestrelClient client = cluster.connect(0);
        client.count(Query.ALL);
        var tried = new AtomicBoolean();
        cluster.onAppend = group -> {
            boolean isFirst = group.members().get(0).key().equals("first");
            if (!isFirst && tried.getAndSet(true)) return cluster.log.append(group);
            AppendResult answer = isFirst ? toFirst : toSecond;
            return answer == null ? null : List.of(answer);
        };
        AsyncClient async = client.async();
        Append sale = Append.of(Event.of("Sold", "show:7"));
        return CompletableFuture.supplyAsync(
                        () -> {
                            client.route.heard(
                                    client.route.nodes().iterator().next(),
                                    Wire.Replies.newBuilder()
                                            .setKeepsOrder(true)
                                            .build(),
                                    false);
                            var unused = async.withTimeout(Duration.ofHours(1)).append(sale.withKey("first"));
                            return async.append(sale.withKey("second"));
                        },
                        async.executor())
                .join()
                .join();
    }
}
