package io.kestrel.lab.torture;

import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.net.Throttle;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One voter of a whole cluster is alive but slow: in its link, its processor and its disk in turn. Each fault is severe enough to stand
 * out on full cores, and its limit tells "never" from "slowly". {@code bench failover} has the times.
 */
record SickEpisodes(Rig rig, HistoryWriter history, Consumer<String> narrator, Dice dice) {
    private static final Duration TIME_TO_NOTICE = Duration.ofMinutes(1);

    /** Returns whether each was noticed, and then forgiven. */
    boolean play() {
        return dice.shuffled(List.of("link", "processor", "disk")).stream().allMatch(this::sicken);
    }

    private boolean sicken(String part) {
        List<Machine> voters = new Victims(rig, dice).leaderFirst();
        Machine sick = dice.percent(70) ? voters.getFirst() : voters.getLast();
        var episode = new Episode(rig, history, narrator, _ -> {});
        Strike strike = strike(part, sick);
        episode.add(
                Fault.SICK_NODE,
                new Strike(strike.victims(), "slow " + part + ", " + strike.detail(), strike.hit(), strike.heal()));
        long since = history.now();
        boolean isLeft = Patience.within(
                TIME_TO_NOTICE,
                () -> rig.allBut(List.of(sick)).stream()
                        .flatMap(other -> other.node().status().stream())
                        .anyMatch(status -> status.role() == NodeStatus.Role.LEADER && names(status, sick, part)));
        observe(isLeft, "no other voter led and named " + episode);
        if (isLeft)
            narrator.accept("  another leads, and names it, after %.1f s".formatted((history.now() - since) / 1e6));
        dice.pause(500, 3_000);
        episode.healAll(dice);

        boolean isBack = Patience.within(
                TIME_TO_NOTICE.multipliedBy(4),
                () -> sick.node()
                        .status()
                        .filter(status -> status.ready() && !names(status, sick, part))
                        .isPresent());
        observe(isBack, sick + " still counts as slow after " + episode);
        return isLeft && isBack;
    }

    private Strike strike(String part, Machine sick) {
        List<Machine> victims = List.of(sick);
        return switch (part) {
            case "link" -> new NetworkFaults(rig, dice).delay(victims, dice.between(100, 200));
            case "disk" -> new MachineFaults(history, dice).slowDisk(victims, dice.between(200, 500));
            default -> {
                int millis = dice.between(200, 350);
                var throttle =
                        new Throttle(sick::freeze, sick::thaw, Duration.ofMillis(millis), Duration.ofMillis(100));
                yield new Strike(victims, "stopped for " + millis + " ms at a time", true, throttle::close);
            }
        };
    }

    private static boolean names(NodeStatus status, Machine sick, String part) {
        return status.details().get("slowVoters") instanceof List<?> slow
                && slow.stream()
                        .anyMatch(each -> each instanceof Map<?, ?> one
                                && sick.id().equals(one.get("id"))
                                && part.equals(one.get("part")));
    }

    private void observe(boolean held, String complaint) {
        history.observe(Promise.SLOW_VOTER_IS_LEFT, held, held ? "" : complaint + "\n" + rig.describe());
    }
}
