package io.kestrel.client;

import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Delivery;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Matches;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import io.kestrel.protocol.AdminGrpc;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.StatusWire;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One member of a {@link FakeCluster}. */
final class FakeNode extends StoreGrpc.StoreImplBase {
    final String address;
    final AtomicInteger pings = new AtomicInteger();
    final AtomicInteger appends = new AtomicInteger();
    final AtomicInteger reads = new AtomicInteger();
    final AtomicInteger streams = new AtomicInteger();
    final AtomicInteger otherHistories = new AtomicInteger();
    final AtomicLong eventsStreamed = new AtomicLong();

    /** How the next changes of a rule end. */
    final Queue<Throwable> ruleChangeFailures = new ConcurrentLinkedQueue<>();

    /** Runs as a call for messages, or for the busiest tags, arrives. */
    volatile Runnable onUnaryCall = () -> {};
    /** Takes the receives and the nacks. */
    volatile ConsumersGrpc.@Nullable AsyncService consumers;

    volatile boolean voter = true;
    volatile String zone = "";
    volatile int readMillis;
    /** As a real node, it keeps no answer back for the rest of its message. Seconds of silence would look like an outage. */
    volatile boolean answersSingly;
    /** The address that the cluster gives for it. */
    volatile String advertised;
    /** As one does that knows itself to be cut off. */
    volatile boolean refusesReads;

    /** It was left behind by a restore, and still has this history. */
    volatile @Nullable UUID oldHistory;
    /** If not, it refuses every request. */
    volatile boolean ready = true;

    /** Its next message says that the members have changed. */
    volatile boolean announcesMembers;

    /** It hands over, and says to whom. */
    volatile @Nullable FakeNode heir;
    /** It stands for election, so it names no leader. */
    volatile boolean standing;
    /** Keeps its connections and says nothing. */
    volatile boolean frozen;
    /** Its log ends here, though it still talks to clients. */
    volatile long headAtMost = Long.MAX_VALUE;
    /** It cannot reach its peers, so appends and fresh reads hang, and it does not hear of elections. */
    private volatile boolean cutOff;

    private final FakeCluster cluster;
    private final int number;
    private final Server server;
    private volatile int leaderKnown;
    private volatile long termKnown;

