package io.kestrel.cli.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The sources as they are now, committed or not, in a git repository of their own that holds nothing built. */
final class SourceRepository {
    private SourceRepository() {}

    /** Returns its URL. */
    static String makeIn(Path dir) throws IOException {
        Path repository = Files.createDirectory(dir.resolve("kestrel.git"));
        String commit = """
                git init -q --bare
                export GIT_DIR="$PWD" GIT_WORK_TREE="$0"
                cd "$0"
                git add kestrel pom.xml package.json .gitignore .mvn *.md api clients deploy docs examples integrations lab server
                git -c user.name=test -c user.email=test@localhost -c commit.gpgSign=false -c gc.auto=0 commit -qnm Sources
                """;
        Toolchain.run(repository, "sh", "-ec", commit, Guide.ROOT.toRealPath().toString());
        return "file://" + repository;
    }
}
