package io.kestrel.log.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A named pipe stands for a slow disk: opening it waits until someone opens its other end. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OpenFilesTest {
    private static final Segment SLOW = new Segment(1, 1);
    private static final Segment OTHER = new Segment(2, 2);

    @TempDir
    Path folder;

    @Test
    void aSlowOpenHoldsUpNoOtherAndDoesNotKeepAFileThatWasReplacedMeanwhile() throws Exception {
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.createLink(SLOW.file(folder), pipe);
        Files.writeString(OTHER.file(folder), "other");
        try (var files = new OpenFiles(folder, 8)) {
            var slow = new FutureTask<>(() -> files.records(SLOW));
            Thread reader = Thread.ofPlatform().daemon().start(slow);
            while (!isOpening(reader)) Thread.sleep(1);

            assertThat(files.records(OTHER).size()).isEqualTo(5);

            Files.move(
                    Files.writeString(folder.resolve("new"), "repaired"),
                    SLOW.file(folder),
                    StandardCopyOption.ATOMIC_MOVE);
            files.forget(SLOW);
            try (var _ = FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                assertThat(slow.get().size()).isEqualTo(8);
            }
        }
    }

    @Test
    void theOldestFileIsClosedToMakeRoom() throws IOException {
        Files.writeString(SLOW.file(folder), "first");
        Files.writeString(OTHER.file(folder), "other");
        try (var files = new OpenFiles(folder, 1)) {
            SegmentFile first = files.records(SLOW);
            assertThat(files.records(OTHER).isOpen()).isTrue();
            assertThat(first.isOpen()).isFalse();
        }
    }

    private static boolean isOpening(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(
                        frame -> frame.isNativeMethod() && frame.getMethodName().startsWith("open"));
    }
}
