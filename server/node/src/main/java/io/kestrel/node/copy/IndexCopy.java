package io.kestrel.node.copy;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.index.ContentCheck;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.node.api.Caller;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.read.FreshHead;
import io.kestrel.node.read.ReadIndex;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spares a node whose index is far behind, or was damaged, the indexing of its log. It copies one voter's index, and uses
 * it only if three things hold: its contents have the digest that a second voter computed from the log, it ends on a batch
 * of this node's own applied log, and this disk has that batch. Whenever that fails, the indexer simply goes on.
 */
public final class IndexCopy implements AutoCloseable, CopyProgress {
    private static final Logger LOG = LoggerFactory.getLogger(IndexCopy.class);
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final Duration ASK_LIMIT = Duration.ofSeconds(1);

    /** Copying and checking an event costs about this many times less than indexing it, but all events must be copied. */
    private static final int CHEAPER_BY = 4;

    private final NodeConfig config;
    private final LocalState state;
    private final Consensus consensus;
    private final PeerNetwork network;
    private final ReadIndex readIndex;
    private final Incidents incidents;
    private final Path staging;
    private final Loop loop;
    /** The voters whose index failed the check. A restart gives them another chance. */
    private final Set<String> rejected = new HashSet<>();

    private volatile @Nullable String doing;
    private volatile boolean stopping;
    private String source = "";
    private long totalBytes;
    private long missingBytes;

    public IndexCopy(
            NodeConfig config,
            LocalState state,
            Consensus consensus,
            PeerNetwork network,
            ReadIndex readIndex,
            Incidents incidents) {
        this.config = config;
        this.state = state;
        this.consensus = consensus;
        this.network = network;
        this.readIndex = readIndex;
        this.incidents = incidents;
        staging = config.folder().resolve("index.incoming");
        loop = new Loop("index-copy", this::turn, config.onFatal());
    }

    public void start() {
        loop.start();
    }

    /** A sentence for an operator; null unless a copy is under way. */
    public @Nullable String doing() {
        return doing;
    }

    @Override
    public void close() {
        stopping = true;
        loop.close();
    }

    private long turn() {
        if (state.readiness().isReady()) {
            discardStaging();
            return LOOK_NANOS;
        }
        List<CopyPeer> voters = CopyPeer.others(consensus, network);
        if (voters.size() < 2 || state.indexer().index() == null || consensus.leader() == null) return LOOK_NANOS;
        long worthCopying = worthCopyingFrom(state.indexer().reached());
        if (clusterHead() < worthCopying) return LOOK_NANOS;
        for (CopyPeer voter : voters) {
            if (!stopping && !rejected.contains(voter.id()) && tryToCopy(voter, voters, worthCopying))
                return LOOK_NANOS;
        }
        return RETRY_NANOS;
    }

    /** The position that another index must reach. A few memtables' worth is indexed sooner than it is asked for. */
    private long worthCopyingFrom(long reached) {
        long held = reached - config.size().log().origin().position();
        return reached + Math.max(config.size().index().memtableBytes() / 64, held / (CHEAPER_BY - 1));
    }

    /** A read replica asks its parent, so a fleet that starts together troubles the voters only if it is far behind. */
    private long clusterHead() {
        return readIndex
                .get(Caller.within(0, ASK_LIMIT))
                .thenApply(FreshHead::position)
                .exceptionally(_ -> 0L)
                .completeOnTimeout(0L, ASK_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private boolean tryToCopy(CopyPeer from, List<CopyPeer> voters, long leastPosition) {
        try {
            Listing listing = await(from.listIndex(leastPosition));
            long digest = digestFromAnother(from, voters, listing.end());
            fetch(from, listing);
            check(from, listing.end(), digest);
            install(from, listing.end());
            return true;
        } catch (IOException | RuntimeException failure) {
            // The copy is only a short cut, so nothing that goes wrong with it may stop the node.
            if (doing == null) LOG.debug("No index is to be had from {}", from.id(), failure);
            else LOG.info("Stopped copying the index of {}: {}", from.id(), failure.getMessage());
            if (!state.log().hasRoom() || (failure instanceof IOException io && Disk.isFull(io))) discardStaging();
            return false;
        } finally {
            doing = null;
            state.indexer().awaitCopy(false);
        }
    }

    private long digestFromAnother(CopyPeer from, List<CopyPeer> voters, ChainHead head) {
        for (CopyPeer witness : voters) {
            if (witness.id().equals(from.id())) continue;
            try {
                return await(witness.indexDigestAt(head));
            } catch (CopyFailedException failure) {
                LOG.debug("{} gave no digest", witness.id(), failure);
            }
        }
        throw new CopyFailedException("no second voter could say what it must hold");
    }

    private void fetch(CopyPeer from, Listing listing) throws IOException {
        var copier = new FileCopier(from.filesOf(listing), staging, this);
        source = from.id();
        totalBytes = listing.bytes();
        missingBytes = copier.prepareFor(listing.files());
        if (Files.getFileStore(staging).getUsableSpace() < 2 * missingBytes)
            throw new CopyFailedException("this disk has too little room for it");
        LOG.info(
                "Copying the index of {}, which reaches position {}: {} of its {} bytes are missing here.",
                source,
                listing.end().position(),
                missingBytes,
                totalBytes);
        onCopied(0);
        for (ListedFile file : listing.files()) copier.copy(file);
        Disk.syncDirectory(staging);
    }

    private void check(CopyPeer from, ChainHead head, long digest) {
        doing = "It is checking the index that it copied from " + from.id() + ".";
        try {
            ContentCheck.require(staging, config.size().index(), head, digest, this::requireWanted);
        } catch (DamagedIndexException damage) {
            throw reject(from, String.valueOf(damage.getMessage()));
        }
    }

    private void install(CopyPeer from, ChainHead head) {
        doing = "It has copied the index of " + from.id() + ", and needs the log that belongs to it.";
        while (state.applied().durableHead().isBefore(head)) {
            requireWanted();
            LockSupport.parkNanos(POLL_NANOS);
        }
        if (!state.applied().holds(head)) throw reject(from, "it was built from another log");
        // The folder is the indexer's from here on, so only a stop ends this wait.
        var replaced = state.indexer().replaceWith(staging, head);
        while (!replaced.isDone() && !stopping) LockSupport.parkNanos(POLL_NANOS);
        if (replaced.getNow(false)) incidents.indexCopied();
    }

    private CopyFailedException reject(CopyPeer from, String reason) {
        rejected.add(from.id());
        discardStaging();
        incidents.report(
                "The index that was copied from %s is not used: %s. Run 'kestrel verify', and check both nodes' disks."
                        .formatted(from.id(), reason));
        return new CopyFailedException("it failed the check");
    }

    @Override
    public void requireWanted() {
        if (stopping) throw new CopyFailedException("this node is stopping");
        if (!state.log().hasRoom()) throw new CopyFailedException("this disk is full");
        if (state.readiness().isReady()) throw new CopyFailedException("this node has caught up without it");
        // With no leader, this may be the node that has to lead, and for that it needs an index of its own log.
        state.indexer().awaitCopy(doing != null && consensus.leader() != null);
    }

    @Override
    public void onCopied(int bytes) {
        missingBytes -= bytes;
        doing = String.format(
                Locale.ROOT,
                "It has copied %,d of the %,d bytes of the index of %s.",
                totalBytes - missingBytes,
                totalBytes,
                source);
    }

    private void discardStaging() {
        try {
            if (!stopping) Disk.deleteTree(staging);
        } catch (IOException | RuntimeException e) {
            LOG.debug("Cannot delete {}", staging, e);
        }
    }
}
