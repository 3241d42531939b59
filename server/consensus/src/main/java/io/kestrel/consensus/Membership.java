package io.kestrel.consensus;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange.Command;
import io.kestrel.consensus.core.MembershipChange.Kind;
import io.kestrel.consensus.core.PeerStatus;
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

/**
 * Takes an operator's request to add or remove a voter or move leadership. Any voter takes it, and passes it to the leader.
 * There its names and addresses are checked, and {@link MembershipChange} does the work.
 */
record Membership(VoterContext context, Raft raft, CoreDriver driver) {
    /** Catching up takes as long as the log is long. A leader that dies is noticed by its connection. */
    private static final Duration FORWARD_LIMIT = Duration.ofDays(7);

    void serve() {
        context.network().serveWithinHistory(ConsensusServices.MEMBERSHIP, request -> {
            Decoder in = new Decoder(request);
            return AdminReply.of(
                    () -> lead(new Command(in.choice(Kind.values()), in.text(), in.text())), context.pool());
        });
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
                .toBytes();
        AdminReply.await(
                leader,
                context.network().call(address, Lane.CALLS, ConsensusServices.MEMBERSHIP, request, FORWARD_LIMIT));
    }

    private void lead(Command command) {
        if (driver.leadingTerm(raft) == 0) throw Raft.unavailable("there is no leader just now");
        if (command.kind() == Kind.ADD) checkAddition(command.id(), command.address());
        if (command.kind() == Kind.REMOVE
                && context.addresses().of(command.id()) == null
                && !raft.voters().contains(command.id()))
            throw invalid("there is no voter " + command.id() + "; the voters are "
                    + raft.voters().current());
        switch (driver.change(command).join()) {
            case Completion.Succeeded _ -> {}
            case Completion.TryLater(String reason) -> throw Raft.unavailable(reason);
            case Completion.Impossible(String reason) -> throw invalid(reason);
            case Completion.AskSuccessor(String leader) -> forward(leader, command);
        }
    }

    private void checkAddition(String id, String address) {
        if (!Member.isName(id)) throw invalid("\"" + id + "\" is not a node id: use letters, digits, dots and dashes");
        List<String> voters = raft.voters().current();
        if (voters.contains(id)) {
            if (address.equals(context.addresses().of(id))) return;
            throw invalid(id + " is already a voter, at " + context.addresses().of(id));
        }
        PeerStatus newcomer = driver.transport()
                .askStatusAt(address)
                .exceptionally(failure -> {
                    throw Raft.unavailable(
                            "%s must be running before it is added, on an empty folder and with this cluster's name (%s)"
                                    .formatted(
                                            id,
                                            Objects.requireNonNullElse(failure.getCause(), failure)
                                                    .getMessage()));
                })
                .join();
        if (!newcomer.id().equals(id))
            throw invalid("the node at %s is %s, not %s".formatted(address, newcomer.id(), id));
        if (RollbackTolerances.disagreement(driver.status(), List.of(newcomer), voters.size() + 1)
                instanceof String differs) throw invalid(differs);
    }

    private static InvalidRequestException invalid(String message) {
        return InvalidRequestException.malformed("id", message);
    }
}
