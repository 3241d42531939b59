package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Machine;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An empty voter copies files over a slow link, and its source fails half way. Each begins with a whole cluster. It is a hit
 * only if the copy broke off.
 */
record CopyEpisodes(Rig rig, Victims choice, MachineFaults machines, NetworkFaults network, Damage damage, Dice dice) {
    private static final Pattern BEGUN = Pattern.compile("Copying the (?:log|index) of (\\w+):");
    /** A reason that begins with "this" lies with the receiver. */
    private static final Pattern BROKEN_OFF = Pattern.compile("Stopped copying from \\w+: (?!this )");
    /** With fewer, a node fetches entries. */
    private static final int SEGMENTS_WORTH_A_COPY = 14;

    private static final Duration TIME_TO_GROW = Duration.ofSeconds(30);
    private static final Duration TIME_TO_BEGIN = Duration.ofSeconds(30);
    private static final Duration TIME_TO_BREAK_OFF = Duration.ofSeconds(20);

    void sourceDies(Episode episode) {
        int way = dice.below(3);
        play(episode, Fault.COPY_SOURCE_DIES, source -> switch (way) {
            case 0 -> machines.kill(List.of(source));
            case 1 -> machines.reboot(List.of(source));
            default -> machines.freeze(List.of(source));
        });
    }

    void sourceIsDamaged(Episode episode) {
        play(episode, Fault.COPY_SOURCE_DAMAGED, damage::woundThroughout);
    }

    private void play(Episode episode, Fault fault, Function<Machine, Strike> harm) {
        List<Machine> order = choice.leaderFirst();
        Machine receiver = order.getLast();
        Patience.within(TIME_TO_GROW, () -> segmentsOf(order.getFirst()) >= SEGMENTS_WORTH_A_COPY);
        receiver.wipe();
        episode.add(Fault.DELAY, network.delay(List.of(receiver), dice.between(60, 120)));
        receiver.start();
        Patience.within(
                TIME_TO_BEGIN,
                () -> sourceOf(receiver).isPresent() || receiver.node().isReady());

        Strike harmed = sourceOf(receiver).map(harm).orElse(new Strike(List.of(), "no copy began", false, () -> {}));
        boolean brokeOff = harmed.hit().getAsBoolean() && awaitBreak(receiver);
        episode.add(fault, new Strike(harmed.victims(), harmed.detail(), brokeOff, harmed.heal()));
        dice.pause(0, 1_500);
        episode.healAll(dice);
    }

    private static boolean awaitBreak(Machine receiver) {
        Patience.within(
                TIME_TO_BREAK_OFF,
                () -> hasBrokenOff(receiver) || receiver.node().isReady());
        return hasBrokenOff(receiver);
    }

    private static boolean hasBrokenOff(Machine receiver) {
        return BROKEN_OFF.matcher(receiver.node().output()).find();
    }

    private Optional<Machine> sourceOf(Machine receiver) {
        return BEGUN.matcher(receiver.node().output())
                .results()
                .flatMap(line ->
                        rig.machines().stream().filter(voter -> voter.id().equals(line.group(1))))
                .findFirst();
    }

    private static long segmentsOf(Machine voter) {
        return Stream.ofNullable(voter.node().dataDir().resolve("log").toFile().listFiles())
                .flatMap(Stream::of)
                .map(File::getName)
                .filter(name -> name.endsWith(".log"))
                .count();
    }
}
