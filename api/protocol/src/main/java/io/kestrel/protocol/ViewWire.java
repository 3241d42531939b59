package io.kestrel.protocol;

import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.ViewReport;

/** Maps a view's report to its message and back. */
public final class ViewWire {
    private ViewWire() {}

    public static Wire.ViewReport toWire(ViewReport report) {
        return Wire.ViewReport.newBuilder()
                .setName(report.name())
                .setVersion(report.version())
                .setState(Wire.ViewReport.State.valueOf(report.state().name()))
                .setPosition(report.position().value())
                .setLagEvents(report.lagEvents())
                .setLagMillis(report.lagMillis())
                .setInstances(report.instances())
                .setParked(report.parked())
                .setProblem(report.problem())
                .build();
    }

    public static ViewReport fromWire(Wire.ViewReport wire) {
        FromWire.requireKnownFields(wire);
        if (wire.getState() == Wire.ViewReport.State.UNRECOGNIZED)
            throw InvalidRequestException.malformed("state", "is not one that this node knows");
        return new ViewReport(
                wire.getName(),
                wire.getVersion(),
                ViewReport.State.valueOf(wire.getState().name()),
                FromWire.position("position", wire.getPosition()),
                wire.getLagEvents(),
                wire.getLagMillis(),
                wire.getInstances(),
                wire.getParked(),
                wire.getProblem());
    }
}
