package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.gateway.umadb.DCBGrpc;
import io.kestrel.gateway.umadb.Uma;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Limits;
import io.kestrel.model.Position;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an UmaDB request makes a node build, or work through, is in proportion to what it is charged. */
class UmaDbCostTest extends GatewayTest {
    private final DCBGrpc.DCBBlockingStub uma = DCBGrpc.newBlockingStub(connect());

    @Test
    void unknownFieldsInTheMetadataOfALargeAppendAreNotBuilt() throws IOException {
        var entry = Uma.Event.Entry.newBuilder().setKey("name").mergeFrom(nestedGroups(100_000));
        var request = Uma.AppendRequest.newBuilder().addEvents(event(List.of()).addMetadata(entry));
        assertThatThrownBy(() -> uma.append(request.build()))
                .hasMessageContaining("is no field of umadb.v1.Event.Entry");
    }

    @Test
    void aSubscriptionKeepsNoUnknownFields() throws IOException {
        var request = Uma.SubscribeRequest.parseFrom(nestedGroups(10_000));
        uma.head(Uma.HeadRequest.getDefaultInstance());
        long ofTheConnection = gateway.bytesInFlight();

        assertThatThrownBy(() -> uma.subscribe(request).next())
                .hasMessageContaining("is no field of umadb.v1.SubscribeRequest");

        assertThat(store.openSubscriptions).hasValue(0);
        await("its charge to end", () -> gateway.bytesInFlight() <= ofTheConnection);
    }

    @Test
    void anEventWithTooManyTagsIsInvalidBeforeItMeetsTheCondition() {
        List<String> tags = names(0, 200_000);
        var query = Uma.Query.newBuilder();
        query.addItemsBuilder().addAllTags(tags.subList(tags.size() - Limits.QUERY_NAMES, tags.size()));
        var request = Uma.AppendRequest.newBuilder().addEvents(event(tags));
        request.getConditionBuilder().setFailIfEventsMatch(query);

        Duration before = carrierTime();
        assertThatThrownBy(() -> uma.append(request.build())).hasMessageContaining("200000 tags");
        assertThat(carrierTime().minus(before)).isLessThan(Duration.ofSeconds(5));
    }

    @Test
    void theWidestLegalConditionIsQuicklyComparedWithTheMostEvents() {
        var request = Uma.AppendRequest.newBuilder();
        for (int i = 0; i < Limits.EVENTS_PER_APPEND; i++) request.addEvents(event(names(0, Limits.TAGS_PER_EVENT)));
        var query = request.getConditionBuilder().getFailIfEventsMatchBuilder();
        // Each item's last tag is the only one that the events lack.
        for (int i = 0; i < Limits.QUERY_ITEMS; i++) query.addItemsBuilder().addAllTags(names(49, 65));
        store.forcedAnswer = new AppendResult.Committed(Position.of(1), Position.of(1), false);

        Duration before = carrierTime();
        assertThat(uma.append(request.build()).getPosition()).isEqualTo(1);
        assertThat(carrierTime().minus(before)).isLessThan(Duration.ofSeconds(10));
    }

    /** The processor time of the threads that carry calls, which busy cores do not lengthen. */
    private static Duration carrierTime() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Duration.ofNanos(Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("ForkJoinPool-"))
                .mapToLong(thread -> Math.max(0, threads.getThreadCpuTime(thread.threadId())))
                .sum());
    }

    private static Uma.Event.Builder event(List<String> tags) {
        return Uma.Event.newBuilder()
                .setEventType("A")
                .addAllTags(tags)
                .setUuid(UUID.randomUUID().toString());
    }

    private static List<String> names(int from, int to) {
        return IntStream.range(from, to).mapToObj(Integer::toString).toList();
    }

    /** Groups with the number 15, fifty deep. */
    private static byte[] nestedGroups(int bytes) {
        return ("{".repeat(50) + "|".repeat(50)).repeat(bytes / 100).getBytes(StandardCharsets.US_ASCII);
    }
}
