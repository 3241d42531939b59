package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opentest4j.TestAbortedException;

class SkipsTest {
    @Test
    void aMissingToolLeavesItsReasonAndInCiIsAFailure(@TempDir Path folder) {
        assertThatThrownBy(() -> new Skips(folder, true).forLackOf("browser", "There is none."))
                .isInstanceOf(AssertionError.class);
        assertThatThrownBy(() -> new Skips(folder, false).forLackOf("browser", "There is none."))
                .isInstanceOf(TestAbortedException.class);
        assertThat(folder.resolve("browser.txt")).hasContent("There is none.");
    }
}
