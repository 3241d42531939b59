package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.BatchPage;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches committed batches of one history from whichever node will give them, staying with one while it does. */
public final class BatchSource implements AutoCloseable {
    private static final Duration ATTEMPT = Duration.ofSeconds(20);
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

    private final ClientRuntime runtime = ClientRuntime.start(1);
    private final List<NodeHandle> nodes;
    private final UUID history;
    private final Duration timeout;
    private int current;

    public BatchSource(ConnectOptions connection, List<String> addresses, UUID history, Duration timeout) {
        this.nodes = addresses.stream()
                .map(address -> connection.openNode(runtime, address))
                .toList();
        this.history = history;
        this.timeout = timeout;
    }

    /** Those that the operator gave come first. */
    public static List<String> addressesOf(ConnectOptions connection, NodeStatus status) {
        Set<String> vacated = connection.vacated();
        return Stream.concat(
                        connection.addresses().stream(),
                        status.members().stream().map(Member::grpcAddress))
                .filter(address -> !address.isEmpty() && !vacated.contains(address))
                .distinct()
                .toList();
    }

    /** @param lineage null if the history has no ancestor */
    public record Page(
            List<Batch> batches, String headHash, @Nullable Lineage lineage) {}

    /** The batches that follow {@code head}. There are none if it is the node's head too, which will not do if more {@code mustFollow}. */
    public Page after(ChainHead head, boolean mustFollow, boolean fresh) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int tries = 1; ; tries++) {
            NodeHandle node = nodes.get(current);
            try {
                BatchPage page = node.admin(ATTEMPT)
                        .batchesAfter(
                                history,
                                head.writeTo(ByteBuffer.allocate(ChainHead.BYTES))
                                        .array(),
                                fresh);
                if (mustFollow && page.batches().isEmpty())
                    throw new UnavailableException("it has not come so far", BETWEEN_TRIES);
                return new Page(
                        page.batches().stream().map(Batch::parse).toList(),
                        page.headHash(),
                        page.lineage().length == 0 ? null : Lineage.parse(page.lineage()));
            } catch (UnavailableException | MalformedBatchException | InvalidRequestException e) {
                // A node of another cluster counts as no answer.
                if (e instanceof InvalidRequestException invalid
                        && invalid.answer().kind() != Invalid.Kind.OTHER_HISTORY) throw invalid;
                if (tries >= nodes.size() && System.nanoTime() - deadlineNanos > 0) {
                    throw new CommandFailure(
                            ExitCode.UNAVAILABLE,
                            "No node gives position %d; %s says: %s. Run the same command again."
                                    .formatted(head.position() + 1, node.address(), e.getMessage()));
                }
            }
            moveOn();
        }
    }

    private void moveOn() {
        current = (current + 1) % nodes.size();
        LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
    }

    @Override
    public void close() {
        nodes.forEach(NodeHandle::close);
        runtime.close();
    }
}
