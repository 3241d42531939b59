package io.kestrel.views;

import static io.kestrel.views.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SQLite's comments do not nest, and it quotes names in brackets too. Neither may hide a statement. */
class SqliteSyntaxTest extends ViewFixture {
    private static final String COMMENT = "/* as in imports/*.csv */ INSERT INTO notes VALUES ('1')";
    private static final String BRACKETS = "INSERT INTO notes SELECT 1 AS [fan's]";

    @TempDir
    static Path folder;

    private static int files;

    @Override
    TestDatabase newDatabase() {
        TestDatabase fresh = TestDatabase.at("jdbc:sqlite:" + folder.resolve(files++ + ".db"));
        fresh.execute("CREATE TABLE notes (note VARCHAR)");
        return fresh;
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMENT, BRACKETS})
    void aSecondStatementIsRefusedAndNotDropped(String first) {
        RunningView view = start(seats().onFailure(FailurePolicy.stop())
                .onEvent((_, sql) -> sql.update(first + "; INSERT INTO notes VALUES ('2')")));
        var last = append("A:1");

        eventually().until(() -> view.status().state() == ViewStatus.State.STOPPED || view.await(last, MOMENT));
        assertThat(view.status().problem()).contains("one statement");
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMENT, BRACKETS})
    void aRollbackAndACommitAreRefusedSoNothingTakesEffectTwice(String insert) throws Exception {
        var first = new AtomicBoolean(true);
        RunningView view = start(seats().onFailure(QUICK_PARK).onEvent((_, sql) -> {
            try (Statement plain = sql.connection().createStatement()) {
                String again = "; ROLLBACK; INSERT INTO notes VALUES ('1'); BEGIN";
                plain.executeUpdate(first.getAndSet(false) ? insert + again : insert);
            }
        }));
        awaitRows(view, append("A:1"));
        assertThat(database.select("SELECT note FROM notes")).containsExactly("1");
    }
}
