package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.LogEntry.Kind;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.OffHeap;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates between JRaft's names for things and ours. */
final class EntryCodec {
    /** JRaft wants an endpoint. The host is the node's id, and the port means nothing. */
    private static final int PORT = 1;

    private EntryCodec() {}

    static PeerId peer(String id) {
        return new PeerId(id, PORT);
    }

    static List<PeerId> peers(List<String> ids) {
        return ids.stream().map(EntryCodec::peer).toList();
    }

    static String id(String peerName) {
        return peerName.substring(0, Math.max(0, peerName.lastIndexOf(':')));
    }

    static Voters voters(ConfigurationEntry entry) {
        return new Voters(
                ids(entry.getConf().getPeers()), ids(entry.getOldConf().getPeers()));
    }

    static ConfigurationEntry configuration(long index, long term, Voters voters) {
        return new ConfigurationEntry(
                new LogId(index, term),
                new Configuration(peers(voters.current())),
                new Configuration(peers(voters.outgoing())));
    }

    static LogEntry toStored(com.alipay.sofa.jraft.entity.LogEntry entry) {
        long index = entry.getId().getIndex();
        long term = entry.getId().getTerm();
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
            Voters voters = new Voters(ids(entry.getPeers()), ids(entry.getOldPeers()));
            return new LogEntry(
                    index,
                    term,
                    Kind.CONFIGURATION,
                    voters.writeTo(new Encoder()).toBytes());
        }
        byte[] payload = payload(entry.getData());
        return new LogEntry(index, term, Barrier.isOne(payload) ? Kind.BARRIER : Kind.BATCH, payload);
    }

    static Voters votersIn(LogEntry configuration) {
        return Voters.readFrom(new Decoder(configuration.payload()));
    }

    /** To be held for as long as what {@link #payload} gives. */
    static LargeEntryLock turnFor(@Nullable ByteBuffer data) {
        return LargeEntryLock.forEntryOf(isOffHeap(data) ? Long.MAX_VALUE : 0);
    }

    static boolean isOffHeap(@Nullable ByteBuffer data) {
        return data != null && data.isDirect();
    }

    /** Every payload wraps a whole array of its own, so none is copied, unless it is {@link OffHeap}. That takes a turn. */
    @SuppressWarnings("ByteBufferBackingArray")
    static byte[] payload(ByteBuffer data) {
        if (data.isDirect()) return OffHeap.toHeap(data);
        check(data.array().length == data.remaining(), "an entry's payload is part of a larger array");
        return data.array();
    }

    private static List<String> ids(@Nullable List<PeerId> peers) {
        return peers == null ? List.of() : peers.stream().map(PeerId::getIp).toList();
    }
}
