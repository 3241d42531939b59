package io.kestrel.gateway.umadb;

import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.grpc.PageSplitter;
import io.kestrel.gateway.grpc.Service;
import io.kestrel.model.Consistency;
import io.kestrel.model.Cursors;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.protocol.FromWire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** {@code umadb.v1.DCB}. */
public final class UmaService {
    /** In one message. Each is an object until the message is encoded, which its page has not paid for. */
    private static final int MOST_NAMES = 16_000;

    private static final Uma.ServerInfo FOLLOWED = Uma.ServerInfo.newBuilder()
            .setVersion("0.8.7")
            .setProtocolVersion(2)
            .build();

    private UmaService() {}

    public static Service bind(AdmissionControl admission) {
        return new Service(DCBGrpc.getServiceDescriptor(), admission, UmaWire::toStatus)
                .unary(
                        DCBGrpc.getAppendMethod(),
                        (request, call) -> Uma.AppendResponse.newBuilder()
                                .setPosition(new UmaAppend(request, call).commit())
                                .build())
                .unary(DCBGrpc.getHeadMethod(), UmaService::head)
                .unary(DCBGrpc.getGetServerInfoMethod(), (request, _) -> {
                    FromWire.requireKnownFields(request);
                    return FOLLOWED;
                })
                .unary(DCBGrpc.getGetTrackingInfoMethod(), UmaService::tracked)
                .streaming(DCBGrpc.getReadMethod(), UmaService::read)
                .streaming(DCBGrpc.getSubscribeMethod(), UmaService::subscribe);
    }

    /** The last event that a client can see, so that one who waits for a subscription to reach it is not left waiting. */
    private static Uma.OptionalPosition head(Uma.HeadRequest request, Call call) {
        FromWire.requireKnownFields(request);
        Position last = new UmaView(call).lastPosition();
        var answer = Uma.OptionalPosition.newBuilder();
        if (last != null) answer.setPosition(call.numbering().requireCursors().cursorOf(last));
        return answer.build();
    }

    private static Uma.OptionalPosition tracked(Uma.TrackingRequest request, Call call) {
        FromWire.requireKnownFields(request);
        Tracking latest = new UmaView(call).tracked(request.getSource());
        var answer = Uma.OptionalPosition.newBuilder();
        if (latest != null) answer.setPosition(latest.position());
        return answer.build();
    }

    private static void read(Uma.ReadRequest request, Call call, Service.Out<Uma.ReadResponse> out) {
        var read = UmaRead.of(request, call.numbering());
        call.validate(read.selection().query());
        call.countAsRead(List.of(read.selection()));
        var view = new UmaView(call);
        long sent = view.scan(
                read.selection(),
                events -> inBatches(
                        events,
                        request.getBatchSize(),
                        read.cursors(),
                        batch -> out.accept(read.page(view.head(), batch))),
                // Only its headers, since these clients take an empty page for the last.
                out::open);
        if (sent == 0) out.accept(read.page(view.head(), List.of()));
    }

    private static void subscribe(Uma.SubscribeRequest request, Call call, Service.Out<Uma.SubscribeResponse> out) {
        FromWire.requireKnownFields(request);
        Query query = UmaWire.query(request.getQuery());
        Position after = call.numbering().readAfter(FromWire.position("after", request.getAfter()));
        Cursors cursors = call.numbering().requireCursors();
        // These clients may wait for a position that does not exist yet, for longer than our deadline.
        Position head = call.snapshot(Consistency.ANY).head();
        call.subscribe(
                query,
                after.isAfter(head) ? head : after,
                out::open,
                delivery -> inBatches(
                        UmaView.only(
                                delivery.events(),
                                stored -> !Tracking.isMarker(stored)
                                        && stored.position().isAfter(after)),
                        request.getBatchSize(),
                        cursors,
                        batch -> out.accept(Uma.SubscribeResponse.newBuilder()
                                .addAllEvents(batch)
                                .build())));
    }

    private static void inBatches(
            List<StoredEvent> events, int batchSize, Cursors cursors, Consumer<List<Uma.SequencedEvent>> sink) {
        int most = batchSize > 0 ? Math.min(batchSize, events.size()) : events.size();
        for (int from = 0; from < events.size(); from += most) {
            PageSplitter.split(
                    events.subList(from, Math.min(events.size(), from + most)),
                    (piece, _) -> inFewNames(piece, cursors, sink));
        }
    }

    private static void inFewNames(List<StoredEvent> events, Cursors cursors, Consumer<List<Uma.SequencedEvent>> sink) {
        List<Uma.SequencedEvent> batch = new ArrayList<>();
        int names = 0;
        for (StoredEvent stored : events) {
            batch.add(UmaWire.sequenced(stored, cursors));
            names += 1
                    + stored.event().tags().size()
                    + 2 * stored.event().metadata().size();
            if (names < MOST_NAMES) continue;
            sink.accept(batch);
            batch = new ArrayList<>();
            names = 0;
        }
        if (!batch.isEmpty()) sink.accept(batch);
    }
}
