package io.kestrel.lab.bench;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.Reaper;
import io.kestrel.log.batch.EntryFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Another build's jars, for the nodes that this build's load drives. They run with that build's own JVM flags and
 * ahead-of-time cache, as they do in its own benchmarks.
 */
public record OtherBuild(Path lib) {
    private static final String JAR = "kestrel.jar";
    private static final String LAB_JAR = "lab/kestrel-lab-cli.jar";
    private static final String ANSWER = "answer ";

    /** @param given the launcher of a checkout that has been built, its folder, or the folder of one build's jars */
    public static OtherBuild at(Path given) {
        Path absolute = given.toAbsolutePath().normalize();
        Path root = Files.isRegularFile(absolute) ? absolute.resolveSibling(".").normalize() : absolute;
        File[] builds = root.resolve(".build").toFile().listFiles();
        List<Path> found = Stream.concat(
                        Stream.of(root),
                        builds == null ? Stream.of() : Stream.of(builds).map(File::toPath))
                .filter(lib -> Files.isRegularFile(lib.resolve(JAR)) && Files.isRegularFile(lib.resolve(LAB_JAR)))
                .sorted()
                .toList();
        if (found.size() == 1) return new OtherBuild(found.getFirst());
        throw new ClusterException(
                found.isEmpty()
                        ? given + " is no checkout that has been built. Run its 'kestrel --version' once."
                        : given + " has several builds. Give --node-build one of " + found + ".");
    }

    /** For each of so many nodes on one machine, with the class path. It makes the build's cache, if that is missing. */
    List<String> jvmFlags(boolean light, int sharing) {
        List<String> flags = new ArrayList<>(ask(light ? "light" : Integer.toString(sharing)));
        flags.addAll(List.of("-cp", classPath()));
        return flags;
    }

    int newestEntryFormat() {
        return Integer.parseInt(ask("format").getFirst());
    }

    /** Runs behind the other build's jars, so that every class of the product is that build's. */
    public static void main(String[] arguments) throws ReflectiveOperationException {
        // A cache is made for, and named after, the class path.
        System.setProperty("java.class.path", arguments[0]);
        List<?> answers = switch (arguments[1]) {
            // The compiler would copy this build's constant.
            case "format" -> List.of(EntryFormat.class.getField("NEWEST").getInt(null));
            case "light" -> JvmFlags.light();
            default -> JvmFlags.trainedForSpeed(Integer.parseInt(arguments[1]));
        };
        answers.forEach(answer -> System.out.println(ANSWER + answer));
    }

    private String classPath() {
        return lib.resolve(JAR) + File.pathSeparator + lib.resolve(LAB_JAR);
    }

    private List<String> ask(String question) {
        String both = classPath() + File.pathSeparator + NodeSpec.classPath();
        var command =
                new ProcessBuilder(NodeSpec.java(), "-cp", both, OtherBuild.class.getName(), classPath(), question);
        try {
            Process process = Reaper.start(command.redirectError(ProcessBuilder.Redirect.INHERIT));
            List<String> answers = process.inputReader()
                    .lines()
                    .filter(line -> line.startsWith(ANSWER))
                    .map(line -> line.substring(ANSWER.length()))
                    .toList();
            if (process.onExit().join().exitValue() == 0) return answers;
            throw new ClusterException("The build in " + lib + " does not say how to run its nodes.");
        } catch (IOException e) {
            throw new ClusterException("Cannot run the build in " + lib + ": " + e.getMessage(), e);
        }
    }
}
