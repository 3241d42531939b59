package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.OffHeap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * JRaft copies every entry to the heap as it takes it from a request, and as it puts it into one. A small heap has no room for
 * that, so in those two places JRaft is shown a short stand-in for a large entry. Its log only ever holds the real one,
 * {@link OffHeap}. A node with a larger heap uses none of this.
 */
final class StandIns {
    /** The payloads of the request that this thread is handing to JRaft. */
    private static final ScopedValue<List<ByteBuffer>> ARRIVING = ScopedValue.newInstance();

    /** A request without its last entry's payload, which is to follow it on the wire. */
    record Outgoing(AppendEntriesRequest request, ByteBuffer tail) {
        int dataBytes() {
            return request.getData().size() + tail.remaining();
        }

        /** The data is the last field, and its length includes the tail's. */
        byte[] head() {
            if (!tail.hasRemaining()) return request.toByteArray();
            ByteString.Output bytes = ByteString.newOutput();
            try {
                var out = CodedOutputStream.newInstance(bytes);
                request.toBuilder().clearData().build().writeTo(out);
                out.writeUInt32NoTag(EntriesRequest.DATA_TAG);
                out.writeUInt32NoTag(dataBytes());
                out.writeRawBytes(request.getData());
                out.flush();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return bytes.toByteString().toByteArray();
        }
    }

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

    /**
     * The log for JRaft's replicators. A stand-in fills a request, and so is the last in it. It is known by having a checksum,
     * which we give no other entry.
     */
    static LogManager forSending(LogManager log, int requestBytes) {
        return proxy((method, arguments) -> {
            Object result = method.invoke(log, arguments);
            if (!(result instanceof LogEntry entry) || !EntryCodec.isOffHeap(entry.getData())) return result;
            var standIn = new LogEntry(EntryType.ENTRY_TYPE_DATA);
            standIn.setId(entry.getId());
            standIn.setData(ByteBuffer.allocate(requestBytes));
            standIn.setChecksum(0);
            return standIn;
        });
    }

    /** Takes out the stand-in, if there is one. Null if the log can no longer give the entry that it stands for. */
    static @Nullable Outgoing resolve(AppendEntriesRequest request, LogManager log) {
        int last = request.getEntriesCount() - 1;
        if (!LargeEntryLock.IS_NEEDED || last < 0 || !request.getEntries(last).hasChecksum())
            return new Outgoing(request, PeerNetwork.NO_TAIL);
        EntryMeta standIn = request.getEntries(last);
        LogEntry entry = log.getEntry(request.getPrevLogIndex() + 1 + last);
        if (entry == null || entry.getId().getTerm() != standIn.getTerm() || !EntryCodec.isOffHeap(entry.getData()))
            return null;
        ByteString data = request.getData();
        return new Outgoing(
                request.toBuilder()
                        .setEntries(
                                last,
                                standIn.toBuilder()
                                        .clearChecksum()
                                        .setDataLen(entry.getData().remaining()))
                        .setData(data.substring(0, data.size() - (int) standIn.getDataLen()))
                        .build(),
                entry.getData().slice());
    }

    private interface Call {
        @Nullable
        Object run(Method method, Object[] arguments) throws ReflectiveOperationException;
    }

    private static LogManager proxy(Call call) {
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
