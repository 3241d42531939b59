package io.kestrel.client.decision;

import io.kestrel.client.flow.Receiver;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import java.util.List;

/**
 * What deciding needs from a client. Each call starts at once, retries by itself until its deadline, which is on the scale
 * of {@link System#nanoTime()}, and is answered on the {@link Decider}'s thread.
 */
public interface Store extends Task.Owner {
    /** @param abandons whether the group is a {@link Group#abandoning} */
    void append(Group group, boolean abandons, long deadlineNanos, Receiver<List<AppendResult>> receiver);

    /** Answers each selection up to its own limit, and reaches at least what this client has already seen. */
    void read(Read read, long deadlineNanos, Receiver<ReadResult> receiver);

    /** Whether a decision with no facts keeps its place among this client's appends. */
    default boolean keepsOrder() {
        return true;
    }

    /** A fresh one. */
    void lookUp(String key, long deadlineNanos, Receiver<KeyLookup> receiver);
}
