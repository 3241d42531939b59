package io.kestrel.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.kestrel.model.BatchPage;
import io.kestrel.model.Causes;
import io.kestrel.model.Consistency;
import io.kestrel.model.DeclinedFollowUps;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLimits;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.Settlement;
import io.kestrel.model.TopReport;
import io.kestrel.model.UnavailableException;
import io.kestrel.model.Verification;
import io.kestrel.model.ViewReport;
import io.kestrel.model.Vouch;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.DeclinedWire;
import io.kestrel.protocol.PoolWire;
import io.kestrel.protocol.RuleWire;
import io.kestrel.protocol.StatusWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.TopWire;
import io.kestrel.protocol.ViewWire;
import io.kestrel.protocol.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an operator can ask of a cluster. Each call blocks. Except for rules, pools and follow-ups it is made once, to the first node that answers. It fails
 * with an {@link UnavailableException} if trying again may help, and otherwise an {@link InvalidRequestException}. A client's calls are
 * served only within its history, like its appends. Those of a {@link NodeHandle} go to that node, whatever its history.
 */
public final class Admin {
    private static final long LEAST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Earlier nodes take the same calls, but vouch within a history, and keep to no limits on a change of voters. */
    private static final int FIRST_SAFE_PROTOCOL = 4;

    private record Answering(Node node, NodeStatus status) {
        Node ofASafeRelease() {
            if (status.details().get("voterVersions") instanceof Map<?, ?> voters
                    && voters.get(status.node()) instanceof Map<?, ?> own
                    && own.get("protocol") instanceof Number protocol
                    && protocol.intValue() < FIRST_SAFE_PROTOCOL)
                throw InvalidRequestException.malformed(
                        "node",
                        status.node()
                                + " runs an earlier release, on which this is not safe. Nothing was changed. Upgrade it first.");
            return node;
        }
    }

    private final Route route;
    private final Duration timeout;

    Admin(Route route, Duration timeout) {
        this.route = route;
        this.timeout = timeout;
    }

    /** Founds a new cluster, whose voters must all be running on empty disks, and returns its history id. */
    public UUID found() {
        return UUID.fromString(ask(AdminGrpc.getInitMethod(), AdminWire.InitRequest.getDefaultInstance())
                .getHistory());
    }

    /** Returns once the new voter has caught up and counts. */
    public void addVoter(String id, String peerAddress) {
        changeVoters(
                AdminGrpc.getAddVoterMethod(),
                AdminWire.AddVoterRequest.newBuilder()
                        .setId(id)
                        .setPeerAddress(peerAddress)
                        .build());
    }

    /** The same, and {@code replaced} leaves in the same change. */
    public void replaceVoter(String replaced, String id, String peerAddress) {
        changeVoters(
                AdminGrpc.getReplaceVoterMethod(),
                AdminWire.ReplaceVoterRequest.newBuilder()
                        .setReplaced(replaced)
                        .setId(id)
                        .setPeerAddress(peerAddress)
                        .build());
    }

    public void removeVoter(String id) {
        changeVoters(
                AdminGrpc.getRemoveVoterMethod(),
                AdminWire.RemoveVoterRequest.newBuilder().setId(id).build());
    }

    /** Your word that this former voter's disk has been emptied or destroyed. Among five voters, the next swap waits for it. */
    public void declareEmptied(String id) {
        changeVoters(
                AdminGrpc.getDeclareEmptiedMethod(),
                AdminWire.DeclareEmptiedRequest.newBuilder().setId(id).build());
    }

    /** Accepts a large step forward of the voters' clocks. Timestamps and deadlines then follow it. */
    public void confirmClock() {
        ask(AdminGrpc.getConfirmClockMethod(), AdminWire.ConfirmClockRequest.getDefaultInstance());
    }

    /** Hands leadership to {@code id}, or to the best-placed voter if it is null. */
    public void transferLeadership(@Nullable String id) {
        ask(
                AdminGrpc.getTransferLeaderMethod(),
                AdminWire.TransferLeaderRequest.newBuilder()
                        .setId(id == null ? "" : id)
                        .build());
    }

    /**
     * Sets a rule, in place of any of the same name, and returns the position after which it holds. It is sent again until
     * the timeout, and if that passes it may still take effect, even after a later change. To settle that, use {@link
     * #change}, with the key that the exception's message names. A rule that would decline pending follow-ups is invalid, unless its
     * change is {@linkplain RuleChange#forced forced}.
     */
    public Position setRule(Rule rule) {
        return change(RuleChange.set(rule));
    }

