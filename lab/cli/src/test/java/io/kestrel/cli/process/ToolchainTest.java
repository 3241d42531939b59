package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ToolchainTest {
    @Test
    void aFailureOfNodesTestsBeginsWithWhichAndWhy() {
        assertBegins("a fork: Expected values to be strictly equal: + 'unknown' - 'invalid'; slow: 'timed out'\n", """
                ok 1 - a list
                not ok 2 - a known bug # TODO expected failure
                  error: 'as ever'
                  code: 'ERR_ASSERTION'
                not ok 3 - a fork
                  ---
                  duration_ms: 91.5
                  error: |-
                    Expected values to be strictly equal:

                    + 'unknown'
                    - 'invalid'
                  code: 'ERR_ASSERTION'
                  ...
                    not ok 1 - slow
                      error: 'timed out'
                      code: 'ERR_TEST_FAILURE'
                """);
    }

    @Test
    void soDoesOneOfPytest() {
        assertBegins("test_names.py::test_one - assert 4 == 5\n", """
                ..F.   [100%]
                E   assert 4 == 5
                FAILED tests/test_names.py::test_one - assert 4 == 5
                """);
    }

    @Test
    void aScriptsFailureBeginsWithItsException() {
        assertBegins("kestrel_client._errors.Refused: no majority\n", """
                Traceback (most recent call last):
                  File "sale.py", line 3, in <module>
                kestrel_client._errors.Refused: no majority
                """);
    }

    private static void assertBegins(String beginning, String output) {
        assertThatThrownBy(() -> Toolchain.run(Path.of("."), "sh", "-c", "printf %s \"$0\"; exit 1", output))
                .hasMessageStartingWith(beginning)
                .hasMessageEndingWith("%s", output);
    }
}
