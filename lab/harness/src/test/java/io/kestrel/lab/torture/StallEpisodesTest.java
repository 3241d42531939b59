package io.kestrel.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.torture.machine.WrongIndex;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The episodes name the server's code, so after a rename they would stall nothing. */
class StallEpisodesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                StallEpisodes.JUDGING,
                StallEpisodes.BEGINNING_A_ROUND,
                StallEpisodes.PROPOSING_A_LARGE_BATCH,
                StallEpisodes.WRITING,
                StallEpisodes.APPLYING,
                FrontEpisodes.INDEXING,
                FrontEpisodes.BUNDLING,
                FrontEpisodes.ADOPTING,
                FrontEpisodes.PROPOSING,
                FrontEpisodes.ANSWERING,
                FrontEpisodes.HEARING,
                WrongIndex.METHOD
            })
    void theMethodExists(String name) throws ClassNotFoundException {
        int dot = name.lastIndexOf('.');
        Class<?> type = Class.forName(
                "io.kestrel." + name.substring(0, dot), false, getClass().getClassLoader());

        assertThat(type.getDeclaredMethods()).extracting(Method::getName).contains(name.substring(dot + 1));
    }

    @Test
    void eachPartIsAPackageOrAClass() {
        for (String part : StallEpisodes.PARTS) {
            String path = "/io/kestrel/" + part.replace('.', '/') + (part.endsWith(".") ? "" : ".class");
            assertThat(getClass().getResource(path)).as(path).isNotNull();
        }
    }
}
