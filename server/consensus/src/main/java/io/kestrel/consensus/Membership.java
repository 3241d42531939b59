package io.kestrel.consensus;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange.Command;
import io.kestrel.consensus.core.MembershipChange.Kind;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Takes an operator's request to add, replace or remove a voter or move leadership. Any voter takes it, and passes it to the leader.
 * There its names and addresses are checked, and {@link MembershipChange} does the work.
 */
record Membership(VoterContext context, Raft raft, CoreDriver driver) {
    /** Catching up takes as long as the log is long. A leader that dies is noticed by its connection. */
    private static final Duration FORWARD_LIMIT = Duration.ofDays(7);

    /** A spare that an operator has just seen ready says so here with its next offer. */
    private static final Duration NEXT_OFFER = Duration.ofSeconds(2);

    void serve() {
        context.network()
                .serveWithinHistory(
                        ConsensusServices.MEMBERSHIP,
                        request -> AdminReply.of(() -> lead(parse(new Decoder(request))), context.pool()));
    }

    private static Command parse(Decoder in) {
        return new Command(in.choice(Kind.values()), in.text(), in.text(), in.text());
    }

    /** Blocks. */
    void request(Command command) {
        String leader = driver.knownLeader();
        if (leader == null || leader.equals(context.id()) || driver.leadingTerm(raft) != 0) lead(command);
        else forward(leader, command);
    }

    private void forward(String leader, Command command) {
        String address = context.addressOf(leader);
        if (address == null) throw Raft.unavailable("there is no leader just now");
        byte[] request = new Encoder()
                .choice(command.kind())
                .text(command.id())
                .text(command.address())
                .text(command.replaced())
                .toBytes();
        AdminReply.await(
                leader,
                context.network().call(address, Lane.CALLS, ConsensusServices.MEMBERSHIP, request, FORWARD_LIMIT));
    }

    private void lead(Command command) {
        if (driver.leadingTerm(raft) == 0) throw Raft.unavailable("there is no leader just now");
        if (command.kind() == Kind.ADD) checkAddition(command);
        if (command.kind() == Kind.REMOVE) requireKnown(command.id());
        if (command.kind() == Kind.DECLARE_EMPTIED) requireNotOnItsDisk(command.id());
        if (!command.replaced().isEmpty()) requireKnown(command.replaced());
        switch (driver.change(command).join()) {
            case Completion.Succeeded _ -> {}
            case Completion.TryLater(String reason) -> throw Raft.unavailable(reason);
            case Completion.Impossible(String reason) -> throw invalid(reason);
            case Completion.AskSuccessor(String leader) -> forward(leader, command);
        }
    }

    /** One that is gone already is known too, so that a request can be repeated. */
    private void requireKnown(String id) {
        if (context.addresses().of(id) == null && !raft.voters().contains(id))
            throw invalid("there is no voter " + id + "; the voters are "
                    + raft.voters().current());
    }

    /** An emptied node that was started again has no entries, since no leader sends it any. */
    private void requireNotOnItsDisk(String id) {
        if (!raft.voters().contains(id)
                && context.addresses().hasVoted(id)
                && driver.peers().get(id) instanceof PeerStatus running
                && running.lastEntry().index() > 0)
            throw invalid(id + " still runs on its disk. Stop it and empty its folder first.");
    }

    private void checkSpare(String id, SpareRegistry.Offer offer) {
        String address = offer.spare().member().peerAddress();
        requireSameNode(id, offer.spare().id(), address);
        if (offer.objection() instanceof String objection) throw invalid(id + " cannot be used: " + objection);
        BooleanSupplier isReady = () -> context.spares().presentAt(address) instanceof SpareRegistry.Offer latest
                && latest.spare().state() != Spare.State.CATCHING_UP;
        if (!context.await(NEXT_OFFER, isReady)) throw Raft.unavailable("the spare " + id + " is not ready yet");
    }

    private static void requireSameNode(String meant, String found, String address) {
        if (!found.equals(meant)) throw invalid("the node at %s is %s, not %s".formatted(address, found, meant));
    }

    private void checkAddition(Command command) {
        String id = command.id();
        String address = command.address();
        if (id.equals(command.replaced())) throw invalid("the new node needs an id of its own");
        if (!Member.isName(id)) throw invalid("\"" + id + "\" is not a node id: use letters, digits, dots and dashes");
        List<String> voters = raft.voters().current();
        if (voters.contains(id)) {
            if (address.equals(context.addresses().of(id))) return;
            throw invalid(id + " is already a voter, at " + context.addresses().of(id));
        }
        // Before the operator is sent to start a node that could never be added.
        if (command.objectionAmong(voters) instanceof String objection) throw invalid(objection);
        if (context.spares().presentAt(address) instanceof SpareRegistry.Offer offer) {
            checkSpare(id, offer);
            return;
        }
        PeerStatus newcomer = driver.transport()
                .askStatusAt(address)
                .exceptionally(failure -> {
                    throw Raft.unavailable(
                            "%s must be running before it is added, on an empty folder or as a --spare, and with this cluster's name (%s)"
                                    .formatted(
                                            id,
                                            Objects.requireNonNullElse(failure.getCause(), failure)
                                                    .getMessage()));
                })
                .join();
        requireSameNode(id, newcomer.id(), address);
        if (RollbackTolerances.disagreement(
                        driver.status(),
                        List.of(newcomer),
                        command.appliedTo(voters).size())
                instanceof String differs) throw invalid(differs);
    }

    private static InvalidRequestException invalid(String message) {
        return InvalidRequestException.malformed("id", message);
    }
}
