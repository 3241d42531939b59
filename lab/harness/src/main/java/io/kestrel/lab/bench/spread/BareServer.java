package io.kestrel.lab.bench.spread;

import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * An application server that does without our client. It holds no call back, however many are unanswered. Only its loop
 * may call it.
 */
interface BareServer {
    Duration TIMEOUT = Duration.ofSeconds(30);

    EventLoop loop();

    /** For counts, from any state. With no result it gives Refused, or Unknown if the connection broke. */
    void read(Read read, Consumer<ReadResult> onResult, Consumer<AppendResult> onFailure);

    void append(Append append, Consumer<AppendResult> onAnswer);

    void close();
}
