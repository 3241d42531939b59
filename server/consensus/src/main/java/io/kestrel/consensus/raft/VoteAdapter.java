package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Departure;
import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.seal.Sealer;
import io.kestrel.log.io.Disk;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's term and vote. Only a vote or a floor is written: a higher term alone is no promise, and one in which this node has
 * acknowledged entries is in its log. That halves the syncs of an election, and lets a node with a stalled disk step down.
 */
final class VoteAdapter implements RaftMetaStorage {
    private final DataFolder folder;
    private final Sealer sealer;
    private final PeerId self;
    private final LongPredicate mayStand;
    private final Consumer<Throwable> onFatal;
    private volatile long term;
    private volatile PeerId votedFor;
    private volatile Vote stored;
    private volatile @Nullable LogPoint lackedRoomAt;

    /** @param mayStand is asked before this node votes for itself, and so before any request for a vote leaves */
    VoteAdapter(
            DataFolder folder,
            Sealer sealer,
            long lastLogTerm,
            PeerId self,
            LongPredicate mayStand,
            Consumer<Throwable> onFatal) {
        this.folder = folder;
        this.sealer = sealer;
        this.self = self;
        this.mayStand = mayStand;
        this.onFatal = onFatal;
        Vote vote = folder.bootVote();
        stored = vote;
        term = Math.max(Math.max(vote.term(), vote.floor().term()), lastLogTerm);
        votedFor = vote.term() == term && term > 0 ? EntryCodec.peer(vote.candidate()) : PeerId.emptyPeer();
    }

    /** Takes no lock. It has risen before any vote in a higher term leaves this node. */
    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public PeerId getVotedFor() {
        return votedFor;
    }

    @Override
    public boolean setTerm(long newTerm) {
        return setTermAndVotedFor(newTerm, PeerId.emptyPeer());
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        return setTermAndVotedFor(term, candidate);
    }

    @Override
    public boolean setTermAndVotedFor(long newTerm, PeerId candidate) {
        term = newTerm;
        votedFor = candidate;
        if (candidate.isEmpty()) return true;
        if (candidate.equals(self) && !mayStand.test(newTerm)) return false;
        return store(last -> last.castFor(candidate.getIp(), newTerm));
    }

    /** Blocks, and says whether the disk now has it. */
    boolean storeFloor(LogPoint floor) {
        return store(last -> last.withFloor(floor));
    }

    /** Blocks, and says whether the disk now has it. */
    boolean storeDeparture(Departure departure) {
        return store(last -> last.with(departure));
    }

    Departure departure() {
        return stored.departure();
    }

    /** Whether a vote or a floor has found no room since the log last grew. */
    boolean lacksRoom() {
        return sealer.lastEntry().equals(lackedRoomAt);
    }

    private synchronized boolean store(UnaryOperator<Vote> change) {
        Vote next = change.apply(stored);
        if (next.equals(stored)) return true;
        try {
            folder.saveVote(next);
            sealer.onVoteStored(next);
            stored = next;
            lackedRoomAt = null;
            return true;
        } catch (UncheckedIOException e) {
            if (!Disk.isFull(Objects.requireNonNull(e.getCause()))) onFatal.accept(e);
            lackedRoomAt = sealer.lastEntry();
            return false;
        }
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return true;
    }

    @Override
    public void shutdown() {}
}
