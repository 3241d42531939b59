package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class SkipsTest {
    @Test
    void aMissingToolLeavesItsReasonAndInCiIsAFailure() {
        assertThatThrownBy(() -> new Skips(true).because("There is none.")).isInstanceOf(AssertionError.class);
        assertThatThrownBy(() -> new Skips(false).because("There is none."))
                .isInstanceOf(TestAbortedException.class)
                .hasMessage("There is none.");
    }
}
