package io.kestrel.lab.tools;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Installs and builds the Python and TypeScript clients in the checkout. A step is not repeated for the same sources,
 * since another process may be using what it made. One that fails throws {@link Programs.Failure}.
 */
public final class ClientBuilds {
    private ClientBuilds() {}

    public static Path pythonFolder() {
        return checkout().resolve("clients/python");
    }

    public static Path typeScriptFolder() {
        return checkout().resolve("clients/typescript");
    }

    /** The interpreter that has the client, after {@link #installPython}. */
    public static String python() {
        return pythonFolder().resolve(".venv/bin/python").toString();
    }

    public static void installPython() {
        Path folder = pythonFolder();
        once(folder, ".venv/install.lock", ".venv/installed.txt", List.of("pyproject.toml"), () -> {
            Programs.run(folder, "python3", "-m", "venv", ".venv");
            Programs.run(folder, python(), "-m", "pip", "install", "--quiet", "--retries=1", "--editable", ".[dev]");
        });
    }

    public static void installTypeScript() {
        Path folder = typeScriptFolder();
        once(
                folder,
                "build/build.lock",
                "node_modules/installed.txt",
                List.of("package.json", "package-lock.json"),
                () -> Programs.run(folder, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"));
    }

    /** After {@link #installTypeScript}. */
    public static void buildTypeScript() {
        Path folder = typeScriptFolder();
        List<String> sources = List.of(
                "package.json",
                "package-lock.json",
                "tsconfig.json",
                "buf.gen.yaml",
                "src",
                "test",
                "examples",
                "dist",
                "../../api/protocol/src/main/protobuf");
        once(folder, "build/build.lock", "build/built.txt", sources, () -> Programs.run(folder, "npm", "run", "build"));
    }

    private static synchronized void once(
            Path folder, String lock, String stamp, List<String> sources, Programs.Step step) {
        Path done = folder.resolve(stamp);
        try {
            Files.createDirectories(folder.resolve(lock).getParent());
            Programs.holding(folder.resolve(lock), () -> {
                if (Files.exists(done) && Files.readString(done).equals(checksum(folder, sources))) return;
                Files.deleteIfExists(done);
                step.run();
                Files.writeString(done, checksum(folder, sources));
            });
        } catch (IOException e) {
            throw new Programs.Failure("Cannot build in " + folder + ": " + e);
        }
    }

    /** The paths count too, because a virtual environment does not survive a move. */
    private static String checksum(Path folder, List<String> sources) throws IOException {
        var sum = new CRC32();
        for (Path source :
                sources.stream().map(folder::resolve).filter(Files::exists).toList()) {
            try (Stream<Path> files = Files.walk(source)) {
                for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                    sum.update(file.toString().getBytes(StandardCharsets.UTF_8));
                    sum.update(Files.readAllBytes(file));
                }
            }
        }
        return Long.toHexString(sum.getValue());
    }

    /** The one that this code was built in. */
    private static Path checkout() {
        Path code = Path.of(URI.create(ClientBuilds.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
        for (Path folder = code; folder != null; folder = folder.getParent()) {
            if (Files.exists(folder.resolve("clients/python/pyproject.toml"))) return folder;
        }
        throw new Programs.Failure("The clients' sources are in no folder above " + code);
    }
}
