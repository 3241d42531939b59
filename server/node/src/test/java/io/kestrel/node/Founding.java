package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;

import io.kestrel.model.UnavailableException;
import java.util.concurrent.CompletionException;

/** Does what {@code kestrel init} does, for nodes in this process. */
final class Founding {
    private Founding() {}

    /** Calls to a peer fail at once for a moment after one has failed, as they did while that peer was starting. */
    static void through(KestrelNode node) {
        await(() -> {
            try {
                node.administration().found().join();
                return true;
            } catch (CompletionException e) {
                if (e.getCause() instanceof UnavailableException) return false;
                throw e;
            }
        });
    }
}
