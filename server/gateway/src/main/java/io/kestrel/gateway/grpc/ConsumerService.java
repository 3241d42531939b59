package io.kestrel.gateway.grpc;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.gateway.call.ConsumerCalls;
import io.kestrel.model.Consistency;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.Position;
import io.kestrel.node.api.Consumers;
import io.kestrel.protocol.ConsumerWire;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.direct.Encoded;
import io.kestrel.protocol.direct.MessagesCodec;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code kestrel.v1.Consumers}. */
final class ConsumerService {
    private static final MethodDescriptor<ConsumersWire.ListConsumersRequest, Encoded> LIST =
            ConsumersGrpc.getListMethod().toBuilder(
                            ConsumersGrpc.getListMethod().getRequestMarshaller(), Encoded.MARSHALLER)
                    .build();

    private ConsumerService() {}

    static Service bind(AdmissionControl admission) {
        return new Service(ConsumersGrpc.getServiceDescriptor(), admission, GrpcServer::toStatus)
                .unary(
                        ConsumersGrpc.getPutMethod(),
                        (request, call) ->
                                changed(call.consumers().put(ConsumerWire.fromWire(request), key(request.getKey()))))
                .unary(
                        ConsumersGrpc.getDeleteMethod(),
                        (request, call) ->
                                changed(call.consumers().delete(request.getConsumer(), key(request.getKey()))))
                .unary(LIST, (_, call) -> list(call))
                .streaming(MessagesCodec.RECEIVE, ConsumerService::receive)
                .unary(
                        ConsumersGrpc.getConfirmMethod(),
                        (request, call) -> confirmed(call.consumers()
                                .confirm(
                                        request.getConsumer(),
                                        request.getWorker(),
                                        request.getEcho(),
                                        request.getReceiptsList())))
                .unary(
                        ConsumersGrpc.getAckMethod(),
                        (request, call) -> settled(
                                call.consumers().settle(request.getConsumer(), request.getReceiptsList(), null)))
                .unary(ConsumersGrpc.getNackMethod(), ConsumerService::nack)
                .unary(ConsumersGrpc.getListParkedMethod(), ConsumerService::listParked)
                .unary(ConsumersGrpc.getReplayMethod(), ConsumerService::replay)
                .unary(
                        ConsumersGrpc.getDiscardMethod(),
                        (request, call) -> unparked(call.consumers()
                                .discard(request.getConsumer(), position(request), key(request.getKey()))));
    }

    /** Lists of one, end to end, are one list. So only one query is decoded at a time. */
    private static Encoded list(Call call) {
        ByteString answer = ByteString.EMPTY;
        for (ConsumerStatus status : call.consumers().list())
            answer = answer.concat(ConsumersWire.ConsumerList.newBuilder()
                    .addConsumers(ConsumerWire.toWire(status))
                    .build()
                    .toByteString());
        return new Encoded(answer.toByteArray(), answer.size());
    }

    private static @Nullable String key(String given) {
        return given.isEmpty() ? null : given;
    }

    private static void receive(ConsumersWire.ReceiveRequest request, Call call, Service.Out<Encoded> out) {
        int max = request.hasMax() ? request.getMax() : 1;
        call.consumers()
                .receive(
                        request.getConsumer(),
                        new ConsumerCalls.Receive(
                                max,
                                Duration.ofMillis(request.getWaitMillis()),
                                request.getConfirms(),
                                request.getWorker()),
                        out::open,
                        received -> out.accept(MessagesCodec.write(received)));
    }

    private static ConsumersWire.Settled nack(ConsumersWire.NackRequest request, Call call) {
        return settled(call.consumers()
                .settle(request.getConsumer(), request.getReceiptsList(), ConsumerWire.fromWire(request)));
    }

    private static ConsumersWire.ParkedList listParked(ConsumersWire.ListParkedRequest request, Call call) {
        var answer = ConsumersWire.ParkedList.newBuilder();
        call.consumers()
                .parked(request.getConsumer(), FromWire.position("after", request.getAfter()), Consistency.FRESH)
                .forEach(parked -> answer.addParked(ConsumerWire.toWire(parked)));
        return answer.build();
    }

    private static ConsumersWire.Unparked replay(ConsumersWire.UnparkRequest request, Call call) {
        return unparked(call.consumers()
                .replay(
                        request.getConsumer(),
                        request.hasPosition() ? position(request) : null,
                        key(request.getKey())));
    }

    private static Position position(ConsumersWire.UnparkRequest request) {
        return FromWire.position("position", request.getPosition());
    }

    private static ConsumersWire.ConsumerChanged changed(boolean changed) {
        return ConsumersWire.ConsumerChanged.newBuilder().setChanged(changed).build();
    }

    private static ConsumersWire.Settled settled(List<String> stale) {
        return ConsumersWire.Settled.newBuilder().addAllStale(stale).build();
    }

    private static ConsumersWire.Settled confirmed(Consumers.Confirmed answer) {
        return settled(answer.stale()).toBuilder().setEcho(answer.echo()).build();
    }

    private static ConsumersWire.Unparked unparked(long messages) {
        return ConsumersWire.Unparked.newBuilder().setMessages(messages).build();
    }
}
