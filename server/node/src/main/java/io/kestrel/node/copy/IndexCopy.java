package io.kestrel.node.copy;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.node.heal.Incidents;
import io.kestrel.node.state.LocalState;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one voter's index, and uses it only if three things hold: its contents have the digest that a second voter computed
 * from the log, it ends on a batch of this node's own applied log, and this disk has that batch.
 */
final class IndexCopy {
    private static final Logger LOG = LoggerFactory.getLogger(IndexCopy.class);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** An index that the node built itself would take as much. The rest lets the log grow meanwhile. */
    private static final double ROOM_PER_BYTE = 1.5;

    private record Testimony(CopyPeer witness, long digest) {}

    private final IndexOptions options;
    private final IncomingIndex incoming;
    private final LocalState state;
    private final Incidents incidents;
    private final BooleanSupplier stopping;
    /** The voters whose index failed the check. A restart gives them another chance. */
    private final Set<String> rejected = new HashSet<>();

    IndexCopy(
            IndexOptions options,
            IncomingIndex incoming,
            LocalState state,
            Incidents incidents,
            BooleanSupplier stopping) {
        this.options = options;
        this.incoming = incoming;
        this.state = state;
        this.incidents = incidents;
        this.stopping = stopping;
    }

    /** Copies an index that reaches {@code leastPosition}, and begins its check. */
    void fetch(CopySource source, OtherVoters voters, long leastPosition, CopyAttempt attempt) throws IOException {
        if (rejected.contains(source.id())) throw new CopyFailedException("its index has failed the check before");
        IndexListing listing = attempt.await(source.listIndex(leastPosition));
        ChainHead head = listing.end();
        Testimony testimony = digestFromAnother(source, voters, head, attempt);
        FileCopier copier = attempt.begin(
                "the index of " + source.id(), source.filesIn(listing.folder()), listing.files(), ROOM_PER_BYTE);
        copier.copyAll(listing.files(), options.threads() + 1);
        Disk.syncDirectory(attempt.staging());

        incoming.beginCheck(source.id(), testimony.witness().id(), head, testimony.digest());
    }

    /** If the attempt ends first, the check goes on. */
    void awaitCheck(IncomingIndex.Check index, OtherVoters voters, CopyAttempt attempt) throws IOException {
        attempt.say("It is checking the index that it copied from " + index.source() + ".");
        if (attempt.await(index.passed().handle((_, failure) -> failure == null))) return;
        incoming.drop();
        Throwable failure = index.passed().exceptionNow();
        if (!(failure instanceof DamagedIndexException damage))
            throw failure instanceof RuntimeException other ? other : new CompletionException(failure);
        // Either may be the one that is wrong, and would go on answering from its index.
        for (CopyPeer voter : voters.peers()) {
            if (List.of(index.source(), index.witness()).contains(voter.id()))
                attempt.await(voter.tellOfRejectedIndex());
        }
        throw reject(index.source(), String.valueOf(damage.getMessage()), attempt);
    }

    /** For one that has passed. Returns once it is in use, or is no longer needed. */
    void install(IncomingIndex.Check index, CopyAttempt attempt) throws IOException {
        check(index.passed().state() == Future.State.SUCCESS, "an index is to be used that has not passed its check");
        ChainHead head = index.end();
        attempt.say("It has copied the index of " + index.source() + ", and needs the log that belongs to it.");
        for (; state.applied().durableHead().isBefore(head); LockSupport.parkNanos(POLL_NANOS)) attempt.requireWanted();
        incoming.drop();
        if (!state.applied().holds(head)) throw reject(index.source(), "it was built from another log", attempt);

        // The folder is the indexer's from here on, so only a stop ends this wait.
        var replaced = state.indexer().replaceWith(attempt.staging(), head);
        while (!replaced.isDone() && !stopping.getAsBoolean()) LockSupport.parkNanos(POLL_NANOS);
        if (replaced.getNow(false)) incidents.indexCopied();
    }

    private static Testimony digestFromAnother(
            CopySource source, OtherVoters voters, ChainHead head, CopyAttempt attempt) {
        for (CopyPeer witness : voters.peers()) {
            if (witness.id().equals(source.id())) continue;
            try {
                return new Testimony(witness, attempt.await(witness.indexDigestAt(head)));
            } catch (CopyFailedException failure) {
                LOG.debug("{} gave no digest", witness.id(), failure);
            }
        }
        throw new CopyFailedException("no second voter could say what it must hold");
    }

    private CopyFailedException reject(String source, String reason, CopyAttempt attempt) throws IOException {
        attempt.requireWanted();
        rejected.add(source);
        incidents.report("The index that was copied from %s is not used: %s. Check both nodes' disks and memory."
                .formatted(source, reason));
        Disk.deleteTree(attempt.staging());
        return new CopyFailedException("it failed the check");
    }
}
