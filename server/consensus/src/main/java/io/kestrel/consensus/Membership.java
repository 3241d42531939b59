package io.kestrel.consensus;

import io.kestrel.consensus.Pulse.Echo;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds and removes voters and moves leadership, one change at a time. Any voter takes a request; the leader does the work. */
final class Membership {

    /** Catching up takes as long as the log is long. A leader that dies is noticed by its connection. */
    private static final Duration FORWARD_LIMIT = Duration.ofDays(7);

    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(15);
    private static final Duration POLL = Duration.ofMillis(50);

    enum Change {
        ADD,
        REMOVE,
        TRANSFER
    }

    private final VoterContext context;
    private final Raft raft;
    private final Canvass preVote;
    private final Supplier<@Nullable Leadership> leadership;
    private final AtomicBoolean changing = new AtomicBoolean();

    Membership(VoterContext context, Raft raft, Canvass preVote, Supplier<@Nullable Leadership> leadership) {
        this.context = context;
        this.raft = raft;
        this.preVote = preVote;
        this.leadership = leadership;
    }

    void serve() {
        context.network().serveWithinHistory(ConsensusServices.MEMBERSHIP, request -> {
            Decoder in = new Decoder(request);
            return AdminReply.of(() -> lead(in.choice(Change.values()), in.text(), in.text()), context.pool());
        });
    }

    /** Blocks. */
    void request(Change change, String id, String address) {
        String leader = context.watch().leader();
        String leaderAddress = leader == null ? null : context.addresses().of(leader);
        if (leadership.get() != null || leader == null || leaderAddress == null) {
            lead(change, id, address);
        } else {
            byte[] request = new Encoder().choice(change).text(id).text(address).toBytes();
            AdminReply.await(
                    leader,
                    context.network()
                            .call(leaderAddress, Lane.CALLS, ConsensusServices.MEMBERSHIP, request, FORWARD_LIMIT));
        }
    }

    private void lead(Change change, String id, String address) {
        Leadership leader = leadership.get();
        if (leader == null || !raft.hasStarted(leader.term()) || context.self().standing() != Standing.CONFIRMED) {
            throw Raft.unavailable("there is no leader just now");
        }
        if (raft.voters().isChanging() || !changing.compareAndSet(false, true)) {
            throw Raft.unavailable("another change of membership is under way; they go one at a time");
        }
        try {
            switch (change) {
                case ADD -> add(leader, id, address);
                case REMOVE -> remove(leader, id);
                case TRANSFER -> transfer(leader, id);
            }
        } finally {
            changing.set(false);
        }
    }

    private void add(Leadership leader, String id, String address) {
        if (!Member.isName(id)) throw invalid("\"" + id + "\" is not a node id: use letters, digits, dots and dashes");
        List<String> voters = raft.voters().current();
        if (voters.contains(id)) {
            if (!address.equals(context.addresses().of(id)))
                throw invalid(
                        id + " is already a voter, at " + context.addresses().of(id));
            raft.propose(leader.term(), Barrier.PLAIN).join();
            return;
        }
        requireRunning(id, address);
        long start = raft.propose(leader.term(), new Barrier(Set.of(), Map.of(id, address)))
                .join();
        // The leader may have applied that before its own disk had it, and addresses are learnt on the way to disk.
        context.await(SILENCE_LIMIT, () -> raft.durableIndex() >= start);
        leader.setGuest(id);
        raft.startFeeding(leader.term(), id);
        try {
            awaitCaughtUp(leader, id, start);
            List<String> next = Stream.concat(voters.stream(), Stream.of(id)).toList();
            CompletableFuture<Void> changed = raft.changeVoters(leader.term(), next);
            // JRaft looks at the newcomer's progress only when it acknowledges something.
            while (!context.await(POLL, changed::isDone))
                raft.propose(leader.term(), Barrier.PLAIN).join();
            changed.join();
        } finally {
            leader.setGuest(null);
            raft.stopFeeding(leader.term(), id);
        }
    }

    private void requireRunning(String id, String address) {
        Report report = preVote.askAt(address)
                .exceptionally(failure -> {
                    throw Raft.unavailable(
                            "%s must be running before it is added, on an empty folder and with this cluster's name (%s)"
                                    .formatted(
                                            id,
                                            Objects.requireNonNullElse(failure.getCause(), failure)
                                                    .getMessage()));
                })
                .join();
        if (!report.id().equals(id)) throw invalid("the node at %s is %s, not %s".formatted(address, report.id(), id));
    }

    /** It must be confirmed before it gets a vote: until then it would raise the majority and add nothing to it. */
    private void awaitCaughtUp(Leadership leader, String id, long index) {
        while (true) {
            boolean answers =
                    context.await(SILENCE_LIMIT, () -> !leader.isCurrent() || leader.recentResponse(id) != null);
            if (!leader.isCurrent())
                throw Raft.unavailable("the leader changed while " + id + " was catching up; add it again");
            if (!answers) throw Raft.unavailable(id + " stopped answering while it was catching up; add it again");
            Echo response = leader.recentResponse(id);
            if (response != null && response.health() == Health.STALLED)
                throw Raft.unavailable(id + "'s disk is stalled or full");
            if (response != null
                    && response.incarnation().standing() == Standing.CONFIRMED
                    && response.durableIndex() >= index) return;
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private void remove(Leadership leader, String id) {
        List<String> voters = raft.voters().current();
        if (!voters.contains(id)) {
            if (context.addresses().of(id) == null)
                throw invalid("there is no voter " + id + "; the voters are " + voters);
            raft.propose(leader.term(), Barrier.PLAIN).join();
            return;
        }
        List<String> rest = voters.stream().filter(voter -> !voter.equals(id)).toList();
        if (rest.isEmpty()) throw invalid(id + " is the only voter");
        // Asked now, not remembered: if the rest are no quorum, the change can neither commit nor be taken back.
        if (leader.proveLeadership(() -> Voters.of(rest))
                .handle((index, _) -> index == null)
                .join()) {
            throw Raft.unavailable("without %s, too few of %s are running and confirmed. Remove a dead voter first."
                    .formatted(id, rest));
        }
        raft.changeVoters(leader.term(), rest).join();
    }

    private void transfer(Leadership leader, String id) {
        List<String> voters = raft.voters().current();
        if (id.equals(context.id())) return;
        if (!id.isEmpty() && !voters.contains(id))
            throw invalid("there is no voter " + id + "; the voters are " + voters);
        if (voters.size() == 1) throw invalid(context.id() + " is the only voter");
        Supplier<@Nullable String> choice =
                () -> id.isEmpty() ? leader.bestSuccessor() : leader.couldLead(id) ? id : null;
        // What the leader knows of a voter is a heartbeat old, and that voter may have just become ready.
        context.await(context.options().electionTimeout(), () -> choice.get() != null);
        String successor = choice.get();
        if (successor == null)
            throw Raft.unavailable((id.isEmpty() ? "no other voter is" : id + " is not") + " ready to lead");
        if (!leader.handOverTo(successor) || !successor.equals(context.watch().leader())) {
            throw Raft.unavailable(successor + " did not take over");
        }
    }

    private static InvalidRequestException invalid(String message) {
        return InvalidRequestException.malformed("id", message);
    }
}
