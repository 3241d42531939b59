package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Even a command that is too long or too large for a test to run names a command and options that exist. */
class DocumentedCommandsTest {
    private static final Set<String> OF_THE_LAUNCHER = Set.of("test", "dist", "jdk", "COMMAND");
    private static final Pattern TAKES_A_SUBCOMMAND = Pattern.compile("\\n(Commands|Scenarios):");
    private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");
    private static final Pattern OPTION = Pattern.compile("--[a-z-]+");

    private static final List<String> BESIDE_THE_CODE = List.of(
            "README.md",
            "CONTRIBUTING.md",
            "deploy/helm/kestrel/README.md",
            "integrations/axon/README.md",
            "integrations/junit/README.md",
            "integrations/spring/README.md",
            "integrations/views/README.md",
            "lab/harness/BENCHMARKS.md",
            "lab/harness/FAULT-RUN.md",
            "server/README.md",
            "server/consensus/WHO-MAY-VOTE.md",
            "server/node/CATCHING-UP.md");

    static List<Guide> guides() throws IOException {
        try (Stream<Path> files = Files.list(Guide.ROOT.resolve("docs"))) {
            return Stream.concat(BESIDE_THE_CODE.stream(), files.map(file -> "docs/" + file.getFileName()))
                    .filter(name -> name.endsWith(".md"))
                    .map(Guide::new)
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("guides")
    void everyCommandAndOptionExists(Guide guide) {
        guide.commands()
                .flatMap(line -> Stream.of(line.split(" && ")))
                .filter(command -> command.matches("(\\./)?kestrel .*"))
                .distinct()
                .forEach(DocumentedCommandsTest::requireKnown);
    }

    @ParameterizedTest
    @MethodSource("guides")
    void everyLinkLeadsSomewhere(Guide guide) {
        assertThat(Links.brokenIn(Guide.ROOT.resolve(guide.toString()))).isEmpty();
    }

    /** A test that lies outside every module is never run, and nothing says so. */
    @Test
    void everyFolderOfSourcesIsAModule() {
        for (String parent : List.of(".", "api", "server", "clients", "integrations", "examples", "lab"))
            assertThat(Guide.ROOT.resolve(parent).resolve("src")).doesNotExist();
    }

    @Test
    void everyModuleHasAReadmeWhoseLinksLeadSomewhere() {
        List<Path> readmes = MODULE.matcher(Guide.read(Guide.ROOT.resolve("pom.xml")))
                .results()
                .map(module -> Guide.ROOT.resolve(module.group(1)).resolve("README.md"))
                .toList();

        assertThat(readmes)
                .isNotEmpty()
                .allSatisfy(readme -> assertThat(Links.brokenIn(readme)).isEmpty());
    }

    private static void requireKnown(String command) {
        List<String> words = List.of(command.split(" "));
        if (OF_THE_LAUNCHER.contains(words.get(1))) return;
        List<String> path = new ArrayList<>();
        String help = helpFor(path);
        for (String word : words.subList(1, words.size())) {
            if (word.startsWith("-") || !TAKES_A_SUBCOMMAND.matcher(help).find()) break;
            path.add(word);
            help = helpFor(path);
        }
        assertThat(help)
                .as(command)
                .contains(String.join(" ", "Usage: kestrel", String.join(" ", path))
                                .strip() + " ");
        assertThat(optionsIn(help)).as(command).containsAll(optionsIn(command));
    }

    private static String helpFor(List<String> path) {
        return CommandRun.of(Stream.concat(path.stream(), Stream.of("--help")).toArray(String[]::new))
                .out();
    }

    private static List<String> optionsIn(String text) {
        return OPTION.matcher(text).results().map(MatchResult::group).toList();
    }
}
