package io.kestrel.cli.importing;

import io.kestrel.cli.common.Output;
import io.kestrel.node.importing.ImportProgress;
import org.jspecify.annotations.Nullable;

/** Keeps the latest word of an import's steps, for the thread that prints progress. */
final class ImportReporter implements ImportProgress {
    private final Output output;
    private final Estimate estimate = new Estimate();
    private volatile Estimate.@Nullable Report latest;

    ImportReporter(Output output) {
        this.output = output;
    }

    @Override
    public void step(String doing, long done, long total) {
        report(doing, done, total == 0 ? Double.NaN : (double) done / total);
    }

    void report(String doing, long position, double share) {
        var report = new Estimate.Report(doing, position, share, System.nanoTime());
        if (!(latest instanceof Estimate.Report before) || !before.doing().equals(doing)) estimate.note(report);
        latest = report;
    }

    @Override
    public void warn(String text) {
        output.note(text);
    }

    /** It takes the time anew, so that a source that has stalled shows as a falling rate. */
    String describe() {
        return estimate.describe(
                latest instanceof Estimate.Report last
                        ? new Estimate.Report(last.doing(), last.position(), last.share(), System.nanoTime())
                        : null);
    }
}
