package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.google.protobuf.Message;

/** A peer's reply on its way to JRaft. */
public record RaftReply(InvokeCallback callback, Message message) {
    void deliver() {
        callback.complete(message, null);
    }
}
