package io.kestrel.lab.cli.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.check.Promise;
import io.kestrel.lab.cli.simulation.Simulation;
import io.kestrel.lab.cli.torture.Bug.Gutted;
import io.kestrel.lab.cli.torture.Bug.Replaced;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The simulation of the append path finds these within its first seeds, and always with the same one. */
@Tag("slow")
class PlantedInSimulationTest {
    /** Any change to the path deals the seeds anew, so this is many times what each needs. */
    private static final int MOST_SEEDS = 400;

    enum Mistake {
        WINDOW_FORGETS_TOO_SOON("LAGGING_INDEX", Promise.CONDITIONAL, new Gutted("sequencer.Window", "meets", 1)),
        ENDED_EPOCH_DECLINES("STRAGGLER", Promise.DECLINED_IS_TRUE, new Gutted("node.commit.Epoch", "hasEnded")),
        LEADER_ASKS_NO_SECOND_INDEX(
                "WRONG_INDEX", Promise.CONDITIONAL, new Gutted("node.poll.CrossCheck", "areNeeded")),
        WITNESS_ALWAYS_AGREES(
                "WRONG_INDEX", Promise.CONDITIONAL, new Replaced("node.commit.SecondIndex", "compare", "same")),
        NOTE_ON_OTHER_BYTES_COUNTS(
                "WRONG_INDEX", Promise.CONDITIONAL, new Gutted("node.commit.SecondIndex", "isAbout", 1)),
        FRONT_IS_ITS_OWN_WITNESS(
                "WRONG_INDEX",
                Promise.CONDITIONAL,
                new Gutted("node.commit.SecondIndex", "isWitnessFor", 1),
                new Gutted("node.commit.Witnesses", "isThisNode")),
        REFUSED_MAY_COMMIT(
                "SLOW_COMMITS", Promise.REFUSED_WAS_NOT_APPLIED, new Gutted("node.commit.AppendState", "mayCommit")),
        LOST_CALL_NEVER_ARRIVED(
                "LOSSY_NETWORK",
                Promise.REFUSED_WAS_NOT_APPLIED,
                new Gutted("consensus.peer.PeerCallException", "mayHaveArrived")),
        ORDER_IS_IGNORED("SLOW_READS", Promise.REAL_TIME_ORDER, new Gutted("node.commit.OrderGate", "holds")),
        LOST_BATCH_STOPS_THE_LEADER(
                "SLOW_COMMITS", Promise.EVERY_CALL_SETTLES, new Gutted("node.commit.Epochs", "beginAfterBarrier"));

        final String broughtOutBy;
        final Promise breaks;

        @SuppressWarnings("ImmutableEnumChecker")
        final List<Bug.Change> changes;

        Mistake(String broughtOutBy, Promise breaks, Bug.Change... changes) {
            this.broughtOutBy = broughtOutBy;
            this.breaks = breaks;
            this.changes = List.of(changes);
        }
    }

    @ParameterizedTest
    @EnumSource
    void theSimulationCatches(Mistake mistake, @TempDir Path folder) throws ReflectiveOperationException {
        BugPlanter.requireSoil(mistake.changes);
        long seed = (Long) new Planted(mistake.changes)
                .loadClass(Simulation.class.getName())
                .getMethod("firstSeedThatBreaks", Path.class, String.class, String.class, int.class)
                .invoke(null, folder, mistake.breaks.name(), mistake.broughtOutBy, MOST_SEEDS);

        // A large number warns of a miss to come.
        System.out.printf("%s: seed %d%n", mistake, seed);
        assertThat(seed)
                .as("the first seed in which %s breaks %s", mistake, mistake.breaks)
                .isPositive();
    }

    /** Loads a copy of the store, and of the simulation, that has the bug. */
    private static final class Planted extends ClassLoader {
        private final BugPlanter planter;

        Planted(List<Bug.Change> changes) {
            super(Planted.class.getClassLoader());
            planter = new BugPlanter(changes);
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("io.kestrel.")) return super.loadClass(name, resolve);
            synchronized (getClassLoadingLock(name)) {
                return findLoadedClass(name) instanceof Class<?> loaded ? loaded : findClass(name);
            }
        }

        @Override
        protected Class<?> findClass(String name) throws ClassNotFoundException {
            byte[] bytes = planter.plant(name);
            return defineClass(name, bytes, 0, bytes.length);
        }
    }
}
