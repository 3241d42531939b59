package io.kestrel.cli.backup;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.Progress;
import io.kestrel.log.backup.BackupException;
import io.kestrel.log.batch.Batch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Long work on a backup's files, which says how far it has come. */
final class Job {
    interface Work {
        void run() throws IOException;
    }

    private volatile String step = "starting";
    private volatile long position;
    private volatile long target;

    void begin(String nextStep, long targetPosition) {
        step = nextStep;
        position = 0;
        target = targetPosition;
    }

    void again(String nextStep) {
        begin(nextStep, target);
    }

    void passed(Batch batch) {
        position = batch.lastPosition();
    }

    void run(Output output, Work work) {
        Progress.during(
                () -> explainFailures(work), output, () -> "%s: position %,d of %,d".formatted(step, position, target));
    }

    private static void explainFailures(Work work) {
        try {
            work.run();
        } catch (BackupException e) {
            throw new CommandFailure(ExitCode.FAILED, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw fileTrouble(e);
        } catch (UncheckedIOException e) {
            throw fileTrouble(Objects.requireNonNull(e.getCause()));
        }
    }

    private static CommandFailure fileTrouble(IOException cause) {
        return new CommandFailure(
                ExitCode.FAILED,
                "A file cannot be used (" + cause + "). Check the path, its permissions and the free space.");
    }
}