    /** As {@link #setRule}. It is no error if there is no such rule. */
    public Position removeRule(String name) {
        return change(RuleChange.remove(name));
    }

    /** The tokens and tags that are busiest now, in the whole cluster. It takes about a second. A token that may read every type is enough. */
    public TopReport top() {
        return TopWire.fromWire(askUntilTimeout(AdminGrpc.getTopMethod(), AdminWire.TopRequest.getDefaultInstance()));
    }

    /** Every rule in force, in the order of their names. A token that may read is enough. */
    public List<Rule> rules() {
        List<Rule> rules = new ArrayList<>();
        RuleList page;
        do {
            String after = rules.isEmpty() ? "" : rules.get(rules.size() - 1).name();
            var request = RuleWire.listRequest(after, Consistency.FRESH);
            page = RuleWire.fromWire(askUntilTimeout(StoreGrpc.getListRulesMethod(), request));
            rules.addAll(page.rules());
        } while (page.truncated());
        return rules;
    }

    /**
     * One page of the tags whose history already breaks a rule, which need not be in force, and then of the pending
     * follow-ups that it would decline.
     *
     * @param afterTag empty, or the previous page's {@code resumeAfter}
     */
    public RuleViolations checkRule(Rule rule, String afterTag) {
        var request = AdminWire.CheckRuleRequest.newBuilder()
                .setRule(RuleWire.toWire(rule))
                .setAfter(afterTag)
                .build();
        return RuleWire.fromWire(askUntilTimeout(AdminGrpc.getCheckRuleMethod(), request));
    }

    /** One page of the follow-ups that rules have declined, and that have been neither retried nor dismissed. */
    public DeclinedFollowUps declinedFollowUps(Position after) {
        var found = askUntilTimeout(
                AdminGrpc.getListDeclinedFollowUpsMethod(),
                lineage -> AdminWire.ListDeclinedFollowUpsRequest.newBuilder()
                        .setAfter(lineage.valueOf("after", after, 0))
                        .build(),
                () -> {});
        return Handouts.of(found.lineage(), DeclinedWire.fromWire(found.answer()));
    }

    /**
     * Judges a declined follow-up anew. It commits at most once, so this is safe to repeat.
     *
     * @param force commits it although later events carry its tags
     */
    public Settlement retryFollowUp(Position position, boolean force) {
        var settled = askUntilTimeout(
                AdminGrpc.getRetryFollowUpMethod(),
                lineage -> AdminWire.RetryFollowUpRequest.newBuilder()
                        .setPosition(lineage.valueOf("position", position, 0))
                        .setForce(force)
                        .build(),
                () -> {});
        return DeclinedWire.fromWire(settled.answer());
    }

    /** Gives a declined follow-up up for good, unless a retry has committed it. It is safe to repeat. */
    public Settlement dismissFollowUp(Position position) {
        var settled = askUntilTimeout(
                AdminGrpc.getDismissFollowUpMethod(),
                lineage -> AdminWire.DismissFollowUpRequest.newBuilder()
                        .setPosition(lineage.valueOf("position", position, 0))
                        .build(),
                () -> {});
        return DeclinedWire.fromWire(settled.answer());
    }

    /**
     * Sets or removes a rule, at most once. If it fails with an {@link UnavailableException}, repeat it with the same
     * argument until it returns: only then can no delayed copy undo a later change.
     */
    public Position change(RuleChange change) {
        return change(change, () -> {});
    }

    /** @param beforeSending runs before each attempt, and must not block. If it never ran, this call has changed nothing. */
    public Position change(RuleChange change, Runnable beforeSending) {
        Limits.validate(change);
        return change(
                AdminGrpc.getChangeRuleMethod(),
                RuleWire.toWire(change),
                change.key(),
                beforeSending,
                AdminWire.RuleChanged::getPosition);
    }

    /** Sets a pool, in place of any of the same name. It returns and fails as {@link #setRule} does. */
    public Position setPool(Pool pool) {
        return change(PoolChange.set(pool));
    }

    /** As {@link #setPool}. It is no error if there is no such pool. */
    public Position removePool(String name) {
        return change(PoolChange.remove(name));
    }

    /** As {@link #change(RuleChange)}. */
    public Position change(PoolChange change) {
        return change(change, () -> {});
    }

    /** As {@link #change(RuleChange, Runnable)}. */
    public Position change(PoolChange change, Runnable beforeSending) {
        PoolLimits.validate(change);
        return change(
                AdminGrpc.getChangePoolMethod(),
                PoolWire.toWire(change),
                change.key(),
                beforeSending,
                AdminWire.PoolChanged::getPosition);
    }

