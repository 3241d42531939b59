package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainedClassesTest {
    private static boolean initialised;

    static final class OnlyForALeader {
        static {
            initialised = true;
        }
    }

    @Test
    void thisJvmsLogIsUnderstood(@TempDir Path dir) throws Exception {
        Path log = dir.resolve("a folder's name may have spaces.log");

        new ProcessBuilder(NodeSpec.java(), TrainedClasses.recordingFlag(log), "-version")
                .start()
                .waitFor();

        assertThat(TrainedClasses.in(log)).containsSubsequence("java.lang.Object", "java.util.HashMap");
    }

    @Test
    void aClassThatCannotBeFoundStopsNoOther() {
        TrainedClasses.initialize(List.of("io.netty.channel.$Proxy8", OnlyForALeader.class.getName()));

        assertThat(initialised).isTrue();
    }
}
