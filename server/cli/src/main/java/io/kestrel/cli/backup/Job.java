package io.kestrel.cli.backup;

import io.kestrel.archive.ArchiveException;
import io.kestrel.archive.store.ArchiveLocation;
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
        reached(batch.lastPosition());
    }

    void reached(long next) {
        position = next;
    }

    void run(Output output, ArchiveLocation place, Work work) {
        Progress.during(
                () -> explainFailures(place, work),
                output,
                () -> "%s: position %,d of %,d".formatted(step, position, target));
    }

    private static void explainFailures(ArchiveLocation place, Work work) {
        try {
            work.run();
        } catch (BackupException e) {
            throw new CommandFailure(ExitCode.FAILED, String.valueOf(e.getMessage()));
        } catch (ArchiveException e) {
            throw new CommandFailure(ExitCode.FAILED, place + ": " + e.getMessage());
        } catch (IOException e) {
            throw trouble(place, e);
        } catch (UncheckedIOException e) {
            throw trouble(place, Objects.requireNonNull(e.getCause()));
        }
    }

    private static CommandFailure trouble(ArchiveLocation place, IOException cause) {
        String advice =
                place instanceof ArchiveLocation.Folder ? " Check the path, its permissions and the free space." : "";
        return new CommandFailure(
                ExitCode.FAILED, "Cannot go on with " + place + ": " + ArchiveException.explain(cause) + advice);
    }
}
