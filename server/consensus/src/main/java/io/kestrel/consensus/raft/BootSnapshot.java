package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import io.kestrel.consensus.folder.Checkpoint;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shows JRaft our checkpoint as a snapshot, once, at start. It drops a prefix of the log only at its second snapshot, so
 * its first index stays 1 and no leader ever sends one.
 */
@SuppressWarnings("DoNotCallSuggester")
final class BootSnapshot implements SnapshotStorage {
    private final Checkpoint checkpoint;

    BootSnapshot(Checkpoint checkpoint) {
        this.checkpoint = checkpoint;
    }

    @Override
    public @Nullable SnapshotReader open() {
        return checkpoint.index() == 0 ? null : new CheckpointReader();
    }

    @Override
    public SnapshotWriter create() {
        throw new UnsupportedOperationException("the log is kept for good");
    }

    @Override
    public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
        throw new UnsupportedOperationException("the log is kept for good");
    }

    @Override
    public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
        throw new UnsupportedOperationException("the log is kept for good");
    }

    @Override
    public boolean setFilterBeforeCopyRemote() {
        return false;
    }

    @Override
    public void setSnapshotThrottle(SnapshotThrottle throttle) {}

    @Override
    public boolean init(Void options) {
        return true;
    }

    @Override
    public void shutdown() {}

    private final class CheckpointReader extends SnapshotReader {
        @Override
        public SnapshotMeta load() {
            return SnapshotMeta.newBuilder()
                    .setLastIncludedIndex(checkpoint.index())
                    .setLastIncludedTerm(checkpoint.term())
                    .addAllPeers(names(checkpoint.voters().current()))
                    .addAllOldPeers(names(checkpoint.voters().outgoing()))
                    .build();
        }

        private static List<String> names(List<String> ids) {
            return EntryCodec.peers(ids).stream().map(PeerId::toString).toList();
        }

        @Override
        public @Nullable String generateURIForCopy() {
            return null;
        }

        @Override
        public String getPath() {
            return "checkpoint";
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String name) {
            return null;
        }

        @Override
        public boolean init(Void options) {
            return true;
        }

        @Override
        public void shutdown() {}

        @Override
        public void close() {}
    }
}
