package io.kestrel.views;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
                "CREATE TRIGGER t AFTER INSERT ON a BEGIN DELETE FROM b; END; COMMIT"
            })
    void whatEndsATransactionIsFound(String text) {
        assertThatThrownBy(() -> CommitGuard.requireNoEnd(text)).hasMessageContaining("may not run");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/* app=shop; /* nested */ */ ROLLBACK TO SAVEPOINT s",
                "ROLLBACK TO SAVEPOINT s; SELECT 'retry; abort; ignore', $$; rollback; $$ AS \"; abort; a\"",
                "CREATE TRIGGER t AFTER INSERT ON a BEGIN DELETE FROM b; DELETE FROM c; END",
                "CREATE FUNCTION f() RETURNS INT BEGIN ATOMIC SELECT 1; END"
            })
    void whatOnlyLooksLikeItIsNot(String text) {
        assertThatCode(() -> CommitGuard.requireNoEnd(text)).doesNotThrowAnyException();
    }
}
