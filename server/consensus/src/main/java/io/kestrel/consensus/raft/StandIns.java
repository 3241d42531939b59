package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.protobuf.ByteString;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.OffHeap;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * JRaft copies every entry to the heap as it takes it from a request. A small heap has no room for that, so there JRaft is
 * shown a short stand-in for a large entry. Its log only ever holds the real one, {@link OffHeap}. A node with a larger heap
 * uses no stand-ins.
 */
final class StandIns {
    /** The payloads of the request that this thread is handing to JRaft. */
    private static final ScopedValue<List<ByteBuffer>> ARRIVING = ScopedValue.newInstance();

    private StandIns() {}

    /**
     * Runs {@code handler} on the request, or on one with stand-ins if its data is {@link OffHeap}. It must be well formed.
     *
     * @param heapIsFull whether even small entries must stay outside it
     */
    static <T> T receive(EntriesRequest incoming, boolean heapIsFull, Function<AppendEntriesRequest, T> handler) {
        AppendEntriesRequest request = incoming.message();
        ByteBuffer data = incoming.data();
        if (heapIsFull && !data.isDirect() && data.hasRemaining())
            data = OffHeap.allocate(data.remaining()).put(data.duplicate()).flip();
        if (!data.isDirect()) return handler.apply(request);
        List<ByteBuffer> payloads = new ArrayList<>();
        var shown = request.toBuilder().clearEntries();
        int offset = data.position();
        for (EntryMeta entry : request.getEntriesList()) {
            int length = (int) entry.getDataLen();
            ByteBuffer payload = data.slice(offset, length);
            offset += length;
            boolean staysOutside = heapIsFull || length > LargeEntryLock.SMALL_ENTRY_BYTES;
            if (length > 0) payloads.add(staysOutside ? payload : ByteBuffer.wrap(OffHeap.toHeap(payload)));
            shown.addEntries(entry.toBuilder().setDataLen(Math.min(length, 1)));
        }
        shown.setData(ByteString.copyFrom(new byte[payloads.size()]));
        return ScopedValue.where(ARRIVING, payloads).call(() -> handler.apply(shown.build()));
    }

    /** The log for JRaft's node, which puts the payloads in place of their stand-ins before anybody else sees an entry. */
    static LogManager forReceiving(LogManager log) {
        return proxy((method, arguments) -> {
            if (ARRIVING.isBound() && method.getName().equals("appendEntries")) restore((List<?>) arguments[0]);
            return method.invoke(log, arguments);
        });
    }

    private static void restore(List<?> entries) {
        List<LogEntry> standIns = entries.stream()
                .map(LogEntry.class::cast)
                .filter(entry -> entry.getType() == EntryType.ENTRY_TYPE_DATA)
                .toList();
        List<ByteBuffer> payloads = ARRIVING.get();
        check(standIns.size() == payloads.size(), "Raft appends other entries than it was given");
        for (int i = 0; i < standIns.size(); i++) standIns.get(i).setData(payloads.get(i));
    }

    interface Call {
        @Nullable
        Object run(Method method, Object[] arguments) throws ReflectiveOperationException;
    }

    static LogManager proxy(Call call) {
        return (LogManager) Proxy.newProxyInstance(
                LogManager.class.getClassLoader(), new Class<?>[] {LogManager.class}, (_, method, arguments) -> {
                    try {
                        return call.run(method, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getTargetException();
                    }
                });
    }
}
