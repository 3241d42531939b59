package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher script, in a checkout of its own, with stand-ins for Java and Maven that record how they are called. */
@SuppressWarnings("NullAway.Init")
class LauncherTest {
    private record Run(int exitCode, String out, String err) {}

    @TempDir
    Path dir;

    private Path checkout;

    @BeforeEach
    void makeCheckout() throws IOException {
        checkout = Files.createDirectories(dir.resolve("a checkout"));
        Files.copy(Path.of("../../kestrel"), checkout.resolve("kestrel"), StandardCopyOption.COPY_ATTRIBUTES);
        write(checkout.resolve("server/cli/src/main/Main.java"), "first");
        for (int version : List.of(17, 25)) {
            write(dir.resolve("jdk" + version + "/release"), "JAVA_VERSION=\"" + version + ".0.1\"\n");
            script("jdk" + version + "/bin/javac", "");
            script("jdk" + version + "/bin/java", """
                    while [ "$1" != -cp ]; do shift; done
                    jar=${2%%%%:*}; shift 3
                    printf 'java %d ran %%s with' "$(cat "$jar")"; printf ' [%%s]' "$@"
                    """.formatted(version));
        }
        script("tools/mvn", """
                echo "build noise"; echo built >> '%s'
                grep -q broken server/cli/src/main/Main.java && exit 1
                mkdir -p server/cli/target/lib && cp server/cli/src/main/Main.java server/cli/target/lib/kestrel.jar
                mkdir -p lab/cli/target/lib && touch lab/cli/target/lib/kestrel-lab-cli.jar
                """.formatted(dir.resolve("builds")));
    }

    @Test
    void itPassesOverAnOldJavaHomeAndKeepsBuildNoiseOffStandardOutput() throws IOException {
        Run run = run(checkout, "read", "two words", "*");

        assertThat(run.out()).isEqualTo("java 25 ran first with [read] [two words] [*]");
        assertThat(run.err()).contains("build noise");
    }

    @Test
    void itBuildsOnlyWhenTheProgramChangesAndLeavesRunningJarsAlone() throws IOException {
        run(checkout, "status");
        write(checkout.resolve("server/cli/src/test/MainTest.java"), "a test");
        run(checkout, "status");
        assertThat(Files.readAllLines(dir.resolve("builds"))).hasSize(1);

        write(checkout.resolve("server/cli/src/main/Main.java"), "second");

        assertThat(run(checkout, "status").out()).contains("ran second");
        try (Stream<Path> files = Files.walk(checkout.resolve(".build"))) {
            assertThat(files.filter(file -> file.endsWith("kestrel.jar"))).hasSize(2);
        }
    }

    @Test
    void launchersThatStartTogetherAllSucceed() throws IOException {
        List<Process> launchers = new ArrayList<>();
        for (int i = 0; i < 4; i++) launchers.add(launch(checkout, "status"));

        for (Process launcher : launchers) assertThat(finish(launcher).out()).contains("ran first");
    }

    @Test
    void aFailedBuildRunsNothing() throws IOException {
        run(checkout, "status");
        write(checkout.resolve("server/cli/src/main/Main.java"), "broken");

        Run run = run(checkout, "status");

        assertThat(run.exitCode()).isNotZero();
        assertThat(run.out()).isEmpty();
        assertThat(run.err()).contains("The build failed");
    }

    @Test
    void aDistributionRunsWithoutMavenOrSources() throws IOException {
        write(checkout.resolve("pom.xml"), "<project>\n  <version>1.2</version>\n</project>\n");
        run(checkout, "dist");
        Path elsewhere = Files.move(checkout.resolve("dist"), dir.resolve("elsewhere"));
        finish(new ProcessBuilder("tar", "-xzf", checkout + "/target/kestrel-1.2.tar.gz", "-C", dir.toString())
                .start());
        script("tools/mvn", "exit 1");

        assertThat(run(elsewhere, "status").out()).contains("ran first");
        assertThat(run(elsewhere, "jdk").out()).isEqualTo(run(checkout, "jdk").out());
        for (String command : List.of("test", "dist"))
            assertThat(run(elsewhere, command).err()).contains("needs a checkout");
        assertThat(run(dir.resolve("kestrel"), "status").out()).contains("ran first");
    }

    @Test
    void aLocaleThatIsNotInstalledGivesWayToOneThatKeepsEveryArgument() throws IOException {
        run(checkout, "status");
        script("jdk25/bin/java", "printf %s \"${LC_ALL:-unset}\"");

        assertThat(finish(launch(checkout, Map.of("LANG", "xx_XX.UTF-8"), "status"))
                        .out())
                .isEqualTo("C.UTF-8");
        assertThat(finish(launch(checkout, Map.of("LANG", "C.UTF-8", "LC_TIME", "xx_XX"), "status"))
                        .out())
                .isEqualTo("C.UTF-8");
    }

    private Run run(Path folder, String... arguments) throws IOException {
        return finish(launch(folder, arguments));
    }

    private Process launch(Path folder, String... arguments) throws IOException {
        return launch(folder, Map.of(), arguments);
    }

    private Process launch(Path folder, Map<String, String> variables, String... arguments) throws IOException {
        var builder = new ProcessBuilder(
                Stream.concat(Stream.of(folder.resolve("kestrel").toString()), Stream.of(arguments))
                        .toList());
        builder.directory(dir.toFile()).environment().clear();
        builder.environment().putAll(variables);
        builder.environment().put("JAVA_HOME", dir.resolve("jdk17").toString());
        builder.environment()
                .put("PATH", dir.resolve("jdk25/bin") + ":" + dir.resolve("tools") + ":" + System.getenv("PATH"));
        return builder.start();
    }

    private static Run finish(Process process) throws IOException {
        String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        String err = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Run(process.onExit().join().exitValue(), out, err);
    }

    private void script(String name, String body) throws IOException {
        write(dir.resolve(name), "#!/bin/sh\n" + body);
        assertThat(dir.resolve(name).toFile().setExecutable(true)).isTrue();
    }

    private static void write(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }
}
