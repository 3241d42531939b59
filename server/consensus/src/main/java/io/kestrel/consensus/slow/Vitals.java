package io.kestrel.consensus.slow;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.consensus.wire.VitalsWire;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a voter has measured of itself.
 *
 * @param processor how long work waits before a thread can run. The best second, by which a voter is found slow, leaves out the stops
 *     of its garbage collector, since those come with the load. The worst, which excuses other waits, has them.
 * @param disk how long entries that are not yet synced have waited, behind earlier ones too
 * @param links by peer, without those that have failed to answer in the last three seconds
 * @param busy whether its own work explains the waits for its processor
 * @param gaveWayFor why it has just been due to give up the lead. The others may be a moment behind, and never find that themselves.
 */
public record Vitals(
        WaitRange processor,
        WaitRange disk,
        Map<String, RoundTrip> links,
        boolean busy,
        @Nullable SlowPart gaveWayFor) {
    /** @param leastMicros the quickest that this process has seen */
    public record RoundTrip(WaitRange recent, long leastMicros) {}

    public byte[] toBytes() {
        var message = VitalsWire.Report.newBuilder()
                .setProcessor(toWire(processor))
                .setDisk(toWire(disk))
                .setBusy(busy)
                .setGaveWayFor(gaveWayFor == null ? "" : gaveWayFor.label());
        links.forEach((peer, link) -> message.addLinks(VitalsWire.Link.newBuilder()
                .setPeer(peer)
                .setRecent(toWire(link.recent))
                .setLeastMicros(link.leastMicros)));
        return message.build().toByteArray();
    }

    public static Vitals parse(byte[] bytes) {
        try {
            var message = VitalsWire.Report.parseFrom(bytes);
            Map<String, RoundTrip> links = new TreeMap<>();
            for (VitalsWire.Link link : message.getLinksList())
                links.put(link.getPeer(), new RoundTrip(fromWire(link.getRecent()), link.getLeastMicros()));
            return new Vitals(
                    fromWire(message.getProcessor()),
                    fromWire(message.getDisk()),
                    links,
                    message.getBusy(),
                    Stream.of(SlowPart.values())
                            .filter(part -> part.label().equals(message.getGaveWayFor()))
                            .findAny()
                            .orElse(null));
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("these are not a voter's vitals: " + e.getMessage());
        }
    }

    private static VitalsWire.Range toWire(WaitRange range) {
        return VitalsWire.Range.newBuilder()
                .setBestMicros(range.bestMicros())
                .setWorstMicros(range.worstMicros())
                .build();
    }

    private static WaitRange fromWire(VitalsWire.Range range) {
        return new WaitRange(range.getBestMicros(), range.getWorstMicros());
    }
}
