package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Query;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    @Test
    void anAppendWhoseTimeIsUpIsNotSentAheadOfOthersAndTheyWaitForNoTurnAmongTheRetries() {
        Route route = cluster.connect(0).route;
        var order = new TagOrder(route);
        List<TagOrder.Place> places = new ArrayList<>();
        for (Duration left : List.of(Duration.ZERO, Duration.ofHours(1), Duration.ZERO)) {
            var call = new AppendCall(
                    route, Group.of(Append.of(Event.of("Sold", "show:7"))), false, Route.deadline(left), answers -> {});
            order.enter(call.with(AppendCall.Options.of(TagOrder.Mode.IN_ORDER)));
            places.add(Objects.requireNonNull(call.place));
        }

        assertThat(places).map(TagOrder.Place::isTooLateToLead).containsExactly(true, false, false);
        assertThat(places).map(TagOrder.Place::onAttemptFailed).containsExactly(false, true, true);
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
