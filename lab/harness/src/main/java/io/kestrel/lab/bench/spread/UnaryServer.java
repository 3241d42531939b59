package io.kestrel.lab.bench.spread;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.List;
import java.util.function.Consumer;

/** Makes a unary gRPC call for everything, to one node. If it loses that node, it moves to the next. */
final class UnaryServer implements BareServer {
    private final EventLoop loop;
    private final List<String> addresses;
    private int node;
    private ManagedChannel channel;

    UnaryServer(int number, EventLoop loop, List<String> addresses) {
        this.loop = loop;
        this.addresses = addresses;
        node = number;
        channel = connect();
    }

    @Override
    public EventLoop loop() {
        return loop;
    }

    @Override
    public void read(Read read, Consumer<ReadResult> onResult, Consumer<AppendResult> onFailure) {
        stub().read(ToWire.read(read), observer(result -> onResult.accept(FromWire.readResult(result)), onFailure));
    }

    @Override
    public void append(Append append, Consumer<AppendResult> onAnswer) {
        stub().append(
                        ToWire.append(append),
                        observer(answer -> onAnswer.accept(FromWire.appendResult(answer)), onAnswer));
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }

    private StoreGrpc.StoreStub stub() {
        return StoreGrpc.newStub(channel).withDeadlineAfter(TIMEOUT);
    }

    private ManagedChannel connect() {
        return NettyChannelBuilder.forTarget(addresses.get(node % addresses.size()))
                .usePlaintext()
                .eventLoopGroup(loop)
                .channelType(NioSocketChannel.class)
                .executor(loop)
                .disableRetry()
                .build();
    }

    private <T> StreamObserver<T> observer(Consumer<T> onValue, Consumer<AppendResult> onFailure) {
        ManagedChannel used = channel;
        return new StreamObserver<>() {
            private boolean answered;

            @Override
            public void onNext(T value) {
                answered = true;
                onValue.accept(value);
            }

            @Override
            public void onError(Throwable error) {
                // A node can die between its answer and its status.
                if (!answered) onFailure.accept(toAnswer(error, used));
            }

            @Override
            public void onCompleted() {}
        };
    }

    @SuppressWarnings("ReferenceEquality")
    private AppendResult toAnswer(Throwable error, ManagedChannel used) {
        if (CallErrors.fromTrailers(Status.trailersFromThrowable(error)) instanceof UnavailableException refused)
            return refused.asRefusal();
        if (used == channel && Status.fromThrowable(error).getCode() == Status.Code.UNAVAILABLE) {
            used.shutdown();
            node++;
            channel = connect();
        }
        return new AppendResult.Unknown(Status.fromThrowable(error).getCode().toString());
    }
}
