package io.kestrel.gateway.grpc;

import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.model.Append;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Matches;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Snapshot;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.ViewWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.EventPage;
import io.kestrel.protocol.direct.PageCodec;
import io.kestrel.protocol.direct.ReadCodec;
import java.util.List;

/** {@code kestrel.v1.Store}. */
final class StoreService {
    private StoreService() {}

    static Service bind(AdmissionControl admission, ViewReports views) {
        var news = new ClusterNews(admission.store());
        return new Service(StoreGrpc.getServiceDescriptor(), admission, GrpcServer::toStatus)
                .raw(
                        StoreGrpc.getExchangeMethod(),
                        (stream, headers, permit) ->
                                new Exchange(stream, GrpcHeaders.pinnedHistory(headers), permit, admission, news))
                .async(StoreGrpc.getAppendMethod(), StoreService::append, StoreService::notAppended)
                .async(ReadCodec.READ, StoreService::read, null)
                .async(
                        StoreGrpc.getAbandonMethod(),
                        (request, call, out) ->
                                out.when(call.submitAbandon(FromWire.abandon(request)), ToWire::appendResult),
                        StoreService::notAppended)
                .unary(StoreGrpc.getLookUpMethod(), StoreService::lookUp)
                .unary(StoreGrpc.getListRulesMethod(), StoreService::listRules)
                .unary(StoreGrpc.getReportViewMethod(), (report, _) -> {
                    views.add(ViewWire.fromWire(report));
                    return Wire.ViewReported.getDefaultInstance();
                })
                .streaming(BalancesMethod.ENCODED, BalancesMethod::serve)
                .streaming(PageCodec.SCAN, StoreService::scan)
                .streaming(PageCodec.SUBSCRIBE, StoreService::subscribe);
    }

    private static void append(Wire.Append request, Call call, Service.Out<Wire.AppendResult> out) {
        Append append = FromWire.append(request);
        String madeKey = request.getKey().isEmpty() ? append.key() : null;
        out.when(call.submit(append), answer -> {
            Wire.AppendResult result = ToWire.appendResult(answer);
            return madeKey == null ? result : result.toBuilder().setKey(madeKey).build();
        });
    }

    private static void read(Wire.Read request, Call call, Service.Out<ReadResult> out) {
        Read read = call.numbering().read(FromWire.read(request));
        out.when(call.submit(read), result -> result);
        call.countAsRead(read.selections());
    }

    private static Wire.AppendResult notAppended(RuntimeException failure) {
        return ToWire.appendResult(
                switch (failure) {
                    case InvalidRequestException invalid -> invalid.answer();
                    case UnavailableException unavailable -> unavailable.asRefusal();
                    default -> AdmissionControl.unknownAfter(failure);
                });
    }

    private static Wire.KeyLookup lookUp(Wire.LookUp request, Call call) {
        return ToWire.keyLookup(
                call.lookUp(request.getKey(), consistency(request.hasAtLeast(), request.getAtLeast(), call)));
    }

    private static Wire.RuleList listRules(Wire.ListRulesRequest request, Call call) {
        return RuleWire.toWire(
                call.rules(request.getAfter(), consistency(request.hasAtLeast(), request.getAtLeast(), call)));
    }

    static Consistency consistency(boolean hasAtLeast, long atLeast, Call call) {
        return call.numbering().consistency(FromWire.consistency(hasAtLeast, atLeast));
    }

    private static void scan(Wire.ScanRequest request, Call call, Service.Out<EventPage> out) {
        if (out.acceptsBlocks()) call.takeBlocks();
        call.requireHistory(FromWire.uuid("history", request.getHistory()));
        Selection selection = call.numbering().selection(FromWire.selection(request.getSelection()));
        call.validate(selection.query());
        if (selection.mode() == Selection.Mode.NEWEST || selection.mode() == Selection.Mode.SUM)
            throw InvalidRequestException.malformed(
                    "mode", "is " + selection.mode() + ", which has no events to scan; use Read");
        call.countAsRead(List.of(selection));
        Snapshot snapshot = call.snapshot(consistency(request.hasAtLeast(), request.getAtLeast(), call));
        String history = ToWire.uuid(call.history());
        if (selection.mode() == Selection.Mode.COUNT) {
            out.open();
            out.accept(new EventPage(call.count(snapshot, selection), snapshot.head(), history));
            return;
        }
        call.scan(snapshot, selection, new Call.PageSink() {
            @Override
            public void accept(List<StoredEvent> events, boolean truncated) {
                PageSplitter.split(
                        events,
                        (piece, last) -> out.accept(
                                new EventPage(Matches.of(piece, last && truncated), snapshot.head(), history)));
            }

            @Override
            public void searchedTo(Position position) {
                out.accept(new EventPage(Matches.of(List.of(), false), snapshot.head(), history, position.value()));
            }
        });
    }

    private static void subscribe(Wire.SubscribeRequest request, Call call, Service.Out<EventPage> out) {
        call.requireHistory(FromWire.uuid("history", request.getHistory()));
        if (out.acceptsBlocks()) call.takeBlocks();
        Position after = call.numbering().position("after", FromWire.position("after", request.getAfter()));
        call.subscribe(
                FromWire.query(request.getQuery()),
                after,
                request.getSinceMillis(),
                () -> out.accept(new EventPage(Matches.of(List.of(), false), after, ToWire.uuid(call.history()))),
                delivery -> PageSplitter.split(delivery.events(), (piece, last) -> {
                    Position through =
                            last ? delivery.through() : piece.getLast().position();
                    out.accept(new EventPage(Matches.of(piece, false), through, ""));
                }),
                out.liveDeliveries());
    }
}
