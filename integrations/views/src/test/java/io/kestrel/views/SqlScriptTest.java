package io.kestrel.views;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SqlScriptTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "commit",
                "END TRANSACTION",
                "ROLLBACK AND CHAIN",
                "SELECT 1; abort",
                "PREPARE TRANSACTION 'p'",
                "CREATE TRIGGER t AFTER INSERT ON a BEGIN DELETE FROM b; END; COMMIT",
                "CREATE TABLE jobs (trigger TEXT, begin TEXT); COMMIT"
            })
    void whatEndsATransactionIsFound(String text) {
        for (SqlScript syntax : SqlScript.values())
            assertThatThrownBy(() -> CommitGuard.requireNoEnd(syntax, text)).hasMessageContaining("may not run");
    }

    @Test
    void theBodyOfAnSqliteTriggerEndsNothing() throws SQLException {
        String trigger = "CREATE TRIGGER t AFTER INSERT ON a BEGIN DELETE FROM b; DELETE FROM c; END";
        assertThat(CommitGuard.requireNoEnd(SqlScript.SQLITE, trigger)).isOne();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/* app=shop; /* nested */ */ ROLLBACK TO SAVEPOINT s",
                "ROLLBACK TO SAVEPOINT s; SELECT 'retry; abort; ignore', $$; rollback; $$ AS \"; abort; a\"",
                "CREATE FUNCTION f() RETURNS INT BEGIN ATOMIC SELECT 1; END"
            })
    void whatOnlyLooksLikeItIsNot(String text) {
        assertThatCode(() -> CommitGuard.requireNoEnd(SqlScript.POSTGRESQL, text))
                .doesNotThrowAnyException();
    }
}
