package io.kestrel.consensus.core;

import static io.kestrel.consensus.core.ScriptedWorld.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * n1 has agreed to an accepted loss. Its log names it alone and ends at entry 100, and the kept log, of three voters, is its
 * floor. Raft's threads bring it that log between any two of a step's looks at its own.
 */
class RefillWithinAStepTest {
    private static final LogPoint BASE = new LogPoint(110, 1);
    private static final int MORE_LOOKS_THAN_A_STEP_TAKES = 50;

    @Test
    void itKeepsItsStandingInATick() {
        assertKeepsItsStanding(new Heartbeat("n2", "n1", 1, BASE.index(), false), VoterCore::tick);
    }

    @Test
    void andInAHeartbeatOfTheFirstLeader() {
        var first = new Heartbeat("n2", "n1", 2, 0, false);
        assertKeepsItsStanding(first, core -> core.onHeartbeat(first));
    }

    private static void assertKeepsItsStanding(Heartbeat heard, Consumer<VoterCore> step) {
        assertThat(IntStream.range(0, MORE_LOOKS_THAN_A_STEP_TAKES)).noneMatch(looks -> forfeits(heard, step, looks));
    }

    private static boolean forfeits(Heartbeat heard, Consumer<VoterCore> step, int looksBeforeTheRefill) {
        var world = new ScriptedWorld(TIMEOUT, Standing.UNCONFIRMED);
        Voters three = world.voters;
        world.voters = Voters.of(List.of("n1"));
        world.rejoin.raiseFloor(BASE);
        world.rejoin.onSealMatched(BASE);
        world.core.onHeartbeat(heard);
        world.core.tick();
        assertThat(world.rejoin.standing()).isEqualTo(Standing.SEALED);
        var looks = new AtomicInteger();
        world.onLogRead = () -> {
            if (looks.getAndIncrement() != looksBeforeTheRefill) return;
            world.voters = three;
            world.lastIndex = BASE.index();
        };

        step.accept(world.core);

        return world.rejoin.hasForfeited();
    }
}