    FakeNode(FakeCluster cluster, int number) {
        this.cluster = cluster;
        this.number = number;
        try {
            server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .maxInboundMessageSize(CallErrors.MAX_MESSAGE_BYTES)
                    .maxConcurrentCallsPerConnection(cluster.mostStreams)
                    .addService(this)
                    .addService(new StatusService())
                    .addService(new ConsumerService())
                    .build()
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        address = "127.0.0.1:" + server.getPort();
        advertised = address;
    }

    void kill() {
        frozen = true;
        server.shutdownNow();
    }

    void cutOff() {
        listen();
        headAtMost = cluster.log.head();
        cutOff = true;
    }

    private void listen() {
        if (cutOff) return;
        leaderKnown = cluster.leader;
        termKnown = cluster.term;
    }

    private String history() {
        return Objects.requireNonNullElse(oldHistory, cluster.history).toString();
    }

    private long head() {
        return Math.min(headAtMost, cluster.log.head());
    }

    @Override
    public StreamObserver<Wire.Requests> exchange(StreamObserver<Wire.Replies> out) {
        ((ServerCallStreamObserver<Wire.Replies>) out).setOnCancelHandler(() -> {});
        return new StreamObserver<>() {
            private String pin = "";

            @Override
            public void onNext(Wire.Requests message) {
                if (frozen) return;
                listen();
                if (!message.getHistory().isEmpty()) pin = message.getHistory();
                var replies = Wire.Replies.newBuilder().setHistory(history());
                replies.setMembersChanged(announcesMembers);
                announcesMembers = false;
                FakeNode named = heir;
                if (named != null) replies.getLeaderBuilder().setGrpcAddress(named.advertised);
                else if (leaderKnown != number && !cutOff && !standing)
                    replies.getLeaderBuilder().setGrpcAddress(cluster.nodes.get(leaderKnown).advertised);
                if (message.getRequestsCount() == 0) {
                    pings.incrementAndGet();
                    replies.getPongBuilder()
                            .setReady(ready)
                            .setIsLeader(leaderKnown == number)
                            .setTerm(termKnown);
                }
                for (Wire.Request request : message.getRequestsList()) {
                    cluster.requests.add(request);
                    var reply = Wire.Reply.newBuilder().setId(request.getId());
                    if (!ready) reply.getRefusedBuilder().setReason("not ready");
                    else if (refusesReads && request.hasRead())
                        reply.getRefusedBuilder().setReason("no leader");
                    else if (!pin.isEmpty() && !pin.equals(replies.getHistory()))
                        reply.getInvalidBuilder().setKind(Wire.Invalid.Kind.OTHER_HISTORY);
                    else answer(request, reply);
                    if (reply.hasInvalid()) otherHistories.incrementAndGet();
                    if (reply.getAnswerCase() != Wire.Reply.AnswerCase.ANSWER_NOT_SET) replies.addReplies(reply);
                    if (answersSingly) {
                        out.onNext(replies.build());
                        replies.clearReplies();
                    }
                }
                if (!frozen) out.onNext(replies.build());
            }

            @Override
            public void onError(Throwable error) {}

            @Override
            public void onCompleted() {}
        };
    }

    private void answer(Wire.Request request, Wire.Reply.Builder reply) {
        if (request.hasAppend() || request.hasGroup()) {
            appends.incrementAndGet();
            if (cutOff) return;
            Group group = request.hasAppend()
                    ? Group.of(FromWire.append(request.getAppend()))
                    : FromWire.group(request.getGroup());
            List<AppendResult> answers = cluster.judge(group, request.getOrder());
            if (answers != null && request.hasAppend()) reply.setAppend(ToWire.appendResult(answers.get(0)));
            if (answers != null && request.hasGroup()) reply.setGroup(ToWire.groupResult(answers));
        } else if (request.hasAbandon()) {
            Group abandoning = Group.abandoning(request.getAbandon().getKey());
            if (!cutOff)
                reply.setAppend(
                        ToWire.appendResult(cluster.log.append(abandoning).get(0)));
        } else if (request.hasRead()) {
            reads.incrementAndGet();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(readMillis));
            Read read = FromWire.read(request.getRead());
            long head = headFor(read.consistency());
            if (head < 0) return;
            if (read.selections().stream()
                    .anyMatch(selection -> selection.query().equals(cluster.endless))) {
                cluster.endlessReadsBegun.incrementAndGet();
                return;
            }
            List<Matches> matches = read.selections().stream()
                    .map(selection -> cluster.log.select(selection, head, cluster.pageEvents))
                    .toList();
            reply.setRead(ToWire.readResult(new ReadResult(Position.of(head), matches)));
        } else {
            Wire.LookUp lookUp = request.getLookUp();
            long head = headFor(FromWire.consistency(lookUp.hasAtLeast(), lookUp.getAtLeast()));
            if (head >= 0) reply.setLookUp(ToWire.keyLookup(cluster.log.lookUp(lookUp.getKey(), head)));
        }
    }

    /** The least that the guarantees allow, or -1 if this node cannot get there. */
    private long headFor(Consistency consistency) {
        long needed = consistency instanceof Consistency.AtLeast atLeast
                ? atLeast.position().value()
                : cluster.log.head();
        if (!cutOff) return Math.max(head(), needed);
        return consistency instanceof Consistency.AtLeast && needed <= head() ? head() : -1;
    }

    @Override
    public void subscribe(Wire.SubscribeRequest request, StreamObserver<Wire.Delivery> out) {
        if (!ready) {
            out.onError(CallErrors.toStatus(Failures.unavailable("not ready")));
            return;
        }
        if (!request.getHistory().isEmpty() && !request.getHistory().equals(history())) {
            otherHistories.incrementAndGet();
            var invalid = new AppendResult.Invalid(AppendResult.Invalid.Kind.OTHER_HISTORY, "history", "is another");
            out.onError(CallErrors.toStatus(new InvalidRequestException(invalid)));
            return;
        }
        Query query = FromWire.query(request.getQuery());
        AtomicLong through = new AtomicLong(request.getAfter());
        String history = history();
        keepSending(out, () -> {
            if (!history.equals(history())) {
                out.onError(CallErrors.toStatus(Failures.unavailable("the node is changing its history")));
                return false;
            }
            // A real node serves nothing before it has reached the position.
            if (head() < request.getAfter()) return true;
            long head = Math.max(through.get(), Math.min(head(), through.get() + cluster.pageEvents));
            var events = cluster.log
                    .select(Selection.events(query).after(Position.of(through.getAndSet(head))), head, Long.MAX_VALUE)
                    .events();
            eventsStreamed.addAndGet(events.size());
            out.onNext(ToWire.delivery(new Delivery(events, Position.of(head))).toBuilder()
                    .setAppliedTerm(cluster.appliedTerm)
                    .build());
            return true;
        });
    }

