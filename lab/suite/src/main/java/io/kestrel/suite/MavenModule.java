package io.kestrel.suite;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A module that Maven has compiled.
 *
 * @param name its path from the root
 * @param java starts a {@link Fork} with the class path and the flags that Surefire would give its tests
 */
record MavenModule(String name, Path folder, List<String> java) {
    private static final Pattern MODULE = Pattern.compile("<module>(.*?)</module>");
    private static final Pattern FLAGS = Pattern.compile("<argLine>(.*?)</argLine>", Pattern.DOTALL);

    static List<MavenModule> allIn(Path root) throws IOException {
        String rootPom = Files.readString(root.resolve("pom.xml"));
        List<MavenModule> modules = new ArrayList<>();
        for (Matcher module = MODULE.matcher(rootPom); module.find(); ) {
            Path folder = root.resolve(module.group(1));
            String pom = Files.readString(folder.resolve("pom.xml"));
            boolean inherits = !pom.contains("<relativePath/>");
            Matcher flags = FLAGS.matcher(inherits ? pom + rootPom : pom);
            List<String> java = new ArrayList<>(List.of(jdkTool("java"), "-ea", "-Dbasedir=" + folder));
            if (flags.find()) java.addAll(List.of(flags.group(1).strip().split("\\s+")));
            java.addAll(List.of("-cp", classPath(root, folder)));
            modules.add(new MavenModule(module.group(1), folder, java));
        }
        return modules;
    }

    static String jdkTool(String name) {
        return Path.of(System.getProperty("java.home"), "bin", name).toString();
    }

    private static String classPath(Path root, Path folder) throws IOException {
        return String.join(
                File.pathSeparator,
                folder.resolve("target/test-classes").toString(),
                folder.resolve("target/classes").toString(),
                Files.readString(folder.resolve("target/test.classpath")).strip(),
                root.resolve("lab/suite/target/classes").toString());
    }

    /** The top-level classes among its test sources, helpers included. */
    List<String> classNames() throws IOException {
        Path classes = folder.resolve("target/test-classes");
        if (!Files.isDirectory(classes)) return List.of();
        try (Stream<Path> files = Files.walk(classes)) {
            return files.map(file -> classes.relativize(file).toString())
                    .filter(file -> file.matches("[^$-]+\\.class"))
                    .map(file -> file.replaceFirst("\\.class$", "").replace(File.separatorChar, '.'))
                    .sorted()
                    .toList();
        }
    }
}
