package io.kestrel.lab.torture;

import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Probes;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.Clause;
import java.time.Duration;
import java.util.List;

/**
 * Voters that look alive, since they send or answer heartbeats, and yet cannot do their work. Each episode begins with a
 * whole cluster, and its fault lasts until the others have got over it.
 */
record HangEpisodes(
        Rig rig,
        Victims choice,
        MachineFaults machines,
        NetworkFaults network,
        Expectations expect,
        Probes probes,
        Dice dice) {
    /** Under a light load an index flushes every second, and keeps twelve memtables. */
    private static final Duration TIME_TO_LEAVE_MEMORY = Duration.ofSeconds(15);

    /** Then one of the rest restarts, which it could do beside a dead minority too. */
    void diskHangs(Episode episode) {
        Clause condition = probes.listSeats(dice.split());
        List<Machine> sick = choice.some(rig.minority());
        List<Machine> rest = rig.allBut(sick);
        episode.add(Fault.HUNG_DISK, machines.hangDisk(sick));
        expect.majoritySells(condition, episode);

        dice.pause(0, 3_000);
        List<Machine> restarting = List.of(dice.oneOf(rest));
        episode.heal(
                dice.percent(60)
                        ? episode.add(Fault.KILL, machines.kill(restarting))
                        : episode.add(Fault.POLITE_STOP, machines.stopPolitely(restarting)));
        expect.majorityCarriesOn(rest, episode.toString());
        episode.healAll(dice);
    }

    void readsHang(Episode episode) {
        Clause condition = probes.listSeats(dice.split());
        Patience.pause(TIME_TO_LEAVE_MEMORY);
        List<Machine> sick = choice.leaderFirst().subList(0, dice.between(1, rig.minority()));
        episode.add(Fault.HUNG_READS, machines.hangReads(sick));
        outlast(condition, episode);
    }

    void leaderCannotBeCalled(Episode episode) {
        Clause condition = probes.listSeats(dice.split());
        episode.add(
                Fault.UNREACHABLE_LEADER,
                network.shutPeerPort(choice.leaderFirst().getFirst()));
        outlast(condition, episode);
    }

    /** The second look is for a sick voter that takes the leadership back. */
    private void outlast(Clause condition, Episode episode) {
        expect.majoritySells(condition, episode);
        dice.pause(500, 4_000);
        expect.majoritySells(condition, episode);
        episode.healAll(dice);
    }
}
