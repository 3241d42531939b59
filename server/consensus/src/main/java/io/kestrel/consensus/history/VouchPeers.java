package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.StoredPledge;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.Vouch.Word;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The calls of a vouch, between the voters of one history. Each blocks, and one to this node itself is made directly. */
final class VouchPeers {
    static final Duration ASK_LIMIT = Duration.ofSeconds(1);

    /** The base asks every voter several times meanwhile. */
    private static final Duration BEGIN_LIMIT = Duration.ofSeconds(15);

    private enum Step {
        STATUS,
        WORD,
        BEGIN,
        PLEDGE,
        RELEASE,
        BEST_LOG,
        IS_VOID
    }

    /** One node's side of them. */
    interface Participant {
        VouchStatus status();

        void onWord(Word word);

        VouchAttempt onBegin(Proposal proposal);

        boolean onPledge(Proposal proposal, long boot, StoredPledge pledge);

        boolean provesVoid(StoredPledge pledge);

        void onRelease(UUID history);

        /** Where the best log ends, of those that this node reaches. */
        LogPoint bestLog();
    }

    /** @param commandedAtNanos by this node's clock. It travels as an age. */
    record Proposal(UUID history, long commandedAtNanos) {
        Encoder writeTo(Encoder out) {
            return out.uuid(history).number(System.nanoTime() - commandedAtNanos);
        }

        static Proposal readFrom(Decoder in) {
            return new Proposal(in.uuid(), System.nanoTime() - in.number());
        }
    }

    private final PeerNetwork network;
    private final HistoryFence fence;
    private final Participant self;
    private final Executor pool;

    VouchPeers(PeerNetwork network, HistoryFence fence, Participant self, Executor pool) {
        this.network = network;
        this.fence = fence;
        this.self = self;
        this.pool = pool;
    }

    void serve() {
        network.serve(ConsensusServices.VOUCH, request -> CompletableFuture.supplyAsync(() -> answer(request), pool));
    }

    void stop() {
        network.stopServing(ConsensusServices.VOUCH);
    }

    /** Of those that answer, this node included. */
    List<VouchStatus> statuses() {
        List<CompletableFuture<Optional<VouchStatus>>> calls = everyone()
                .map(id -> call(id, to(id, Step.STATUS), ASK_LIMIT).thenApply(answer -> answer.map(VouchStatus::parse)))
                .toList();
        return calls.stream().flatMap(call -> call.join().stream()).toList();
    }

    /** The nodes that last showed a release that knows no cursors, and so would let a lost position pass. */
    List<String> ofAnEarlierRelease() {
        return addresses().entrySet().stream()
                .filter(node -> network.versionsAt(node.getValue()) instanceof Versions theirs
                        && theirs.newestProtocol() < Versions.PROTOCOL)
                .map(Map.Entry::getKey)
                .toList();
    }

    void tell(List<String> nodes, Word word) {
        nodes.stream()
                .map(id -> call(id, to(id, Step.WORD).choice(word), ASK_LIMIT))
                .toList()
                .forEach(CompletableFuture::join);
    }

    VouchAttempt begin(String base, Proposal proposal) {
        return call(base, proposal.writeTo(to(base, Step.BEGIN)), BEGIN_LIMIT)
                .join()
                .map(answer -> VouchAttempt.readFrom(new Decoder(answer)))
                .orElse(VouchAttempt.underWay(base + " has the best log, and has not answered."));
    }

    /** Those of the voters that reach a log which ends after {@code base}. */
    List<String> reachingMoreThan(LogPoint base, List<String> voters) {
        Map<String, CompletableFuture<Optional<byte[]>>> calls = new TreeMap<>();
        voters.forEach(id -> calls.put(id, call(id, to(id, Step.BEST_LOG), ASK_LIMIT.multipliedBy(3))));
        calls.values()
                .removeIf(call -> call.join()
                        .filter(answer -> LogPoint.readFrom(new Decoder(answer)).isAfter(base))
                        .isEmpty());
        return List.copyOf(calls.keySet());
    }

    boolean askPledge(VouchStatus voter, Proposal proposal, StoredPledge pledge) {
        Encoder request = proposal.writeTo(to(voter.id(), Step.PLEDGE)).number(voter.boot());
        return isYes(call(voter.id(), pledge.writeTo(request), ASK_LIMIT));
    }

    boolean anyProvesVoid(StoredPledge pledge) {
        return everyone().map(id -> call(id, pledge.writeTo(to(id, Step.IS_VOID)), ASK_LIMIT)).toList().stream()
                .anyMatch(VouchPeers::isYes);
    }

    private static boolean isYes(CompletableFuture<Optional<byte[]>> call) {
        return call.join().filter(answer -> new Decoder(answer).flag()).isPresent();
    }

    private Stream<String> everyone() {
        return Stream.concat(Stream.of(network.self().id()), addresses().keySet().stream())
                .distinct();
    }

    void release(String voter, UUID history) {
        call(voter, to(voter, Step.RELEASE).uuid(history), ASK_LIMIT).join();
    }

    private Map<String, String> addresses() {
        return fence.history() instanceof UUID own ? fence.reachable(own) : Map.of();
    }

    private Encoder to(String id, Step step) {
        return new Encoder().text(id).optionalUuid(fence.history()).choice(step);
    }

    private CompletableFuture<Optional<byte[]>> call(String id, Encoder request, Duration limit) {
        byte[] bytes = request.toBytes();
        String address = addresses().get(id);
        boolean own = id.equals(network.self().id());
        if (!own && address == null) return CompletableFuture.completedFuture(Optional.empty());
        CompletableFuture<byte[]> answer = own
                ? CompletableFuture.supplyAsync(() -> answer(bytes), pool)
                        .orTimeout(limit.toMillis(), TimeUnit.MILLISECONDS)
                : network.call(Objects.requireNonNull(address), ConsensusServices.VOUCH, bytes, limit);
        return answer.thenApply(Optional::of).exceptionally(_ -> Optional.empty());
    }

    private byte[] answer(byte[] request) {
        Decoder in = new Decoder(request);
        if (!in.text().equals(network.self().id())
                || !(in.optionalUuid() instanceof UUID history)
                || !history.equals(fence.history()))
            throw new IllegalStateException("this is another node, or of another history");
        Encoder out = new Encoder();
        switch (in.choice(Step.values())) {
            case STATUS -> {
                return self.status().toBytes();
            }
            case WORD -> self.onWord(in.choice(Word.values()));
            case BEGIN -> self.onBegin(Proposal.readFrom(in)).writeTo(out);
            case PLEDGE -> out.flag(self.onPledge(Proposal.readFrom(in), in.number(), StoredPledge.readFrom(in)));
            case IS_VOID -> out.flag(self.provesVoid(StoredPledge.readFrom(in)));
            case BEST_LOG -> self.bestLog().writeTo(out);
            case RELEASE -> self.onRelease(in.uuid());
        }
        return out.toBytes();
    }
}
