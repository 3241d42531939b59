package io.kestrel.cli.process;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

final class PythonClientTest extends PythonScenarios {
    PythonClientTest() {
        super("blocking");
    }

    @Scenario
    void theExamplesOfItsReadmeWork() {
        python("tests/check_readme.py", "README.md", cluster.bareAddresses().getFirst());
    }

    @Scenario
    void theExampleOfTheProjectsReadmeWorks() {
        setRule(ReadmeTest.SIX_A_FAN);
        python(
                "tests/check_readme.py",
                "../../README.md",
                cluster.bareAddresses().getFirst());
    }

    @Scenario
    void passesItsOwnChecksAndCanBePackaged(@TempDir Path dist) {
        python("-m", "ruff", "format", "--check");
        python("-m", "ruff", "check");
        python("-m", "mypy");
        python("-m", "pytest", "-vv");
        python("-m", "build", "--no-isolation", "--outdir", dist.toString());
    }
}
