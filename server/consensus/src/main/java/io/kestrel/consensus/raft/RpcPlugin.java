package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Puts our transport under JRaft. It is named in META-INF/services, and its priority ranks it above the stock one. */
@SPI(priority = 10)
public final class RpcPlugin implements RaftRpcFactory {
    /** JRaft makes its client from a global factory, so each node's transport has to travel in its options. */
    static final class OptionsWithTransport extends NodeOptions {
        private final RaftSender sender;

        OptionsWithTransport(RaftSender sender) {
            this.sender = sender;
        }
    }

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return new Client();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("requests come through RaftReceiver");
    }

    @Override
    public void registerProtobufSerializer(String className, Object... args) {}

    /** Always claims to be connected, because JRaft would connect while it holds the node's lock. */
    private static final class Client implements RpcClient {
        private @Nullable RaftSender sender;

        @Override
        public boolean init(RpcOptions options) {
            sender = ((OptionsWithTransport) options).sender;
            return true;
        }

        @Override
        public void invokeAsync(
                Endpoint peer, Object request, InvokeContext context, InvokeCallback callback, long timeoutMs) {
            Objects.requireNonNull(sender)
                    .send(peer.getIp(), (Message) request, Duration.ofMillis(timeoutMs), callback);
        }

        @Override
        public Object invokeSync(Endpoint peer, Object request, InvokeContext context, long timeoutMs) {
            throw new UnsupportedOperationException("only a failed connection check leads here");
        }

        @Override
        public boolean checkConnection(Endpoint peer) {
            return true;
        }

        @Override
        public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
            return true;
        }

        @Override
        public void closeConnection(Endpoint peer) {}

        @Override
        public void registerConnectEventListener(ReplicatorGroup group) {}

        @Override
        public void shutdown() {}
    }
}
