package io.kestrel.consensus.core;

import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.SealEvidence;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.io.PendingReads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The surroundings of node n1, in a test's hands. It holds states that the simulation seldom reaches, and races with Raft's threads. */
final class ScriptedWorld implements Replication, CoreTransport, CoreHost {
    static final long MILLISECOND = 1_000_000;
    static final long TIMEOUT = 600 * MILLISECOND;

    record Sent(Heartbeat heartbeat, Consumer<@Nullable HeartbeatResponse> answer) {}

    final Rejoin<String> rejoin;
    final Environment env;
    final PeerPoller poller;
    final VoterCore core;
    final List<Sent> sent = new ArrayList<>();
    final Map<String, Consumer<@Nullable PeerStatus>> asked = new TreeMap<>();
    final List<Consumer<Completion>> handOvers = new ArrayList<>();
    final List<Barrier> proposed = new ArrayList<>();
    final List<String> warnings = new ArrayList<>();
    Voters voters = Voters.of(List.of("n1", "n2", "n3"));
    Runnable onCommitIndexRead = () -> {};
    Health disk = Health.FIT;
    Set<String> inLeaderZone = Set.of();
    long now;
    long term = 1;
    long appliedTerm = 1;
    long commitIndex = 100;
    long lastIndex = 100;
    int stands;
    boolean leads;
    boolean started = true;
    boolean serves = true;
    boolean appendsWait;
    boolean disputed;

    @Nullable
    UUID history;

    ScriptedWorld() {
        this(TIMEOUT, Standing.CONFIRMED);
    }

    ScriptedWorld(long timeoutNanos, Standing standing) {
        rejoin = new Rejoin<>("n1", new Incarnation(1, standing), Quorum.LARGEST_MINORITY);
        poller = new PeerPoller(this, rejoin, this::nanos);
        env = new Environment("n1", timeoutNanos, Quorum.LARGEST_MINORITY, rejoin, this, this, this);
        core = new VoterCore(env, poller);
    }

    static HeartbeatResponse response(Standing standing, Health health, long durableIndex, long uptime) {
        return new HeartbeatResponse(
                new Incarnation(2, standing), 1, durableIndex, health, true, true, uptime, Calls.REACH_LEADER, false);
    }

    static HeartbeatResponse fit() {
        return response(Standing.CONFIRMED, Health.FIT, 100, 1);
    }

    PeerStatus status(String id, Standing standing, long lastIndex, Voters voters, String leader) {
        return new PeerStatus(
                id,
                new Incarnation(2, standing),
                profile(),
                1,
                new LogPoint(lastIndex, 1),
                voters,
                leader,
                leader.isEmpty(),
                Health.FIT);
    }

    /** Level with n1, and without a leader. */
    PeerStatus doubter(String id) {
        return status(id, Standing.CONFIRMED, 100, voters, "");
    }

    Campaign<?> win() {
        rejoin.beginCampaign(term, lastEntry(), voters);
        leads = true;
        return Objects.requireNonNull(rejoin.campaignFor(term));
    }

    /** Answers the heartbeats that have been sent so far. */
    void answer(Function<String, @Nullable HeartbeatResponse> responses) {
        List<Sent> due = List.copyOf(sent);
        sent.clear();
        due.forEach(one -> one.answer.accept(responses.apply(one.heartbeat.addressee())));
    }

    void tell(String peer, @Nullable PeerStatus status) {
        Objects.requireNonNull(asked.remove(peer), "it has not been asked").accept(status);
    }

    /** Ticks for this long, while the followers answer so. */
    void lead(long millis, Function<String, @Nullable HeartbeatResponse> responses) {
        for (long end = now + millis * MILLISECOND; now < end; now += 10 * MILLISECOND) {
            core.tick();
            answer(responses);
        }
    }

    @Override
    public long term() {
        return term;
    }

    @Override
    public long leadingTerm() {
        return leads ? term : 0;
    }

    @Override
    public boolean isInOffice() {
        return leads && handOvers.isEmpty();
    }

    @Override
    public boolean hasStarted(long ledTerm) {
        return started;
    }

    @Override
    public Voters voters() {
        return voters;
    }

    @Override
    public LogPoint lastEntry() {
        return new LogPoint(lastIndex, 1);
    }

    @Override
    public long lastIndex() {
        return lastIndex;
    }

    @Override
    public long commitIndex() {
        onCommitIndexRead.run();
        return commitIndex;
    }

    @Override
    public long appliedIndex() {
        return commitIndex;
    }

    @Override
    public long appliedTerm() {
        return appliedTerm;
    }

    @Override
    public long durableIndex() {
        return commitIndex;
    }

    @Override
    public long entriesBehind() {
        return 0;
    }

    @Override
    public void learnCommit(LogPoint committed) {}

    @Override
    public void stand(long highestTerm, Runnable onBegun) {
        stands++;
    }

    @Override
    public void resign(long ledTerm, String reason) {}

    @Override
    public void handOver(String successor, Consumer<Completion> onBegun) {
        handOvers.add(onBegun);
    }

    @Override
    public void propose(long ledTerm, Barrier barrier, Consumer<Completion> onApplied) {
        proposed.add(barrier);
    }

    @Override
    public void startFeeding(long ledTerm, String learner) {}

    @Override
    public void stopFeeding(long ledTerm, String learner, Runnable onStopped) {}

    @Override
    public void changeVoters(long ledTerm, List<String> next, Consumer<Completion> onChanged) {
        voters = Voters.of(next);
    }

    @Override
    public Collection<String> peers() {
        return List.of("n2", "n3");
    }

    @Override
    public void send(Heartbeat heartbeat, Consumer<@Nullable HeartbeatResponse> onResponse) {
        sent.add(new Sent(heartbeat, onResponse));
    }

    @Override
    public void askStatus(String peer, Consumer<@Nullable PeerStatus> onStatus) {
        asked.put(peer, onStatus);
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public Health diskHealth() {
        return disk;
    }

    @Override
    public long pendingWriteNanos() {
        return 0;
    }

    @Override
    public void probe(String leader, Consumer<Boolean> onAnswered) {
        onAnswered.accept(true);
    }

    @Override
    public void echo(String peer, Consumer<Boolean> onAnswered) {
        onAnswered.accept(true);
    }

    @Override
    public long oldestPendingRead() {
        return PendingReads.NONE;
    }

    @Override
    public long sequencerCpuNanos() {
        return 0;
    }

    @Override
    public boolean isSequencingHugeAppend() {
        return false;
    }

    @Override
    public long appliedPosition() {
        return 0;
    }

    @Override
    public boolean hasOutsizeBatchInFlight() {
        return false;
    }

    @Override
    public boolean canServeAppends() {
        return serves;
    }

    @Override
    public boolean hasAppendsWaiting() {
        return appendsWait;
    }

    @Override
    public long sequencingProgress() {
        return 0;
    }

    @Override
    public boolean hasVoted(String node) {
        return Set.of("n1", "n2", "n3").contains(node);
    }

    @Override
    public @Nullable String addedAt(String node) {
        return null;
    }

    @Override
    public boolean isLogDisputed() {
        return disputed;
    }

    @Override
    public PeerStatus.Profile profile() {
        return new PeerStatus.Profile(history, Map.of(), 0, Quorum.LARGEST_MINORITY, SealEvidence.NONE);
    }

    @Override
    public void warn(String message) {
        warnings.add(message);
    }

    @Override
    public boolean isInLeaderZone(String voter) {
        return inLeaderZone.contains(voter);
    }
}
