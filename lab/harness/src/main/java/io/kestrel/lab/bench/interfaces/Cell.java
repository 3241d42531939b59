package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.measure.Waits;
import org.jspecify.annotations.Nullable;

/** One row of the table. A figure is NaN until it has been measured. */
final class Cell {
    final String name;
    /** The cells of one group do the same work, and are compared. */
    final String group;

    double perSecond = Double.NaN;
    final Waits waits = new Waits();
    /** In every trial, the warm-up included. */
    long unanswered;
    /** Why a figure is missing, or the first call that had no answer. */
    @Nullable
    String remark;

    Cell(String name, String group) {
        this.name = name;
        this.group = group;
    }

    void remark(String text) {
        if (remark == null) remark = text;
    }

    boolean isMeasured() {
        return perSecond > 0;
    }

    double percentileMs(double percentile) {
        return waits.count() == 0 ? Double.NaN : waits.percentileMs(percentile);
    }
}
