package io.kestrel.postgres;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where PostgreSQL's server programs are, and how to run them. They refuse to run as root. */
public record PostgresPrograms(Path folder) {
    public static final String OWNER = "postgres";
    public static final boolean AS_ROOT = "root".equals(System.getProperty("user.name"));
    public static final String MISSING =
            "PostgreSQL's initdb is neither on the PATH nor under /usr/lib/postgresql. Try 'apt install postgresql'.";

    public static Optional<PostgresPrograms> find() {
        Stream<Path> onPath = Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(Path::of);
        return Stream.concat(onPath, debianFolders().stream())
                .filter(folder -> Files.isExecutable(folder.resolve("initdb")))
                .findFirst()
                .map(PostgresPrograms::new);
    }

    public Path resolve(String program) {
        return folder.resolve(program);
    }

    public static ProcessBuilder asOwner(Object... words) {
        List<String> command = new ArrayList<>();
        if (AS_ROOT) command.addAll(List.of("setpriv", "--reuid=" + OWNER, "--regid=" + OWNER, "--clear-groups"));
        for (Object word : words) command.add(word.toString());
        return new ProcessBuilder(command);
    }

    public static Path giveToOwner(Path folder) throws IOException {
        if (!AS_ROOT) return folder;
        return Files.setOwner(
                folder, folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(OWNER));
    }

    private static List<Path> debianFolders() {
        try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
            return versions.map(version -> version.resolve("bin"))
                    .sorted(Comparator.reverseOrder())
                    .toList();
        } catch (IOException notInstalled) {
            return List.of();
        }
    }
}
