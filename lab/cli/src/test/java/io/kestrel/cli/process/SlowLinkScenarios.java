package io.kestrel.cli.process;

import io.kestrel.cli.process.ClientProxy.Effect;
import io.kestrel.cli.process.ClientProxy.Fault;
import io.kestrel.model.Event;

/** A client leaves a node because it is silent, and not because a message is large. */
abstract class SlowLinkScenarios extends PickScenarios {
    @Scenario
    void aLargeAppendOrReadOnASlowLinkIsNotSentAgain() {
        connect();
        Event large = Event.of("Large", fan).withData("x".repeat(1_000_000));
        Event marked = Event.of("Marked", seat);
        cluster.proxy.slowDownTo(1_000_000);

        awaitOneThatIsSentOnce(
                seat, () -> client.append(marked, large, large, large).key(key).expect("committed"));
        awaitOneThatIsSentOnce(fan, () -> client.read(ofFan).expect("events").hasEvents(cluster.log(ofFan)));
    }

    /** On a busy machine a node may really be silent for a while, and a client is then right to send again. */
    private void awaitOneThatIsSentOnce(String text, Runnable call) {
        RealProcessTest.await("a call that is sent only once", () -> {
            Fault watch = cluster.proxy.always(Effect.NONE, text);
            call.run();
            return watch.nodes().size() == 1;
        });
    }
}
