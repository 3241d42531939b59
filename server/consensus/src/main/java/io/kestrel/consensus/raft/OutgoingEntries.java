package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's request, and the payloads that follow it on the wire. JRaft would copy those for each follower, so its replicators
 * are shown entries without them. They go to the socket from the arrays that were proposed.
 */
record OutgoingEntries(AppendEntriesRequest request, List<ByteBuffer> payloads, int payloadBytes) {
    /** The entries of the request that this thread is building. A replicator sends it before it does anything else. */
    private static final ThreadLocal<Withheld> WITHHELD = ThreadLocal.withInitial(Withheld::new);

    private static final class Withheld {
        final List<LogEntry> entries = new ArrayList<>();
        /** Read already, and not yet asked for. */
        final Queue<LogEntry> following = new ArrayDeque<>();

        int bytes;

        void clear() {
            entries.clear();
            following.clear();
            bytes = 0;
        }
    }

    static OutgoingEntries ofProbe(AppendEntriesRequest probe) {
        return new OutgoingEntries(probe, List.of(), 0);
    }

    /** The log for JRaft's replicators. A request ends with the entry that takes it to its greatest size. */
    static LogManager withholdingPayloads(LogManager log, ReplicatorReads reads, RaftOptions limits) {
        return StandIns.proxy((method, arguments) -> {
            if (method.getName().equals("getEntry")) return withoutPayload(reads, (long) arguments[0], limits);
            if (!method.getName().equals("getTerm")) return method.invoke(log, arguments);
            // Each request begins with the term of the entry before it.
            WITHHELD.get().clear();
            return reads.term((long) arguments[0]);
        });
    }

    private static @Nullable LogEntry withoutPayload(ReplicatorReads reads, long index, RaftOptions limits) {
        Withheld withheld = WITHHELD.get();
        int roomBytes = limits.getMaxBodySize() - withheld.bytes;
        if (roomBytes <= 0) return null;
        if (withheld.following.isEmpty())
            withheld.following.addAll(
                    reads.entriesFrom(index, limits.getMaxEntriesSize() - withheld.entries.size(), roomBytes));
        LogEntry entry = withheld.following.poll();
        check(entry == null || entry.getId().getIndex() == index, "Raft asks for entries out of order");
        if (entry == null || entry.getType() != EntryType.ENTRY_TYPE_DATA) return entry;
        withheld.entries.add(entry);
        withheld.bytes += entry.getData().remaining();
        var bare = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        bare.setId(entry.getId());
        return bare;
    }

    /** On the thread that has just built this request. */
    static OutgoingEntries of(AppendEntriesRequest bare) {
        Withheld withheld = WITHHELD.get();
        var request = bare.toBuilder();
        List<ByteBuffer> payloads = new ArrayList<>(withheld.entries.size());
        for (int i = 0; i < bare.getEntriesCount(); i++) {
            var meta = bare.getEntries(i);
            if (meta.getType() != EntryType.ENTRY_TYPE_DATA) continue;
            check(payloads.size() < withheld.entries.size(), "Raft sends an entry that it has not read");
            LogEntry entry = withheld.entries.get(payloads.size());
            check(
                    entry.getId().getIndex() == bare.getPrevLogIndex() + 1 + i
                            && entry.getId().getTerm() == meta.getTerm(),
                    "Raft sends other entries than it has read");
            request.setEntries(i, meta.toBuilder().setDataLen(entry.getData().remaining()));
            payloads.add(entry.getData().slice());
        }
        var outgoing = new OutgoingEntries(request.build(), payloads, withheld.bytes);
        withheld.clear();
        return outgoing;
    }

    /** All that comes before the payloads, which are the message's last field. */
    byte[] head() {
        if (payloads.isEmpty()) return request.toByteArray();
        byte[] head = new byte
                [request.getSerializedSize()
                        + CodedOutputStream.computeUInt32SizeNoTag(EntriesRequest.DATA_TAG)
                        + CodedOutputStream.computeUInt32SizeNoTag(payloadBytes)];
        try {
            var out = CodedOutputStream.newInstance(head);
            request.writeTo(out);
            out.writeUInt32NoTag(EntriesRequest.DATA_TAG);
            out.writeUInt32NoTag(payloadBytes);
            return head;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
