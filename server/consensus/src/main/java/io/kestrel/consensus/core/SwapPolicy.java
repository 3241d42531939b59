package io.kestrel.consensus.core;

import io.kestrel.consensus.core.MembershipChange.Command;
import io.kestrel.consensus.core.MembershipChange.Kind;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.MembershipNotes.Swap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a spare takes a voter's place, and which. It only asks for the {@link MembershipChange} that an operator could ask
 * for, so a wrong guess about who is dead costs a spare, and never a sale.
 *
 * <p>A swap's first entry names both nodes. Whoever leads afterwards finishes it. But one that no operator asked for is called off
 * once the old voter answers again, since a voter that is replaced never votes again.
 */
final class SwapPolicy {
    private static final int LOOKS_PER_TIMEOUT = 4;

    /** A spare whose swap has begun gets at least this long to return, before another is chosen. */
    private static final int LEAST_PATIENCE_TIMEOUTS = 50;

    private record Begun(String spare, String replaced) {}

    private final Environment env;
    private final MembershipChanges changes;
    private final SilentVoters silence;
    private final SwapLimits limits;

    /** When this node first knew of each unfinished swap. */
    private final Map<Begun, Long> begunNanos = new HashMap<>();

    /** When it last tried each spare. */
    private final Map<String, Long> triedNanos = new HashMap<>();

    private long nextLookNanos;
    private long nextTryNanos;
    private String lastSaid = "";

    SwapPolicy(Environment env, PeerPoller poller, MembershipChanges changes) {
        this.env = env;
        this.changes = changes;
        silence = new SilentVoters(env, poller);
        limits = new SwapLimits(env);
    }

    /** @param office null unless this node leads */
    void tick(boolean hasLeader, @Nullable Leader office) {
        if (env.now() < nextLookNanos) return;
        nextLookNanos = env.now() + env.electionTimeoutNanos() / LOOKS_PER_TIMEOUT;
        silence.look(hasLeader, office);
        if (office == null) begunNanos.clear();
        else if (mayBegin(office) && !callsOneOff(office)) choose(office).ifPresent(command -> begin(office, command));
    }

    private boolean callsOneOff(Leader office) {
        for (Map.Entry<String, Swap> each : unfinished().entrySet()) {
            Swap swap = each.getValue();
            if (!swap.unasked() || silence.silentNanos().containsKey(swap.replaced())) continue;
            say("%s calls off the swap with %s, since %s is back".formatted(env.id(), each.getKey(), swap.replaced()));
            changes.begin(office, new Command(Kind.REMOVE, each.getKey(), ""), _ -> restBeforeTheNext());
            return true;
        }
        return false;
    }

    private void restBeforeTheNext() {
        nextTryNanos = env.now() + env.electionTimeoutNanos();
    }

    SwapStatus status() {
        Map<String, String> unfinished = new TreeMap<>();
        unfinished().forEach((spare, swap) -> unfinished.put(spare, swap.replaced()));
        return new SwapStatus(silence.silentNanos(), unfinished, limits.undeclaredDisks(), limits.objectionByDisks());
    }

    private boolean mayBegin(Leader office) {
        return env.now() >= nextTryNanos
                && env.raft().hasStarted(office.term)
                && !env.raft().voters().isChanging()
                && !ClusterSize.isFixed(voters().size())
                && changes.hasRoomForASwap();
    }

    private Optional<Command> choose(Leader office) {
        Map<String, Swap> unfinished = unfinished();
        begunNanos.keySet().removeIf(begun -> !unfinished.containsKey(begun.spare()));
        unfinished.forEach((spare, swap) -> begunNanos.putIfAbsent(new Begun(spare, swap.replaced()), env.now()));
        List<Spare> spares = env.node().spares().stream()
                .filter(spare ->
                        spare.state() != Spare.State.CATCHING_UP && !env.node().hasVoted(spare.id()))
                .toList();
        if (spares.isEmpty()) return Optional.empty();
        List<Command> resumable = spares.stream()
                .flatMap(spare -> Stream.ofNullable(unfinished.get(spare.id())).map(swap -> commandFor(spare, swap)))
                .toList();
        Stream<Command> fresh = overdue().stream()
                .filter(voter -> unfinished.keySet().stream().noneMatch(spare -> isAwaited(spare, voter)))
                .flatMap(voter -> spares.stream()
                        .filter(spare -> !unfinished.containsKey(spare.id()))
                        .sorted(preferenceFor(voter))
                        .map(spare -> commandFor(spare, new Swap(voter, true))));
        Stream<Command> awaited = resumable.stream().filter(command -> isAwaited(command.id(), command.replaced()));
        Stream<Command> late = resumable.stream()
                .sorted(Comparator.comparingLong(command -> triedNanos.getOrDefault(command.id(), Long.MIN_VALUE)));
        boolean mayDecide = limits.objection(office.followers) == null;
        return Stream.concat(awaited, Stream.concat(fresh, late))
                .filter(command -> mayDecide || !command.unasked())
                .findFirst();
    }

    private static Command commandFor(Spare spare, Swap swap) {
        return new Command(Kind.ADD, spare.id(), spare.member().peerAddress(), swap.replaced(), swap.unasked());
    }

    private boolean isAwaited(String spare, String voter) {
        long patienceNanos =
                Math.max(env.node().replaceAfterNanos(), LEAST_PATIENCE_TIMEOUTS * env.electionTimeoutNanos());
        return begunNanos.get(new Begun(spare, voter)) instanceof Long since && env.now() - since < patienceNanos;
    }

    /** The longest silent first. */
    private List<String> overdue() {
        long limitNanos = env.node().replaceAfterNanos();
        return silence.silentNanos().entrySet().stream()
                .filter(voter -> limitNanos > 0 && voter.getValue() >= limitNanos)
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A leader that started after the voter died does not know its zone. The zone with the fewest other voters is the best guess. */
    private Comparator<Spare> preferenceFor(String replaced) {
        return Comparator.comparing(Spare::state)
                .thenComparing(spare -> !spare.member().isIn(env.node().zoneOf(replaced)))
                .thenComparingLong(spare -> voters().stream()
                        .filter(voter -> !voter.equals(replaced)
                                && spare.member().isIn(env.node().zoneOf(voter)))
                        .count())
                .thenComparing(Spare::id);
    }

    private void begin(Leader office, Command command) {
        triedNanos.put(command.id(), env.now());
        String swap = "%s by the spare %s".formatted(command.replaced(), command.id());
        say("%s replaces %s%s".formatted(env.id(), swap, command.unasked() ? ", since it has been silent" : ""));
        changes.begin(office, command, result -> {
            restBeforeTheNext();
            if (result instanceof Completion.Succeeded) say("%s has replaced %s".formatted(env.id(), swap));
        });
    }

    /** Once, however often it is tried. */
    private void say(String message) {
        if (!message.equals(lastSaid)) env.node().warn(message);
        lastSaid = message;
    }

    /** By spare. */
    Map<String, Swap> unfinished() {
        Map<String, Swap> swaps =
                env.node().membershipNotes().unfinishedAmong(env.raft().voters());
        swaps.keySet().removeIf(env.node()::hasVoted);
        return swaps;
    }

    private List<String> voters() {
        return env.raft().voters().current();
    }
}
