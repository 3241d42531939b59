package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeClassCacheTest extends RealProcessTest {
    @Test
    void aNodeTakesItsClassesFromTheCache() throws IOException {
        Path loaded = dir.resolve("loaded.log");

        start(options(1).customise(spec -> spec.plusJvmFlags("-Xlog:class+load:file=" + loaded + ":none")));

        assertThat(Files.readAllLines(loaded))
                .filteredOn(line -> line.startsWith("io.kestrel.node.KestrelNode "))
                .containsExactly("io.kestrel.node.KestrelNode source: shared objects file");
    }

    @Test
    void aClassThatIsCompiledAgainCallsForANewCache() throws IOException {
        Path compiled =
                Files.writeString(Files.createDirectory(dir.resolve("io")).resolve("A.class"), "old");
        Files.setLastModifiedTime(compiled, FileTime.fromMillis(0));
        String before = NodeClassCache.fingerprint(List.of(dir));

        Files.writeString(compiled, "new");

        assertThat(NodeClassCache.fingerprint(List.of(dir))).isNotEqualTo(before);
    }
}
