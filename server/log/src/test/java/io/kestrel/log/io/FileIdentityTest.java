package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileIdentityTest {
    @TempDir
    Path folder;

    @Test
    void itFollowsTheFileAndNotItsName() throws IOException {
        Path file = Files.writeString(folder.resolve("a"), "one");
        var identity = new FileIdentity(file);
        assertThat(identity.isAt(file)).isTrue();

        Path moved = Files.move(file, folder.resolve("b"));
        assertThat(identity.isAt(moved)).isTrue();
        assertThat(identity.isAt(file)).isFalse();

        Files.writeString(file, "one");
        assertThat(identity.isAt(file)).isFalse();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void linuxGivesTheInodeAlone() throws IOException {
        Path file = Files.createFile(folder.resolve("a"));

        assertThat(Libc.inodeOf(file)).extracting(Libc.Inode::number).isEqualTo(Files.getAttribute(file, "unix:ino"));
    }
}
