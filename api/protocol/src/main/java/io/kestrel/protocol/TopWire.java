package io.kestrel.protocol;

import io.kestrel.model.TopReport;

/** Maps the report of what is busiest to its message and back. */
public final class TopWire {
    private TopWire() {}

    public static AdminWire.TopReport toWire(TopReport report) {
        var wire = AdminWire.TopReport.newBuilder().addAllNodes(report.nodes()).addAllSilent(report.silent());
        for (TopReport.Token token : report.tokens()) {
            wire.addTokensBuilder()
                    .setName(token.name())
                    .setAppendsPerSecond(token.appendsPerSecond())
                    .setBytesPerSecond(token.bytesPerSecond())
                    .setReadsPerSecond(token.readsPerSecond());
        }
        for (TopReport.Tag tag : report.tags()) {
            wire.addTagsBuilder()
                    .setTag(tag.tag())
                    .setEventsPerSecond(tag.eventsPerSecond())
                    .setReadsPerSecond(tag.readsPerSecond());
        }
        return wire.build();
    }

    public static TopReport fromWire(AdminWire.TopReport wire) {
        return new TopReport(
                wire.getTokensList().stream()
                        .map(token -> new TopReport.Token(
                                token.getName(),
                                token.getAppendsPerSecond(),
                                token.getBytesPerSecond(),
                                token.getReadsPerSecond()))
                        .toList(),
                wire.getTagsList().stream()
                        .map(tag -> new TopReport.Tag(tag.getTag(), tag.getEventsPerSecond(), tag.getReadsPerSecond()))
                        .toList(),
                wire.getNodesList(),
                wire.getSilentList());
    }
}
