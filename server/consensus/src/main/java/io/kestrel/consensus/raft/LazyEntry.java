package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry.Kind;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.io.OffHeap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** JRaft fetches a whole entry whenever it wants a term, which is at every heartbeat. This reads the rest only if asked. */
final class LazyEntry extends LogEntry {
    /** An entry as it was read. A batch that is large for this heap has moved out of it. */
    record Stored(long term, Kind kind, ByteBuffer payload) {
        static Stored read(SegmentLog log, long index) {
            var small = log.entry(index, LargeEntryLock.SMALL_ENTRY_BYTES);
            if (small != null) return new Stored(small.term(), small.kind(), ByteBuffer.wrap(small.payload()));
            return LargeEntryLock.holding(() -> {
                var large = log.entry(index);
                return new Stored(large.term(), large.kind(), OffHeap.copyOf(large.payload()));
            });
        }
    }

    private @Nullable Supplier<@Nullable Stored> loader;

    LazyEntry(long index, long term, Supplier<@Nullable Stored> loader) {
        super(EntryType.ENTRY_TYPE_UNKNOWN);
        setId(new LogId(index, term));
        this.loader = loader;
    }

    /** Unknown if the entry could not be read. */
    @Override
    public EntryType getType() {
        load();
        return super.getType();
    }

    @Override
    public ByteBuffer getData() {
        load();
        return super.getData();
    }

    @Override
    public List<PeerId> getPeers() {
        load();
        return super.getPeers();
    }

    @Override
    public List<PeerId> getOldPeers() {
        load();
        return super.getOldPeers();
    }

    private void load() {
        if (loader == null) return;
        var stored = loader.get();
        loader = null;
        if (stored == null || stored.term() != getId().getTerm()) return;
        if (stored.kind() == Kind.CONFIGURATION) {
            Voters voters = Voters.readFrom(new Decoder(EntryCodec.payload(stored.payload())));
            setType(EntryType.ENTRY_TYPE_CONFIGURATION);
            setPeers(EntryCodec.peers(voters.current()));
            if (voters.isChanging()) setOldPeers(EntryCodec.peers(voters.outgoing()));
        } else {
            setType(EntryType.ENTRY_TYPE_DATA);
            setData(stored.payload());
        }
    }
}
