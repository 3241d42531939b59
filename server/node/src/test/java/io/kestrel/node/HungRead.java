package io.kestrel.node;

import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.log.io.PageLoad;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.ColdLookUps;
import java.util.concurrent.CompletableFuture;

/** A cold look-up whose disk does not answer. */
record HungRead(CompletableFuture<Void> end) implements PageLoad, ColdLookUps.Request {
    /** Returns once all its threads hang. */
    static void holdUp(ColdLookUps lookUps, CompletableFuture<Void> end) {
        var read = new HungRead(end);
        ScriptedNode.await(() -> !lookUps.offer(new OutOfTimeException(read), ScriptedNode.caller(), read));
    }

    @Override
    public void start() {}

    @Override
    public void finish() {
        end.join();
    }

    @Override
    public void tryAgain() {}

    @Override
    public void goToPool(Caller hurried) {}
}
