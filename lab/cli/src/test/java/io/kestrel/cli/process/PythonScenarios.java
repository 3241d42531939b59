package io.kestrel.cli.process;

import io.kestrel.lab.tools.ClientBuilds;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;

/** The scenarios for one of the Python client's two APIs, in a virtual environment that is made on first use. */
abstract class PythonScenarios extends ClientScenarios {
    private static final Path FOLDER = ClientBuilds.pythonFolder();
    private static final String PYTHON = ClientBuilds.python();

    private final String api;

    PythonScenarios(String api) {
        this.api = api;
    }

    @BeforeAll
    static void install() {
        Toolchain.prepare("python", ClientBuilds::installPython);
    }

    @Override
    final Runner newRunner() {
        return new ProcessRunner(List.of(PYTHON, "tests/runner.py", api), FOLDER);
    }

    static void python(String... arguments) {
        Toolchain.run(
                FOLDER, Stream.concat(Stream.of(PYTHON), Stream.of(arguments)).toArray(String[]::new));
    }
}
