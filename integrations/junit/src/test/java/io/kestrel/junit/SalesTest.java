package io.kestrel.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The example in this module's README. */
@WithKestrel
class SalesTest {
    @Test
    void aSeatIsSoldOnce(KestrelClient kestrel) {
        Append sale = Append.of(Event.of("SeatSold", "seat:A1")).onlyIf(Clause.noneEver(Query.tagged("seat:A1")));
        assertInstanceOf(AppendResult.Committed.class, kestrel.append(sale));
    }

    @Test
    void theGuideShowsThisCode() throws IOException {
        String guide = Files.readString(Path.of("README.md"));
        String example = guide.split("```java\n")[1].split("}\n```")[0];

        assertThat(Files.readString(Path.of("src/test/java/io/kestrel/junit/SalesTest.java")))
                .containsIgnoringWhitespaces(example);
    }
}
