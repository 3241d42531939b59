package io.kestrel.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.consensus.wire.SpareWire;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.model.Member;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Both ends of a spare's offer. It is not among a read replica's calls, so only a voter's certificate can make or answer it. */
public final class SpareCall {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int SINCE_PROTOCOL = 6;

    private SpareCall() {}

    static void serve(PeerNetwork network, SpareOffers offers, Executor pool) {
        network.serve(ConsensusServices.SPARE_OFFER, request -> {
            SpareWire.Offer offer = parse(SpareWire.Offer.parser(), request);
            Spare spare = spareIn(offer);
            var theirs = new Quorum(Math.max(0, offer.getRollbackTolerance()));
            return CompletableFuture.supplyAsync(
                    () -> toWire(offers.answer(spare, theirs)).toByteArray(), pool);
        });
    }

    public static CompletableFuture<SpareAnswer> offer(
            PeerNetwork network, String voter, Spare.State state, Quorum quorum) {
        Member self = network.self();
        var offer = SpareWire.Offer.newBuilder()
                .setId(self.id())
                .setPeerAddress(self.peerAddress())
                .setGrpcAddress(self.grpcAddress())
                .setHttpAddress(self.httpAddress())
                .setZone(self.zone())
                .setState(SpareWire.Offer.State.valueOf(state.name()))
                .setRollbackTolerance(quorum.rollbackTolerance())
                .build();
        return network.call(voter, ConsensusServices.SPARE_OFFER, offer.toByteArray(), TIMEOUT)
                .thenApply(answer -> fromWire(parse(SpareWire.Answer.parser(), answer)))
                .exceptionallyCompose(failure ->
                        network.versionsAt(voter) instanceof Versions theirs && theirs.newestProtocol() < SINCE_PROTOCOL
                                ? CompletableFuture.completedFuture(new SpareAnswer.Unusable(
                                        "the node at " + voter + " runs an earlier release. Upgrade it first"))
                                : CompletableFuture.failedFuture(failure));
    }

    private static Spare spareIn(SpareWire.Offer offer) {
        boolean isNamed = Member.isName(offer.getId()) && (offer.getZone().isEmpty() || Member.isName(offer.getZone()));
        if (!isNamed || offer.getPeerAddress().isEmpty() || offer.getState() == SpareWire.Offer.State.UNRECOGNIZED)
            throw new MalformedException("that is no spare's offer");
        return new Spare(
                new Member(
                        offer.getId(),
                        offer.getPeerAddress(),
                        offer.getGrpcAddress(),
                        offer.getHttpAddress(),
                        false,
                        offer.getZone()),
                Spare.State.valueOf(offer.getState().name()));
    }

    private static SpareWire.Answer toWire(SpareAnswer answer) {
        SpareWire.Answer.Builder out = SpareWire.Answer.newBuilder();
        return switch (answer) {
            case SpareAnswer.Noted _ -> out.build();
            case SpareAnswer.Unneeded _ -> out.setUnneeded(true).build();
            case SpareAnswer.Unusable(String reason) -> out.setObjection(reason).build();
            case SpareAnswer.Invited(Invitation invitation) ->
                out.setInvitation(SpareWire.Invitation.newBuilder()
                                .setHistory(invitation.history().toString())
                                .putAllFounders(invitation.founders())
                                .setLineage(
                                        invitation.lineage() instanceof Lineage lineage
                                                ? ByteString.copyFrom(lineage.toBytes())
                                                : ByteString.EMPTY)
                                .setCheckpoint(ByteString.copyFrom(
                                        invitation.checkpoint().toBytes()))
                                .setFingerprint(
                                        ByteString.copyFrom(invitation.at().toBytes()))
                                .setVotesAlready(invitation.votesAlready()))
                        .build();
        };
    }

    private static SpareAnswer fromWire(SpareWire.Answer answer) {
        return switch (answer.getOutcomeCase()) {
            case OUTCOME_NOT_SET -> new SpareAnswer.Noted();
            case UNNEEDED -> new SpareAnswer.Unneeded();
            case OBJECTION -> new SpareAnswer.Unusable(answer.getObjection());
            case INVITATION -> new SpareAnswer.Invited(fromWire(answer.getInvitation()));
        };
    }

    private static Invitation fromWire(SpareWire.Invitation in) {
        if (!(Fingerprint.parse(in.getFingerprint().toByteArray()) instanceof Fingerprint at))
            throw new MalformedException("that is no fingerprint");
        return new Invitation(
                UUID.fromString(in.getHistory()),
                in.getFoundersMap(),
                in.getLineage().isEmpty() ? null : Lineage.parse(in.getLineage().toByteArray()),
                Checkpoint.parse(in.getCheckpoint().toByteArray()),
                at,
                in.getVotesAlready());
    }

    private static <T> T parse(Parser<T> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }
}
