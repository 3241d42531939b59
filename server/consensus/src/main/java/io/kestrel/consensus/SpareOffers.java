package io.kestrel.consensus;

import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A voter's side of a spare's call: it notes the offer, and invites a spare that the leader is adding or has added. */
record SpareOffers(VoterContext context, DataFolder folder, SegmentLog log, Raft raft, CoreDriver driver) {
    /** An earlier release would leave the notes of a swap out of its checkpoints. */
    static final int LEAST_FORMAT = EntryFormat.ELAPSED_TIME;

    static final String UPGRADE_IS_UNFINISHED =
            "spares need entry format %d. Finish the cluster's upgrade first".formatted(LEAST_FORMAT);

    /** Blocks. */
    SpareAnswer answer(Spare spare, Quorum theirs) {
        if (driver.isRemoved()) throw Raft.unavailable("this node is no longer a voter");
        Voters voters = raft.recentVoters();
        boolean votesAlready = voters.contains(spare.id())
                && spare.member().peerAddress().equals(context.addresses().of(spare.id()));
        String objection = votesAlready ? null : objectionTo(spare, theirs, voters);
        context.spares().note(spare, objection);
        if (objection != null) return new SpareAnswer.Unusable(objection);
        if (spare.state() == Spare.State.JOINING)
            return driver.hasNoUseFor(spare.id()) ? new SpareAnswer.Unneeded() : new SpareAnswer.Noted();
        return (votesAlready || driver.isAdding(spare.id())) && raft.durableIndex() > 0
                ? new SpareAnswer.Invited(invitation(votesAlready))
                : new SpareAnswer.Noted();
    }

    private @Nullable String objectionTo(Spare spare, Quorum theirs, Voters voters) {
        AddressBook addresses = context.addresses();
        int size = voters.current().size();
        if (context.format().current() < LEAST_FORMAT) return UPGRADE_IS_UNFINISHED;
        if (size > 0 && ClusterSize.isFixed(size)) return ClusterSize.objectionToChange(size, size);
        boolean wasAddedElsewhere = addresses.added().get(spare.id()) instanceof String former
                && !former.equals(spare.member().peerAddress());
        if (voters.contains(spare.id()) || addresses.hasVoted(spare.id()) || wasAddedElsewhere)
            return "the cluster has had a node %s, and an id is never used twice. Start the spare on an empty folder, with a new id"
                    .formatted(spare.id());
        int own = context.quorum().toleranceAmong(size);
        if (theirs.toleranceAmong(size) == own) return null;
        return "its --rollback-tolerance comes to %d, and that of %s to %d. Give them the same"
                .formatted(theirs.toleranceAmong(size), context.id(), own);
    }

    private Invitation invitation(boolean votesAlready) {
        Identity identity = Objects.requireNonNull(folder.identity());
        // A founder may have moved, which only the voters' command lines say.
        Map<String, String> founders = new TreeMap<>(identity.founders());
        founders.replaceAll(
                (id, first) -> Objects.requireNonNullElse(context.addresses().of(id), first));
        Checkpoint checkpoint = raft.checkpoint();
        return new Invitation(
                identity.history(),
                founders,
                folder.lineage(),
                checkpoint,
                log.fingerprintAt(checkpoint.index()),
                votesAlready);
    }
}
