package io.kestrel.consensus.simulation;

/** What can be wrong with one running machine. */
enum Ailment {
    KILLED,
    POWER_CUT,
    PAUSED,
    ISOLATED,
    DEAF,
    MUTE,
    SOME_LINKS_CUT,
    DROPS_LARGE_PACKETS,
    SLOW_LINKS,
    DISK_STALLED,
    DISK_FULL,
    CANNOT_SERVE,
    SEQUENCER_STUCK,
    READS_HANG,
    DISK_HUNG,
    UNCALLABLE,
    GETS_NO_LARGE_PACKETS;

    void strike(Machine machine, SimulatedCluster cluster) {
        Network network = cluster.network;
        switch (this) {
            case KILLED -> machine.kill();
            case POWER_CUT -> machine.cutPower();
            case PAUSED -> machine.running().pause();
            case ISOLATED -> network.isolate(machine);
            case DEAF -> cluster.others(machine).forEach(other -> network.cutOneWay(other, machine));
            case MUTE -> cluster.others(machine).forEach(other -> network.cutOneWay(machine, other));
            case SOME_LINKS_CUT -> {
                for (Machine other : cluster.others(machine)) {
                    if (cluster.random.nextInt(3) == 0) network.cutOneWay(machine, other);
                    if (cluster.random.nextInt(3) == 0) network.cutOneWay(other, machine);
                }
            }
            case DROPS_LARGE_PACKETS -> machine.dropsLargePackets = true;
            case SLOW_LINKS -> machine.extraDelayNanos = 130 * Scheduler.MILLISECOND;
            case DISK_STALLED -> machine.diskStalled = true;
            case DISK_FULL -> machine.diskFull = true;
            case CANNOT_SERVE -> machine.cannotServe = true;
            case SEQUENCER_STUCK -> machine.sequencerStuck = true;
            case GETS_NO_LARGE_PACKETS -> machine.getsNoLargePackets = true;
            case READS_HANG -> machine.readsHang = true;
            case DISK_HUNG -> {
                machine.readsHang = true;
                machine.diskStalled = true;
            }
            case UNCALLABLE -> {
                machine.uncallable = true;
                machine.refusesCalls = cluster.random.nextBoolean();
            }
        }
    }
}
