package io.kestrel.gateway.grpc;

import io.grpc.MethodDescriptor;
import io.kestrel.gateway.call.BalanceCalls;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.BalanceQuery;
import io.kestrel.node.api.BalanceScan;
import io.kestrel.protocol.BalanceWire;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Encoded;

/** {@code kestrel.v1.Store/Balances}. Its pages leave as the node has encoded them, once for all who share them. */
final class BalancesMethod {
    static final MethodDescriptor<Wire.BalancesRequest, Encoded> ENCODED = StoreGrpc.getBalancesMethod().toBuilder(
                    StoreGrpc.getBalancesMethod().getRequestMarshaller(), Encoded.MARSHALLER)
            .build();

    private BalancesMethod() {}

    static void serve(Wire.BalancesRequest request, Call call, Service.Out<Encoded> out) {
        call.requireHistory(FromWire.uuid("history", request.getHistory()));
        BalanceCalls balances = call.balances();
        BalanceQuery query = BalanceWire.query(request);
        BalanceScan scan = request.hasResume()
                ? balances.resume(query, BalanceWire.bookmark(request.getResume()))
                : balances.open(query, StoreService.consistency(request.hasAtLeast(), request.getAtLeast(), call));
        var empty = Wire.BalancePage.newBuilder().setHead(scan.head().value()).build();
        var sink = new BalanceCalls.Sink() {
            @Override
            public void accept(byte[] message) {
                out.accept(new Encoded(message, message.length));
            }

            @Override
            public void keepAlive() {
                accept(empty.toByteArray());
            }
        };
        sink.accept(empty.toBuilder()
                .setRule(RuleWire.toWire(scan.rule()))
                .setHistory(ToWire.uuid(call.history()))
                .build()
                .toByteArray());
        balances.send(scan, request.getResume().getAfterTag(), sink);
    }
}
