package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import io.kestrel.consensus.rejoin.Voters;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** JRaft fetches a whole entry whenever it wants a term, which is at every heartbeat. This reads the rest only if asked. */
final class LazyEntry extends LogEntry {
    private @Nullable Supplier<io.kestrel.log.batch.@Nullable LogEntry> loader;

    LazyEntry(long index, long term, Supplier<io.kestrel.log.batch.@Nullable LogEntry> loader) {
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
        if (stored.kind() == io.kestrel.log.batch.LogEntry.Kind.CONFIGURATION) {
            Voters voters = EntryCodec.votersIn(stored);
            setType(EntryType.ENTRY_TYPE_CONFIGURATION);
            setPeers(EntryCodec.peers(voters.current()));
            if (voters.isChanging()) setOldPeers(EntryCodec.peers(voters.outgoing()));
        } else {
            setType(EntryType.ENTRY_TYPE_DATA);
            setData(ByteBuffer.wrap(stored.payload()));
        }
    }
}
