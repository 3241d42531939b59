package io.kestrel.node.clock;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.io.MachineBoot;
import io.kestrel.model.Member;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.delay.DelayHost;
import io.kestrel.node.delay.ElapsedWatch;
import io.kestrel.node.delay.previous.OutageWatch;
import io.kestrel.node.delay.previous.Outages;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time that a leader stamps events with. Timestamps never decrease, so one wrong clock would spoil them for long after it
 * was corrected. Every voter therefore keeps reading the others' clocks, and {@link ClockReadings} lets them outvote its own.
 * Each is a {@link SteadyClock}, for the case that they all step forward together.
 */
public final class ClusterClock implements LogClock, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

    /** Also the most by which a reading can be late. */
    private static final Duration ASK_LIMIT = Duration.ofMillis(500);

    /** It includes a write to the disk. */
    private static final Duration ACCEPT_LIMIT = Duration.ofSeconds(2);

    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);
    private static final Duration BETWEEN_FIRST_ROUNDS = Duration.ofMillis(50);

    /** So long a voter that has rebooted waits to hear from one that may have measured the outage. */
    private static final int ROUNDS_FOR_A_WITNESS = 20;

    private static final byte[] READ = {};
    private static final byte[] ACCEPT_AND_READ = {1};

    private final SteadyClock own;
    private final ClockFile file;
    private final AppliedLog applied;
    private final Consensus consensus;
    private final PeerNetwork network;
    private final ClockReadings readings;
    private final OutageWatch outages;
    private final DelayHost forDelays;
    private final Loop loop;

    /** Apart, so that a hung disk does not stop the readings. */
    private final Loop saving;

    private final Consumer<Throwable> onFatal;

    /** From a reboot, or a start with no note, until it has heard the others. Its clock may have stepped unseen, so it yields to any voter's that has run on. */
    private volatile boolean isUnmeasured;

    /** Then a step that only another voter holds back has been confirmed in that one's absence. */
    private volatile boolean hasSeenEveryStep;

    private volatile boolean hasAcceptedAStep;
    private long roundsSinceConfirmed;
    private volatile boolean compared;
    private boolean hasLoggedStep;
    private boolean wasConfirmed;
    private final Set<String> othersHoldingBack = ConcurrentHashMap.newKeySet();

    /** The voters that may yet tell of a step from before this process began. Any one of them may be the only one that saw it. */
    private final Set<String> unheard = ConcurrentHashMap.newKeySet();

    public ClusterClock(
            InstantSource own,
            LongSupplier delayNanos,
            Path dataFolder,
            AppliedLog applied,
            Consensus consensus,
            PeerNetwork network,
            Consumer<Throwable> onFatal) {
        this.own = new SteadyClock(own, System::nanoTime, this::isBorneOut);
        outages = new OutageWatch(() -> applied.head().timestampMillis(), this::millis);
        file = new ClockFile(dataFolder, this.own, MachineBoot::now, outages);
        this.applied = applied;
        this.consensus = consensus;
        this.network = network;
        this.onFatal = onFatal;
        readings = new ClockReadings(() -> applied.head().timestampMillis());
        forDelays = new DelayHost(
                new ElapsedWatch(delayNanos),
                () -> Math.max(millis(), applied.head().timestampMillis()),
                consensus::writableFormat,
                outages);
        loop = new Loop("clock", this::round, onFatal);
        saving = new Loop("clock-file", this::save, onFatal);
    }

    /** Only for a voter. */
    public void start() {
        long storedMillis = applied.storedHead().timestampMillis();
        outages.onStart(storedMillis);
        file.restore(storedMillis);
        if (own.setBackMillis() > 0 && file.hasAgreed())
            outages.recall(own.read().millis() + own.setBackMillis());
        if (file.followsAStepBack()) outages.lookForALeap();
        isUnmeasured = file.measuredUntil() != ClockFile.NOW;
        hasSeenEveryStep = !isUnmeasured && file.hasAgreed();
        file.save();
        network.serve(
                PeerServices.CLOCK,
                request -> Arrays.equals(request, ACCEPT_AND_READ)
                        ? acceptStep().thenApply(_ -> answer())
                        : CompletableFuture.completedFuture(answer()));
        loop.start();
        saving.start();
    }

    private byte[] answer() {
        // First, since the clock is held back before this ends.
        boolean unmeasured = isUnmeasured;
        SteadyClock.Reading now = own.read();
        Encoder out = new Encoder()
                .number(now.millis())
                .number(file.isFarOff() ? 0 : now.heldBackMillis())
                .flag(unmeasured)
                .flag(isReliable())
                .number(outages.knowsAll() ? ClockFile.NOW : file.measuredUntil());
        outages.noted().writeTo(out).number(outages.beforeAStepBack());
        readings.all(System.nanoTime())
                .forEach((voter, millis) -> out.text(voter).number(millis));
        return out.toBytes();
    }

    /** Whether this clock has run on since the other voters' last agreed with it. */
    private boolean isReliable() {
        return file.hasAgreed()
                && !isUnmeasured
                && !isOutvoted()
                && own.setBackMillis() < SteadyClock.LARGE_STEP_MILLIS;
    }

    private boolean isBorneOut() {
        return file.hasAgreed() || consensus.confirmed();
    }

    private boolean isOutvoted() {
        long ownMillis = own.read().millis();
        return Math.abs(corrected(ownMillis) - ownMillis) > SteadyClock.LARGE_STEP_MILLIS;
    }

    private long save() {
        file.save();
        return BETWEEN_ROUNDS.toNanos();
    }

    @Override
    public boolean hasBeenCompared() {
        return compared;
    }

    @Override
    public DelayHost forDelays() {
        return forDelays;
    }

    @Override
    public long millis() {
        return corrected(own.read().millis());
    }

    private long corrected(long ownMillis) {
        return readings.correct(ownMillis, System.nanoTime());
    }

    /** How much of a step forward waits for an operator. None does on a read replica, or if the other voters have seen no step. */
    public long heldBackMillis() {
        boolean isShared = readings.count() == 0 || !othersHoldingBack.isEmpty();
        return compared && isShared ? own.read().heldBackMillis() : 0;
    }

    /** The operator's word that the voters' clocks are right. A majority of them must hear it, and the others then follow. */
    public CompletableFuture<Void> confirmStep() {
        List<Member> voters = consensus.members();
        var heard = new AtomicInteger();
        return CompletableFuture.allOf(voters.stream()
                        .map(voter -> tellToAccept(voter)
                                .thenRun(heard::incrementAndGet)
                                .exceptionally(_ -> null))
                        .toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    if (2 * heard.get() <= voters.size())
                        throw new UnavailableException(
                                "too few voters answer; confirm the clocks again once a majority runs", BETWEEN_ROUNDS);
                });
    }

    private CompletableFuture<?> tellToAccept(Member voter) {
        if (!voter.id().equals(network.self().id()))
            return network.call(
                    voter.peerAddress(), PeerNetwork.Lane.CONTROL, PeerServices.CLOCK, ACCEPT_AND_READ, ACCEPT_LIMIT);
        return acceptStep().orTimeout(ACCEPT_LIMIT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Completes once the next process would not hold the step back again. */
    private CompletableFuture<Void> acceptStep() {
        hasAcceptedAStep = true;
        unheard.clear();
        own.accept();
        return CompletableFuture.runAsync(
                this::saveAcceptance, Thread.ofPlatform().name("clock-accepted").daemon()::start);
    }

    private void saveAcceptance() {
        try {
            if (!file.save()) throw new UnavailableException("this voter's disk is full", BETWEEN_ROUNDS);
        } catch (UncheckedIOException failure) {
            onFatal.accept(failure);
            throw failure;
        }
    }

    public Optional<String> warning() {
        long heldBackMillis = heldBackMillis();
        if (heldBackMillis > 0) return Optional.of(describeStep(heldBackMillis));

        SteadyClock.Reading now = own.read();
        long aheadMillis = now.millis() + now.heldBackMillis() - corrected(now.millis());
        if (aheadMillis == 0) return Optional.empty();
        return Optional.of(
                "This node's clock is %d s %s the other voters'. When it leads, it stamps events with their time. Check the clocks."
                        .formatted(Math.abs(aheadMillis) / 1000, aheadMillis > 0 ? "ahead of" : "behind"));
    }

    private static String describeStep(long heldBackMillis) {
        return ("This node's clock has stepped forward by %d s. The step is held back, so that it spoils no timestamp or deadline. "
                        + "If the new time is right, run `kestrel confirm-clock`. If it is wrong, correct the clock.")
                .formatted(heldBackMillis / 1000);
    }

    private void reviewStanding(int others) {
        if (unheard.isEmpty() || roundsSinceConfirmed >= ROUNDS_FOR_A_WITNESS) isUnmeasured = false;
        if (outages.knowsAll() && !isUnmeasured) file.onMeasuring();
        if (2 * readings.countNear(own.read().millis(), System.nanoTime()) >= others) {
            file.setAgreed(true);
            file.setFarOff(false);
        } else if (isOutvoted()) {
            // One that holds a step back may be the only one that has seen it.
            if (own.read().heldBackMillis() == 0) file.setFarOff(true);
            file.setAgreed(false);
        }
    }

    private void reviewOutages(int others) {
        if (2 * readings.count() >= others || roundsSinceConfirmed >= ROUNDS_FOR_A_WITNESS)
            outages.onMajorityHeard(Math.min(file.measuredUntil(), own.read().millis()));
        outages.review();
    }

    private void reviewStep() {
        own.compareWith(this::corrected, applied.head().timestampMillis());
        long heldBackMillis = heldBackMillis();
        if (heldBackMillis > 0 && !hasLoggedStep) LOG.warn(describeStep(heldBackMillis));
        hasLoggedStep = heldBackMillis > 0;
    }

    private long round() {
        // A majority was running by then, so those of it that do not answer cannot: they are of an earlier release.
        boolean lastChance = consensus.confirmed();
        List<Member> others = consensus.members().stream()
                .filter(voter -> !voter.id().equals(network.self().id()))
                .toList();
        List<String> ids = others.stream().map(Member::id).toList();
        readings.keepOnly(ids);
        othersHoldingBack.retainAll(ids);
        // Until it is confirmed, a new node may know of no voter but itself.
        if (wasConfirmed) unheard.retainAll(ids);
        else unheard.addAll(ids);
        wasConfirmed |= lastChance;
        CompletableFuture.allOf(others.stream().map(voter -> ask(voter, ids)).toArray(CompletableFuture<?>[]::new))
                .join();
        if (lastChance) {
            roundsSinceConfirmed++;
            reviewOutages(others.size());
            reviewStanding(others.size());
        } else if (file.followsAStepBack()) {
            outages.lookForALeap();
        }
        if (lastChance || others.isEmpty()) compared = true;
        if (compared) reviewStep();
        return (wasConfirmed ? BETWEEN_ROUNDS : BETWEEN_FIRST_ROUNDS).toNanos();
    }

    private CompletableFuture<Void> ask(Member voter, List<String> others) {
        if (voter.peerAddress().isEmpty()) return CompletableFuture.completedFuture(null);
        long askedNanos = System.nanoTime();
        return network.call(voter.peerAddress(), PeerNetwork.Lane.CONTROL, PeerServices.CLOCK, READ, ASK_LIMIT)
                .thenAccept(reply -> {
                    long nowNanos = System.nanoTime();
                    // After a pause of this process, an answer may come before its call is timed out.
                    if (nowNanos - askedNanos > ASK_LIMIT.toNanos()) return;
                    var in = new Decoder(reply);
                    long millis = in.number();
                    boolean holdsBack = in.hasMore() && in.number() > 0;
                    boolean unmeasured = in.hasMore() && in.flag();
                    boolean reliable = in.hasMore() && in.flag();
                    outages.onMeasuredElsewhere(in.hasMore() ? Math.min(in.number(), millis) : millis);
                    if (in.hasMore()) outages.add(Outages.readFrom(in));
                    if (unheard.remove(voter.id()) && ((holdsBack && !hasSeenEveryStep) || (isUnmeasured && reliable)))
                        own.holdBackTo(millis);
                    if (unmeasured && isReliable() && millis - own.read().millis() > SteadyClock.LARGE_STEP_MILLIS)
                        return;
                    if (holdsBack) othersHoldingBack.add(voter.id());
                    else othersHoldingBack.remove(voter.id());
                    addReadings(voter.id(), millis, in, others, nowNanos);
                    boolean suffice =
                            isUnmeasured ? readings.count() == others.size() : 2 * readings.count() >= others.size();
                    if (compared || !suffice) return;
                    // The round may last long, and a step back is measured from a time that has been noted.
                    outages.lookForALeap();
                    compared = true;
                })
                .exceptionally(_ -> null);
    }

    /** @param rest of the voter's answer, after its outages */
    private void addReadings(String voter, long millis, Decoder rest, List<String> others, long nowNanos) {
        // Under this lock, nobody looks for a leap between a reading and its explanation.
        synchronized (outages) {
            boolean couldStamp = 2 * readings.count() >= others.size();
            int clocks = readings.all(nowNanos).size();
            readings.add(voter, millis, nowNanos);
            long beforeAStepBack = rest.hasMore() ? rest.number() : 0;
            if (beforeAStepBack != 0 && Math.abs(millis - millis()) <= SteadyClock.LARGE_STEP_MILLIS)
                outages.recall(beforeAStepBack);
            // Only a voter itself can say whether it has measured a time that is later than both of these.
            long latestMillis = Math.max(millis, own.read().millis()) + SteadyClock.LARGE_STEP_MILLIS;
            while (rest.hasMore()) {
                String third = rest.text();
                long itsMillis = rest.number();
                if (others.contains(third) && itsMillis <= latestMillis)
                    readings.secondHand.add(third, itsMillis, nowNanos);
            }
            // No time has passed if one more clock moves the median. But the leap to a confirmed step must count.
            boolean hasAStep = own.read().heldBackMillis() > 0 || hasAcceptedAStep || !othersHoldingBack.isEmpty();
            if (couldStamp && readings.all(nowNanos).size() > clocks && !hasAStep) outages.recall(millis());
        }
    }

    @Override
    public void close() {
        loop.closeWithin(Duration.ZERO);
        saving.closeWithin(BETWEEN_ROUNDS);
    }
}
