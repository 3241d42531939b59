package io.kestrel.gateway.grpc;

import com.google.protobuf.UnsafeByteOperations;
import io.kestrel.gateway.call.AdminRejectedException;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.call.Call;
import io.kestrel.model.BatchPage;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Vouch;
import io.kestrel.node.api.Administration;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.DeclinedWire;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.PoolWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.StatusWire;
import io.kestrel.protocol.TopWire;
import java.util.concurrent.CompletableFuture;

/** {@code kestrel.v1.Admin}. */
final class AdminService {
    private AdminService() {}

    static Service bind(AdmissionControl admission, Administration admin) {
        return new Service(AdminGrpc.getServiceDescriptor(), admission, GrpcServer::toStatus)
                .unary(AdminGrpc.getStatusMethod(), (_, call) -> StatusWire.toWire(call.status()))
                .unary(AdminGrpc.getTopMethod(), (_, call) -> {
                    call.permit().requireToReadEverything();
                    return TopWire.toWire(admin.top().join());
                })
                .unary(
                        AdminGrpc.getInitMethod(),
                        (_, _) -> AdminWire.Founded.newBuilder()
                                .setHistory(AdminRejectedException.await(admin.found())
                                        .toString())
                                .build())
                .unary(
                        AdminGrpc.getAddVoterMethod(),
                        (request, _) -> done(admin.addVoter(request.getId(), request.getPeerAddress())))
                .unary(
                        AdminGrpc.getReplaceVoterMethod(),
                        (request, _) -> done(
                                admin.replaceVoter(request.getReplaced(), request.getId(), request.getPeerAddress())))
                .unary(AdminGrpc.getRemoveVoterMethod(), (request, _) -> done(admin.removeVoter(request.getId())))
                .unary(
                        AdminGrpc.getTransferLeaderMethod(),
                        (request, _) ->
                                done(admin.transferLeadership(request.getId().isEmpty() ? null : request.getId())))
                .unary(AdminGrpc.getDeclareEmptiedMethod(), (request, _) -> done(admin.declareEmptied(request.getId())))
                .unary(AdminGrpc.getConfirmClockMethod(), (_, _) -> done(admin.confirmClock()))
                .unary(
                        AdminGrpc.getVouchMethod(),
                        (request, _) -> done(admin.vouch(
                                Vouch.of(request.getAcceptLoss(), request.getParentDead(), request.getAll()))))
                .unary(
                        AdminGrpc.getVerifyMethod(),
                        (_, _) -> StatusWire.toWire(AdminRejectedException.await(admin.verify())))
                .unary(AdminGrpc.getBatchesMethod(), (request, call) -> batches(admission, admin, request, call))
                .unary(
                        AdminGrpc.getChangeRuleMethod(),
                        (request, call) -> AdminWire.RuleChanged.newBuilder()
                                .setPosition(call.changeRule(admin, RuleWire.fromWire(request))
                                        .value())
                                .build())
                .unary(
                        AdminGrpc.getChangePoolMethod(),
                        (request, call) -> AdminWire.PoolChanged.newBuilder()
                                .setPosition(call.pools(admin)
                                        .change(PoolWire.fromWire(request))
                                        .value())
                                .build())
                .unary(
                        AdminGrpc.getGetPoolMethod(),
                        (request, call) -> PoolWire.toWire(call.pools(admin)
                                .lookUp(
                                        request.getName(),
                                        StoreService.consistency(request.hasAtLeast(), request.getAtLeast(), call))))
                .unary(
                        AdminGrpc.getCheckRuleMethod(),
                        (request, call) -> RuleWire.toWire(
                                call.checkRule(admin, RuleWire.fromWire(request.getRule()), request.getAfter())))
                .unary(
                        AdminGrpc.getListDeclinedFollowUpsMethod(),
                        (request, call) ->
                                DeclinedWire.toWire(call.followUps(admin).declined(Position.of(request.getAfter()))))
                .unary(
                        AdminGrpc.getRetryFollowUpMethod(),
                        (request, call) -> DeclinedWire.toWire(
                                call.followUps(admin).retry(Position.of(request.getPosition()), request.getForce())))
                .unary(
                        AdminGrpc.getDismissFollowUpMethod(),
                        (request, call) ->
                                DeclinedWire.toWire(call.followUps(admin).dismiss(Position.of(request.getPosition()))));
    }

    private static AdminWire.BatchPage batches(
            AdmissionControl admission, Administration admin, AdminWire.BatchesRequest request, Call call) {
        admission.requireHistory(FromWire.uuid("history", request.getHistory()));
        if (request.getFresh()) call.snapshot(Consistency.FRESH);
        BatchPage found = admin.batchesAfter(request.getAfter().toByteArray());
        var page = AdminWire.BatchPage.newBuilder()
                .setHeadHash(found.headHash())
                .setLineage(UnsafeByteOperations.unsafeWrap(found.lineage()));
        for (byte[] batch : found.batches()) page.addBatches(UnsafeByteOperations.unsafeWrap(batch));
        return page.build();
    }

    private static AdminWire.Done done(CompletableFuture<Void> step) {
        AdminRejectedException.await(step);
        return AdminWire.Done.getDefaultInstance();
    }
}
