package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;

import io.kestrel.model.UnavailableException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Does what {@code kestrel init} does, for nodes in this process. */
final class Founding {
    private Founding() {}

    /** Calls to a peer fail at once for a moment after one has failed, as they did while that peer was starting. */
    static void through(KestrelNode node) {
        var hasTried = new AtomicBoolean();
        await(() -> {
            try {
                node.administration().found().join();
                return true;
            } catch (CompletionException e) {
                if (e.getCause() instanceof UnavailableException) {
                    hasTried.set(true);
                    return false;
                }
                // On busy cores an attempt may run out of time, and yet have founded the cluster.
                if (hasTried.get() && String.valueOf(e.getMessage()).contains("already founded")) return true;
                throw e;
            }
        });
    }
}
