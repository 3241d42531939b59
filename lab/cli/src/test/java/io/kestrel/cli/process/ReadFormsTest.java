package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Newest;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.PageCodec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The cheaper forms of an answer, stored blocks and the newest match, say the same as whole events do. */
class ReadFormsTest extends RealProcessTest {
    private static final List<Event> SALES = IntStream.range(0, 200)
            .mapToObj(seat -> Event.of("SeatSold", "seat:" + seat, "show:1").withData("the price is " + seat))
            .toList();

    @Test
    void onlyAReaderOfTheWholeLogThatAsksForBlocksGetsThem() {
        start(1);
        KestrelClient client = client();
        committed(client.append(Append.of(SALES)));
        ManagedChannel channel = NettyChannelBuilder.forTarget(
                        cluster.grpcAddresses().getFirst())
                .usePlaintext()
                .build();
        closedAfterwards(channel::shutdownNow);
        var header = new Metadata();
        header.put(Metadata.Key.of(PageCodec.ACCEPT_BLOCKS, Metadata.ASCII_STRING_MARSHALLER), PageCodec.ZSTD);
        var plain = StoreGrpc.newBlockingStub(channel).withDeadlineAfter(PATIENCE);
        var asking = plain.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(header));
        Position after = Position.of(7);

        Iterator<Wire.Delivery> blocks = asking.subscribe(ToWire.subscribe(Query.ALL, after, null));
        Iterator<Wire.Delivery> narrow = asking.subscribe(ToWire.subscribe(Query.tagged("show:1"), after, null));
        Iterator<Wire.Delivery> unasked = plain.subscribe(ToWire.subscribe(Query.ALL, after, null));
        for (long head = SALES.size(); head <= 3L * SALES.size(); head += SALES.size()) {
            Wire.Delivery inBlocks = through(head, blocks);
            assertThat(inBlocks.getEventsList()).isEmpty();
            assertThat(inBlocks.getBlocks(0).getFirstPosition()).isEqualTo(Math.max(7, head - SALES.size()) + 1);
            Wire.Delivery expected = through(head, unasked);
            assertThat(expected.getBlocksList()).isEmpty();
            assertThat(through(head, narrow)).isEqualTo(expected);
            assertThat(decoded(inBlocks)).isEqualTo(decoded(expected));
            assertThat(inBlocks.getSerializedSize()).isLessThan(expected.getSerializedSize() / 2);
            committed(client.append(Append.of(SALES)));
        }

        Selection middle = Selection.events(Query.ALL).after(after).limit(300);
        assertThat(asking.scan(ToWire.scan(middle, Consistency.FRESH, null))
                        .next()
                        .getMatches()
                        .getBlocksList())
                .isNotEmpty();
        try (Scan scan = client.scan(middle, Consistency.FRESH)) {
            List<StoredEvent> scanned = new ArrayList<>();
            scan.forEach(scanned::add);
            assertThat(scanned)
                    .hasSize(300)
                    .isEqualTo(client.read(Read.of(middle)).first().events());
            assertThat(scan.truncated()).isTrue();
        }
    }

    @Test
    void theNewestMatchHasItsTypeAlsoWhereTheIndexCannotNameIt() {
        start(1);
        KestrelClient client = client();
        committed(client.append(Append.of(IntStream.rangeClosed(1, 1100)
                .mapToObj(i -> Event.of("Type" + i, "n:" + i, "all"))
                .toList())));
        Query listed = Query.of(new Query.Item(List.of("Type5", "Type1090"), List.of("all")));
        List<Selection> selections = Stream.of(
                        Query.tagged("n:5"), Query.tagged("n:1050"), Query.tagged("all", "n:1060"), listed, Query.ALL)
                .map(Selection::newest)
                .toList();

        assertThat(selections)
                .map(each -> client.read(Read.of(each)).first().newest())
                .isEqualTo(Stream.of(5, 1050, 1060, 1090, 1100)
                        .map(i -> new Newest(Position.of(i), "Type" + i))
                        .toList());
    }

    /** The deliveries up to that head, as one. */
    private static Wire.Delivery through(long head, Iterator<Wire.Delivery> deliveries) {
        var all = Wire.Delivery.newBuilder();
        while (all.getThrough() < head) all.mergeFrom(deliveries.next());
        return all.build();
    }

    private static List<StoredEvent> decoded(Wire.Delivery delivery) {
        return PageCodec.SUBSCRIBE
                .parseResponse(delivery.toByteString().newInput())
                .matches()
                .events();
    }
}