    /** A token that may read is enough. */
    public Optional<Pool> pool(String name) {
        PoolLimits.validateName(name);
        var request = Wire.GetPoolRequest.newBuilder().setName(name).build();
        Wire.PoolLookup found = askUntilTimeout(AdminGrpc.getGetPoolMethod(), request);
        return found.hasPool() ? Optional.of(PoolWire.fromWire(found.getPool())) : Optional.empty();
    }

    private <Q extends MessageLite, A> Position change(
            MethodDescriptor<Q, A> method,
            Q request,
            String key,
            Runnable beforeSending,
            ToLongFunction<A> positionIn) {
        try {
            var changed = askUntilTimeout(method, any -> request, beforeSending);
            return changed.lineage().handOut(Position.of(positionIn.applyAsLong(changed.answer())));
        } catch (UnavailableException e) {
            throw new UnavailableException(
                    "The change with the key %s may or may not take effect: %s".formatted(key, e.getMessage()),
                    e.retryAfter());
        }
    }

    /** Vouches that the disk of the node at the client's first address, and no other, holds all it ever acknowledged. */
    public void vouch() {
        vouch(Vouch.PLAIN);
    }

    /** A last resort: gives up whatever the running voters lack, for good. They go on under a new history id. */
    public void vouchAcceptingLoss() {
        vouch(Vouch.ACCEPTING_LOSS);
    }

    /** Gives the word to the node at the client's first address. It does not wait for the new history. */
    public void vouch(Vouch vouch) {
        var request = AdminWire.VouchRequest.newBuilder()
                .setAcceptLoss(vouch.word().acceptsLoss())
                .setParentDead(vouch.declaresParentDead())
                .setAll(vouch.all())
                .build();
        ask(
                nodes -> statusOf(nodes.get(0), timeout).thenApply(Answering::ofASafeRelease),
                AdminGrpc.getVouchMethod(),
                request);
    }

    /** Has the node at the client's first address read and check all of its data. Allow time for that. */
    public Verification verify() {
        var request = AdminWire.VerifyRequest.getDefaultInstance();
        AdminWire.Verification found = Loop.await(
                () -> onLoop(nodes -> Unary.call(route, nodes.get(0), AdminGrpc.getVerifyMethod(), request, timeout)));
        return StatusWire.fromWire(found);
    }

    /** For backups: committed batches from the node at the client's first address, after this head. */
    public BatchPage batchesAfter(UUID history, byte[] head, boolean fresh) {
        var request = AdminWire.BatchesRequest.newBuilder()
                .setHistory(history.toString())
                .setAfter(ByteString.copyFrom(head))
                .setFresh(fresh)
                .build();
        AdminWire.BatchPage page = Loop.await(
                () -> onLoop(nodes -> Unary.call(route, nodes.get(0), AdminGrpc.getBatchesMethod(), request, timeout)));
        return new BatchPage(
                page.getBatchesList().stream().map(ByteString::toByteArray).toList(),
                page.getHeadHash(),
                page.getLineage().toByteArray());
    }

    /**
     * Tells every voter how far a read view has come, for its console and metrics. It neither waits nor fails: send another
     * about once a second. A token that may read is enough.
     */
    public void reportView(ViewReport report) {
        var request = ViewWire.toWire(report);
        route.loop.later(() -> {
            for (Node node : List.copyOf(route.nodes())) {
                if (node.voter) Unary.call(route, node, StoreGrpc.getReportViewMethod(), request, timeout);
            }
        });
    }

    CompletableFuture<NodeStatus> status() {
        return onLoop(this::firstToAnswer).thenApply(Answering::status);
    }

    private <Q extends MessageLite, A> A ask(MethodDescriptor<Q, A> method, Q request) {
        return ask(nodes -> firstToAnswer(nodes).thenApply(Answering::node), method, request);
    }

    private <Q extends MessageLite> void changeVoters(MethodDescriptor<Q, ?> method, Q request) {
        ask(nodes -> firstToAnswer(nodes).thenApply(Answering::ofASafeRelease), method, request);
    }

    /** Finding the node is part of the call's time. */
    private <Q extends MessageLite, A> A ask(
            Function<List<Node>, CompletableFuture<Node>> choice, MethodDescriptor<Q, A> method, Q request) {
        long deadlineNanos = Route.deadline(timeout);
        return Loop.await(() -> onLoop(
                deadlineNanos,
                nodes -> choice.apply(nodes)
                        .thenCompose(node -> Unary.call(
                                route, node, method, request, Duration.ofNanos(deadlineNanos - System.nanoTime())))));
    }

