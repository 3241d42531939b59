package io.kestrel.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Position;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a crash, an H2 file may hold a part of a transaction. */
class H2FileTest extends ViewFixture {
    private final AtomicInteger handled = new AtomicInteger();

    @TempDir
    Path folder;

    @Override
    TestDatabase newDatabase() {
        return TestDatabase.at("jdbc:h2:" + folder.resolve("views"));
    }

    @Test
    void aViewThatMayNotBeRebuiltIsRefusedAfterACrashWhateverOtherViewsDo() throws Exception {
        View plain = seats().onEvent(this::apply);
        View other = View.named("other", plain.query()).rebuildAfterACrash().onEvent((_, _) -> {});
        start(other);
        Position last = append("A:1");
        awaitRows(start(plain), last, "A:1");
        crash();
        start(other).close();

        assertThatThrownBy(() -> start(plain))
                .isInstanceOf(ViewException.class)
                .hasMessageContaining("rebuildAfterACrash");
        assertThat(rows()).containsExactly("A:1");
        awaitRows(start(counting()), last, "A:1");
    }

    @Test
    void aFileThatAnEarlierBuildClosedIsTrusted() throws Exception {
        View plain = seats().onEvent(this::apply);
        RunningView first = start(plain);
        awaitRows(first, append("A:1"), "A:1");
        first.close();
        database.execute("DROP TABLE kestrel_view_closed, kestrel_view_in_doubt");

        awaitRows(start(plain), append("A:2"), "A:12");
    }

    @Test
    void aViewIsRebuiltAfterACrashThoughAnotherInstanceHadClosed() throws Exception {
        RunningView running = start(counting());
        awaitRows(running, append("A:1"), "A:1");
        start(counting()).close();
        crash();
        Position last = append("A:2");
        // What H2 can recover: an event's effect, without the checkpoint that was to commit with it.
        database.execute("UPDATE seats_v1 SET steps = '12'");

        awaitRows(start(counting()), last, "A:12");
    }

    @Test
    void aViewThatWasClosedCarriesOnButOnlyUntilTheNextCrash() throws Exception {
        RunningView first = start(counting());
        awaitRows(first, append("A:1"), "A:1");
        first.close();
        database.close();
        database = newDatabase();

        Position last = append("A:2");
        awaitRows(start(counting()), last, "A:12");
        assertThat(handled).hasValue(2);

        crash();
        database.execute("DELETE FROM seats_v1");
        awaitRows(start(counting()), last, "A:12");
    }

    /** Goes on with a copy of the file, as it is while its views run. */
    private void crash() throws Exception {
        database.execute("BACKUP TO '" + folder.resolve("image.zip") + "'");
        try (var image = FileSystems.newFileSystem(folder.resolve("image.zip"))) {
            Files.copy(image.getPath("views.mv.db"), folder.resolve("crashed.mv.db"));
        }
        started.forEach(RunningView::close);
        database.close();
        database = TestDatabase.at("jdbc:h2:" + folder.resolve("crashed"));
    }

    private View counting() {
        return seats().rebuildAfterACrash().onEvent((event, sql) -> {
            handled.incrementAndGet();
            apply(event, sql);
        });
    }
}
