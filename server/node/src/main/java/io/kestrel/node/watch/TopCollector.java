package io.kestrel.node.watch;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.TopReport;
import io.kestrel.node.api.PeerServices;
import io.kestrel.node.sample.CallSampler;
import io.kestrel.protocol.AdminWire;
import io.kestrel.protocol.TopWire;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has every member sample its own clients' calls, and adds up what they find. */
public final class TopCollector {
    private static final Duration TIMEOUT = CallSampler.PERIOD.multipliedBy(2);

    private final PeerNetwork network;
    private final CallSampler sampler;
    private final Supplier<NodeStatus> ownStatus;
    private @Nullable CompletableFuture<TopReport> latest;

    public TopCollector(PeerNetwork network, CallSampler sampler, Supplier<NodeStatus> ownStatus) {
        this.network = network;
        this.sampler = sampler;
        this.ownStatus = ownStatus;
        network.serve(
                PeerServices.TOP,
                _ -> ownReport().thenApply(report -> TopWire.toWire(report).toByteArray()));
    }

    /** Callers share the survey that is under way. It never fails. */
    public synchronized CompletableFuture<TopReport> ask() {
        if (latest != null && !latest.isDone()) return latest;
        List<CompletableFuture<TopReport>> reports = Stream.concat(
                        Stream.of(ownReport()),
                        StatusCollector.othersToAsk(ownStatus.get()).map(this::reportOf))
                .toList();
        latest = CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> TopReport.sum(
                        reports.stream().map(CompletableFuture::join).toList()));
        return latest;
    }

    private CompletableFuture<TopReport> ownReport() {
        return sampler.measure(network.self().id());
    }

    private CompletableFuture<TopReport> reportOf(Member member) {
        return network.call(member.peerAddress(), PeerServices.TOP, new byte[0], TIMEOUT)
                .thenApply(TopCollector::parse)
                .exceptionally(_ -> TopReport.ofSilent(member.id()));
    }

    private static TopReport parse(byte[] answer) {
        try {
            return TopWire.fromWire(AdminWire.TopReport.parseFrom(answer));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
