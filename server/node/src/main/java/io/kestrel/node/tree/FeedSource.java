package io.kestrel.node.tree;

import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a node has to offer its children. A voter draws on consensus for it, and a read replica on its parent. */
interface FeedSource {
    /** A node that has not been up to date for this long takes no children, and those it has look elsewhere. */
    long STALE_MILLIS = 2_000;

    /** The last entry that may be handed on. It is committed, as is all before it. */
    Fingerprint tip();

    Fingerprint fingerprintAt(long index);

    /** Null if it holds a batch that is larger than {@code mostBytes}. */
    @Nullable
    LogEntry entry(long index, long mostBytes);

    EntryPiece piece(long index, int offset, int mostBytes);

    /** Null if that entry, and the fingerprint before it, can be had without the network. Otherwise they are sent for. */
    default @Nullable CompletableFuture<?> fetch(long index) {
        return null;
    }

    long stalenessMillis();

    /** 0 for a voter. */
    int depth();

    /** The fleet as this node sees it, given its own subtree. */
    SubtreeSummary fleet(SubtreeSummary own);

    /** Null until this node knows the cluster. */
    @Nullable
    ClusterView clusterView(SubtreeSummary own);

    /** Changes when the children should hear a new cluster view without delay. */
    long newsCount();

    /** Called often while this node has children, and before it takes the first. */
    default void tend(SubtreeSummary own, boolean hasChildren) {}
}
