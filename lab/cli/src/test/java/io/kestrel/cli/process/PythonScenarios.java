package io.kestrel.cli.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;

/** The scenarios for one of the Python client's two APIs, in a virtual environment that is made on first use. */
abstract class PythonScenarios extends ClientScenarios {
    private static final Path FOLDER = Guide.ROOT.resolve("clients/python");
    private static final String PYTHON =
            FOLDER.resolve(".venv/bin/python").toAbsolutePath().toString();

    private final String api;

    PythonScenarios(String api) {
        this.api = api;
    }

    /** Not again for the same project file, since another class may be using the packages. */
    @BeforeAll
    static synchronized void install() throws IOException {
        Path venv = Files.createDirectories(FOLDER.resolve(".venv"));
        Path project = FOLDER.resolve("pyproject.toml");
        Path installed = venv.resolve("installed.txt");
        String wanted = FOLDER.toRealPath() + "\n" + Files.readString(project);
        Toolchain.holding(venv.resolve("install.lock"), () -> {
            if (Files.exists(installed) && Files.readString(installed).equals(wanted)) return;
            Toolchain.prepare(FOLDER, "python3", "-m", "venv", ".venv");
            Toolchain.prepare(FOLDER, PYTHON, "-m", "pip", "install", "--quiet", "--retries=1", "--editable", ".[dev]");
            Files.writeString(installed, wanted);
        });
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