    private <Q extends MessageLite, A> A askUntilTimeout(MethodDescriptor<Q, A> method, Q request) {
        return askUntilTimeout(method, any -> request, () -> {}).answer();
    }

    /** For calls that are safe to repeat. A {@link NodeHandle} still makes only one attempt. */
    private <Q extends MessageLite, A> Unary.Answered<A> askUntilTimeout(
            MethodDescriptor<Q, A> method, Function<Lineage, Q> request, Runnable beforeSending) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        boolean inDoubt = false;
        while (true) {
            Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
            AtomicBoolean sent = new AtomicBoolean();
            // The request is made just as it leaves. An attempt that ends sooner, as at the status, leaves nothing in
            // doubt.
            Function<Lineage, Q> sending = request.andThen(made -> {
                sent.set(true);
                beforeSending.run();
                return made;
            });
            try {
                return Loop.await(() -> onLoop(deadlineNanos, nodes -> {
                    Node node = route.nodeForAppends();
                    if (node == null) throw Failures.unavailable("no node can be reached");
                    boolean hasAlternatives = nodes.size() > 1 && left.compareTo(timeout.dividedBy(2)) > 0;
                    Duration within = hasAlternatives ? timeout.dividedBy(2) : left;
                    long endNanos = System.nanoTime() + within.toNanos();
                    return clusterFound(node, within)
                            .thenCompose(found -> Unary.callWithPositions(
                                    route, node, method, sending, Duration.ofNanos(endNanos - System.nanoTime())))
                            .whenComplete((answer, failure) -> {
                                if (failure != null && Causes.unwrap(failure) instanceof UnavailableException)
                                    route.avoid(node);
                            });
                }));
            } catch (InvalidRequestException e) {
                // An earlier copy may meet another node, a token that is still good, or room for one more rule.
                if (inDoubt)
                    throw Failures.unavailable("an earlier attempt was not answered, and now: " + e.getMessage());
                throw e;
            } catch (UnavailableException e) {
                inDoubt |= sent.get()
                        && (method.equals(AdminGrpc.getChangeRuleMethod())
                                || method.equals(AdminGrpc.getChangePoolMethod()))
                        && !String.valueOf(e.getMessage()).contains(RuleChange.STILL_CHECKING);
                long pauseNanos = Math.max(e.retryAfter().toNanos(), LEAST_PAUSE_NANOS);
                if (!route.triesAgain() || deadlineNanos - System.nanoTime() <= pauseNanos) throw e;
                LockSupport.parkNanos(pauseNanos);
            }
        }
    }

    /** A step of its own, since a failure here leaves nothing in doubt. */
    private CompletableFuture<Void> clusterFound(Node node, Duration within) {
        if (route.discovery() == null) return CompletableFuture.completedFuture(null);
        return Unary.ownStatus(route, node, within).thenAccept(status -> {
            if (route.discovery() != null)
                throw Failures.unavailable(status.node() + " is not ready: " + status.waitingFor());
        });
    }

    private CompletableFuture<Answering> firstToAnswer(List<Node> nodes) {
        Duration share = timeout.dividedBy(nodes.size());
        CompletableFuture<Answering> first = statusOf(nodes.get(0), share);
        for (Node node : nodes.subList(1, nodes.size()))
            first = first.exceptionallyCompose(failure -> insteadOf(failure, statusOf(node, share)));
        return first;
    }

    /** That the cluster was restored says more than that a later address is dead. */
    private static CompletableFuture<Answering> insteadOf(Throwable failure, CompletableFuture<Answering> next) {
        return Failures.isOtherHistory(failure)
                ? next.exceptionallyCompose(later -> CompletableFuture.failedFuture(failure))
                : next;
    }

    private CompletableFuture<Answering> statusOf(Node node, Duration within) {
        return Unary.ownStatus(route, node, within).thenApply(status -> new Answering(node, status));
    }

    private <T> CompletableFuture<T> onLoop(Function<List<Node>, CompletableFuture<T>> call) {
        return onLoop(Route.deadline(timeout), call);
    }

    private <T> CompletableFuture<T> onLoop(long deadlineNanos, Function<List<Node>, CompletableFuture<T>> call) {
        return LoopCall.submit(
                route.loop,
                deadlineNanos,
                () -> call.apply(route.nodes().stream().limit(5).toList()));
    }
}