    @Override
    public void scan(Wire.ScanRequest request, StreamObserver<Wire.Page> out) {
        long head = cluster.log.head();
        cluster.scans.add(request.getSelection());
        if (cluster.scans.size() == 1 && cluster.firstScanStallsAt > 0) {
            streams.incrementAndGet();
            out.onNext(Wire.Page.newBuilder()
                    .setHead(head)
                    .setSearchedTo(cluster.firstScanStallsAt)
                    .build());
            return;
        }
        Matches all = cluster.log.select(FromWire.selection(request.getSelection()), head, Long.MAX_VALUE);
        AtomicInteger sent = new AtomicInteger();
        keepSending(out, () -> {
            int end = Math.min(all.events().size(), sent.get() + cluster.pageEvents);
            boolean last = end == all.events().size();
            Matches page = Matches.of(all.events().subList(sent.getAndSet(end), end), last && all.truncated());
            out.onNext(Wire.Page.newBuilder()
                    .setHead(head)
                    .setMatches(ToWire.matches(page))
                    .build());
            if (last) out.onCompleted();
            return !last;
        });
    }

    private void keepSending(StreamObserver<?> out, BooleanSupplier sendOne) {
        var stream = (ServerCallStreamObserver<?>) out;
        stream.setOnCancelHandler(() -> {});
        streams.incrementAndGet();
        cluster.timer.execute(new Runnable() {
            @Override
            public void run() {
                if (stream.isCancelled() || (!frozen && stream.isReady() && !sendOne.getAsBoolean())) return;
                cluster.timer.schedule(this, 5, TimeUnit.MILLISECONDS);
            }
        });
    }

    private <A> void answerUnlessFrozen(A answer, StreamObserver<A> out) {
        onUnaryCall.run();
        if (frozen) return;
        out.onNext(answer);
        out.onCompleted();
    }

    private final class ConsumerService extends ConsumersGrpc.ConsumersImplBase {
        @Override
        public void receive(ConsumersWire.ReceiveRequest request, StreamObserver<ConsumersWire.Messages> out) {
            ConsumersGrpc.AsyncService own = consumers;
            if (own != null) own.receive(request, out);
            else answerUnlessFrozen(ConsumersWire.Messages.getDefaultInstance(), out);
        }

        @Override
        public void nack(ConsumersWire.NackRequest request, StreamObserver<ConsumersWire.Settled> out) {
            Objects.requireNonNull(consumers).nack(request, out);
        }

        @Override
        public void confirm(ConsumersWire.ConfirmRequest request, StreamObserver<ConsumersWire.Settled> out) {
            answerUnlessFrozen(ConsumersWire.Settled.getDefaultInstance(), out);
        }

        @Override
        public void ack(ConsumersWire.AckRequest request, StreamObserver<ConsumersWire.Settled> out) {
            answerUnlessFrozen(ConsumersWire.Settled.getDefaultInstance(), out);
        }
    }

    private final class StatusService extends AdminGrpc.AdminImplBase {
        @Override
        public void top(AdminWire.TopRequest request, StreamObserver<AdminWire.TopReport> out) {
            answerUnlessFrozen(AdminWire.TopReport.getDefaultInstance(), out);
        }

        @Override
        public void changeRule(AdminWire.RuleChange request, StreamObserver<AdminWire.RuleChanged> out) {
            out.onError(ruleChangeFailures.remove());
        }

        @Override
        public void status(AdminWire.StatusRequest request, StreamObserver<AdminWire.NodeStatus> out) {
            if (frozen) return;
            List<Member> members = cluster.nodes.stream()
                    .map(node -> new Member("n" + node.number, "", node.advertised, "", node.voter, node.zone))
                    .toList();
            out.onNext(StatusWire.toWire(new NodeStatus(
                    "n" + number,
                    voter ? NodeStatus.Role.FOLLOWER : NodeStatus.Role.REPLICA,
                    ready,
                    "n" + cluster.leader,
                    Position.START,
                    0,
                    UUID.fromString(history()),
                    null,
                    members,
                    Map.of(
                            "slowVoters",
                            cluster.slow.stream().map(id -> Map.of("id", id)).toList()),
                    oldHistory == null ? cluster.ancestors : List.of())));
            out.onCompleted();
        }
    }
}
