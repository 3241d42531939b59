package io.kestrel.node.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old log has the files 2 and start, and the new one 1 and 2. */
class LogSwapTest {
    @TempDir
    Path log;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2=old start=old promotion-whole/1=new promotion-whole/2=new",
                "start=old promotion-whole/1=new promotion-whole/2=new",
                "promotion-moving/1=new promotion-moving/2=new",
                "2=new promotion-moving/1=new",
                "1=new 2=new"
            })
    void aCommittedSwapIsFinishedFromWhereverItStopped(String state) throws IOException {
        lay(state + " damaged/evidence=old");

        new LogSwap(log).finishAnyCommitted();

        assertThat(log.toFile().list()).containsOnly("1", "2", "damaged");
        assertThat(log.resolve("2")).hasContent("new");
    }

    @Test
    void aDraftReplacesNothing() throws IOException {
        lay("2=old start=old promotion-draft/1=new");

        new LogSwap(log).finishAnyCommitted();

        assertThat(log.toFile().list()).containsOnly("2", "start", "promotion-draft");
    }

    private void lay(String state) throws IOException {
        for (String file : state.split(" ", -1)) {
            Path path = log.resolve(file.substring(0, file.indexOf('=')));
            Files.createDirectories(path.getParent());
            Files.writeString(path, file.substring(file.indexOf('=') + 1));
        }
    }
}
