package io.kestrel.lab.cli.torture;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Says in a second, and not after a fault run, that a change to the store has left a bug with no place. */
class BugPlanterTest {
    @ParameterizedTest
    @EnumSource
    void everyBugCanStillBePlanted(Bug bug) throws ClassNotFoundException {
        BugPlanter.requireSoil(bug);
    }
}
